#include "directory/onionoo.h"

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "files/utc_time.h"
#include "roster/entry.h"

namespace driftway {
namespace {

using Details = nlohmann::json;

constexpr std::chrono::hours kConsensusLife{3};  // Onionoo gives only the start of the consensus that it read.
constexpr int kDeepestDetail = 16;
constexpr std::size_t kMostDetailsOfARelay = 100'000;  // Its family and its exit policy may have thousands.
constexpr std::size_t kMostTopDetails = 1000;

const Details& member_of(const Details& object, const char* name, Details::value_t type) {
  const auto found = object.find(name);
  if (found == object.end() || found->type() != type) {
    throw Invalid("it has no {} named \"{}\"", Details(type).type_name(), name);
  }
  return *found;
}

TorRouter router_in(const Details& relay) {
  const auto fingerprint =
      tor_fingerprint(member_of(relay, "fingerprint", Details::value_t::string).get<std::string>());
  if (!fingerprint) throw Invalid("its fingerprint is not 40 hex digits");
  TorRouter router{.fingerprint = *fingerprint};
  for (const Details& address : member_of(relay, "or_addresses", Details::value_t::array)) {
    require(address.is_string(), "one of its or_addresses is no string");
    const IpAddress ip = parse_endpoint(address.get<std::string>()).ip;
    if (family_of(ip) == kIpv4 && !router.addresses.ipv4) router.addresses.ipv4 = std::get<Ipv4>(ip);
    if (family_of(ip) == kIpv6 && !router.addresses.ipv6) router.addresses.ipv6 = std::get<Ipv6>(ip);
  }
  require(router.addresses.families() != 0, "its or_addresses are empty");
  return router;
}

// Takes each relay as the parser meets it, and keeps it out of the tree. Exit policies and families are most of a
// document, and the parser would also search all the relays so far after each one.
class RelayTaker {
 public:
  explicit RelayTaker(std::string_view name) : name_(name) {}

  bool operator()(int depth, Details::parse_event_t event, const Details& parsed) {
    using enum Details::parse_event_t;
    if (depth == 2) details_of_relay_ = 0;
    require(depth <= kDeepestDetail && count_ <= kMostRelays &&
                (depth < 2 ? ++top_details_ <= kMostTopDetails : ++details_of_relay_ <= kMostDetailsOfARelay),
            "it has more relays, fields or levels than any has");
    if (depth == 1 && event == key) is_in_relays_ = parsed == "relays";
    if (depth == 3 && event == key) {
      const auto& field = parsed.get_ref<const std::string&>();
      return field == "fingerprint" || field == "or_addresses" || field == "running";
    }
    if (depth != 2 || (event != object_end && event != array_end && event != value)) return true;
    if (is_in_relays_) take(parsed);
    return false;
  }

  TorConsensus consensus{.stopped = std::vector<std::string>()};

 private:
  void take(const Details& relay) {
    ++count_;
    try {
      if (member_of(relay, "running", Details::value_t::boolean) == true) {
        consensus.routers.push_back(router_in(relay));
      } else if (const auto named = relay.find("fingerprint"); named != relay.end() && named->is_string()) {
        consensus.stopped->push_back(tor_fingerprint(named->get<std::string>()).value_or(""));
      }
    } catch (const Invalid& cause) {
      consensus.skipped.push_back(fmt::format("{}, relay {}: {}", name_, count_, cause.what()));
    }
  }

  std::string_view name_;
  bool is_in_relays_ = false;
  std::size_t count_ = 0;
  std::size_t top_details_ = 0;
  std::size_t details_of_relay_ = 0;
};

TorConsensus consensus_in(std::string text, std::string_view name) {
  // JSON allows half of a surrogate pair, and the parser does not. No field that is read here has such letters.
  for (const char* surrogate : {"\\ud", "\\uD"}) boost::replace_all(text, surrogate, "\\u0");
  RelayTaker taker(name);
  const Details document = Details::parse(text, std::ref(taker));
  member_of(document, "relays", Details::value_t::array);
  for (const char* missing : {"relays_skipped", "relays_truncated"}) {
    if (document.contains(missing) && document[missing] != 0) {
      throw Invalid("it has {}; get it again without `offset` and `limit`", missing);
    }
  }
  const std::string published = member_of(document, "relays_published", Details::value_t::string);
  taker.consensus.valid_after = parse_utc(published);
  taker.consensus.valid_until = taker.consensus.valid_after + kConsensusLife;
  return std::move(taker.consensus);
}

}  // namespace

TorConsensus parse_onionoo_details(std::string_view text, std::string_view name) {
  try {
    return consensus_in(std::string(text), name);
  } catch (const Details::parse_error& cause) {
    if (cause.byte > text.size()) throw Error("{}: its JSON does not end, so it is cut short; get it again", name);
    throw Error("{}, line {}: this is not JSON in UTF-8", name,
                1 + std::ranges::count(text.substr(0, cause.byte - 1), '\n'));
  } catch (const Details::out_of_range&) {
    throw Error("{} has a number that is too large", name);
  } catch (const Invalid& cause) {
    throw Error("{} is not a whole Onionoo details document: {}", name, cause.what());
  }
}

}  // namespace driftway
