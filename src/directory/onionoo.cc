#include "directory/onionoo.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <nlohmann/json.hpp>

#include "files/utc_time.h"

namespace driftway {
namespace {

using Details = nlohmann::json;

const Details& member_of(const Details& object, const char* name, Details::value_t type) {
  const auto found = object.find(name);
  if (found == object.end() || found->type() != type) {
    throw Invalid("it has no {} named \"{}\"", Details(type).type_name(), name);
  }
  return *found;
}

TorRouter router_in(const Details& relay) {
  using Identity = Opaque<struct IdentityTag, 20>;
  const std::string digits = member_of(relay, "fingerprint", Details::value_t::string);
  TorRouter router{.fingerprint = boost::to_upper_copy(to_hex(from_hex<Identity>(digits)), std::locale::classic())};
  for (const Details& address : member_of(relay, "or_addresses", Details::value_t::array)) {
    require(address.is_string(), "one of its or_addresses is no string");
    const IpAddress ip = parse_endpoint(address.get<std::string>()).ip;
    if (family_of(ip) == kIpv4 && !router.addresses.ipv4) router.addresses.ipv4 = std::get<Ipv4>(ip);
    if (family_of(ip) == kIpv6 && !router.addresses.ipv6) router.addresses.ipv6 = std::get<Ipv6>(ip);
  }
  require(router.addresses.families() != 0, "its or_addresses are empty");
  return router;
}

// Exit policies and families are most of a document, and would take gigabytes as a tree.
bool is_needed(int depth, Details::parse_event_t event, const Details& parsed) {
  constexpr int kInRelay = 3;
  if (depth != kInRelay || event != Details::parse_event_t::key) return true;
  const auto& key = parsed.get_ref<const std::string&>();
  return key == "fingerprint" || key == "or_addresses" || key == "running";
}

TorConsensus consensus_in(const Details& document, std::string_view name) {
  const Details& relays = member_of(document, "relays", Details::value_t::array);
  for (const char* missing : {"relays_skipped", "relays_truncated"}) {
    if (document.contains(missing) && document[missing] != 0) {
      throw Invalid("it has {}; get it again without `offset` and `limit`", missing);
    }
  }
  const std::string published = member_of(document, "relays_published", Details::value_t::string);
  TorConsensus consensus{.valid_after = parse_utc(published)};
  for (std::size_t index = 0; index < relays.size(); ++index) {
    try {
      if (member_of(relays[index], "running", Details::value_t::boolean) == false) continue;
      consensus.routers.push_back(router_in(relays[index]));
    } catch (const Invalid& cause) {
      consensus.skipped.push_back(fmt::format("{}, relay {}: {}", name, index + 1, cause.what()));
    }
  }
  return consensus;
}

}  // namespace

TorConsensus parse_onionoo_details(std::string_view text, std::string_view name) {
  try {
    return consensus_in(Details::parse(text, is_needed), name);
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
