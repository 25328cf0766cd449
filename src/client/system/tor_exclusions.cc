#include "client/system/tor_exclusions.h"

#include <boost/algorithm/string.hpp>
#include <ranges>

#include "base/error.h"
#include "base/number_text.h"
#include "base/quoted_text.h"

namespace driftway::client {
namespace {

constexpr std::string_view kPartStart = "$0000000000000000000000000000000000000000";
constexpr std::string_view kPartEnd = "$FFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFF";
constexpr std::string_view kAllOthers = ",0.0.0.0/0";  // Every router has an IPv4 address.

std::vector<std::string> items_of(std::string_view value) {
  std::vector<std::string> items;
  boost::split(items, value, boost::is_any_of(",\n"));
  for (std::string& item : items) boost::trim(item);
  std::erase(items, "");
  return items;
}

Bytes bytes_of_ip(const IpAddress& ip) {
  return std::visit([](const auto& each) { return Bytes(each.bytes.begin(), each.bytes.end()); }, ip);
}

// [accept|reject] ADDRESS[/MASK][:PORT[-PORT]], as in an exit policy.
class AddressPattern {
 public:
  AddressPattern(std::string_view item, bool accepts_unless_stated) : accepts(accepts_unless_stated) {
    try {
      parse(item);
    } catch (const Invalid&) {
      throw Invalid("{} is not an address, a mask and ports in a form that the follower knows", quoted_text(item));
    }
  }

  bool covers(const Bytes& ip, std::uint16_t port) const {
    if (port < least_port_ || port > most_port_) return false;
    if (address_.empty()) return true;
    if (address_.size() != ip.size()) return false;
    const std::size_t whole = bits_ / 8;
    return std::equal(ip.begin(), ip.begin() + std::ptrdiff_t(whole), address_.begin()) &&
           (bits_ % 8 == 0 || (ip[whole] ^ address_[whole]) >> (8 - bits_ % 8) == 0);
  }

  bool accepts;

 private:
  void parse(std::string_view text) {
    if (text.starts_with("accept") || text.starts_with("reject")) {
      accepts = text.starts_with("accept");
      const bool is_only_ipv6 = text.substr(std::string_view("accept").size()).starts_with('6');
      if (is_only_ipv6) address_.resize(sizeof(Ipv6));
      text.remove_prefix(std::min(text.size(), text.find_first_not_of(" \t", text.find_first_of(" \t"))));
    }
    const std::size_t colon = text.find(':', text.starts_with('[') ? text.find(']') : 0);
    if (colon != text.npos && text.substr(colon + 1) != "*") {
      const std::string_view ports = text.substr(colon + 1);
      least_port_ = number(ports.substr(0, ports.find('-')));
      most_port_ = number(ports.substr(ports.find('-') + 1));
    }
    const std::string_view masked = text.substr(0, colon);
    const std::string_view host = masked.substr(0, masked.find('/'));
    if (host == "*4" || host == "*6") address_.resize(host == "*4" ? sizeof(Ipv4) : sizeof(Ipv6));
    if (host.starts_with('*')) return;
    address_ = bytes_of_ip(parse_ip(host.starts_with('[') ? host.substr(1, host.size() - 2) : host));
    bits_ = host == masked ? 8 * address_.size() : bits_of_mask(masked.substr(host.size() + 1));
    require(bits_ <= 8 * address_.size(), "the mask is too long");
  }

  static std::size_t bits_of_mask(std::string_view mask) {
    if (!mask.contains('.')) return number(mask);
    std::size_t bits = 0;
    for (const std::uint8_t byte : bytes_of_ip(parse_ip(mask))) bits += std::popcount(byte);
    return bits;
  }

  static std::uint16_t number(std::string_view text) {
    const auto value = parse_number<std::uint16_t>(text);
    if (!value) throw Invalid("it is no number");
    return *value;
  }

  Bytes address_;  // Empty for any, of either family.
  std::size_t bits_ = 0;
  std::uint16_t least_port_ = 0;
  std::uint16_t most_port_ = UINT16_MAX;
};

// The first pattern that covers it decides.
template <typename Ip>
bool accept_address(const std::vector<AddressPattern>& patterns, const std::optional<Ip>& ip, std::uint16_t port,
                    bool otherwise) {
  if (!ip) return otherwise;
  const Bytes bytes = bytes_of_ip(*ip);
  const auto first = std::ranges::find_if(patterns, [&](const auto& each) { return each.covers(bytes, port); });
  return first == patterns.end() ? otherwise : first->accepts;
}

}  // namespace

std::set<std::string> routers_named_in(std::string_view value, const TorConsensus& consensus,
                                       const CountriesOfRouters& countries) {
  std::set<std::string> names;  // A fingerprint in capitals, and anything else in lower case.
  std::vector<AddressPattern> patterns;
  for (const std::string& item : items_of(value)) {
    if (item.find_first_of(".:*") != std::string::npos) {
      patterns.emplace_back(item, false);
    } else {
      names.insert(tor_fingerprint(item).value_or(boost::to_lower_copy(item, std::locale::classic())));
    }
  }
  const std::vector<std::string> country_of = value.contains('{') ? countries() : std::vector<std::string>{};
  std::set<std::string> named;
  for (std::size_t place = 0; place < consensus.routers.size(); ++place) {
    const TorRouter& router = consensus.routers[place];
    if (names.contains(router.fingerprint) ||
        names.contains(boost::to_lower_copy(router.nickname, std::locale::classic())) ||
        (place < country_of.size() && names.contains("{" + country_of[place] + "}")) ||
        !accept_address(patterns, router.addresses.ipv4, router.ipv4_port, true)) {
      named.insert(router.fingerprint);
    }
  }
  return named;
}

std::set<std::string> routers_out_of_reach(std::string_view value, const TorConsensus& consensus, bool dials_ipv6) {
  std::vector<AddressPattern> patterns;
  for (const std::string& item : items_of(value)) patterns.emplace_back(item, true);
  std::set<std::string> beyond;
  for (const TorRouter& router : consensus.routers) {
    const bool is_reached = patterns.empty() ||
                            accept_address(patterns, router.addresses.ipv4, router.ipv4_port, false) ||
                            (dials_ipv6 && accept_address(patterns, router.addresses.ipv6, router.ipv6_port, false));
    if (!is_reached) beyond.insert(router.fingerprint);
  }
  return beyond;
}

std::string users_exit_exclusions(std::string_view value) {
  std::string users(value);
  for (std::size_t end = 0; (end = users.find(kPartEnd, end)) != std::string::npos;) {
    const std::size_t start = users.rfind(kPartStart, end);
    end += kPartEnd.size();
    if (start != std::string::npos) users.erase(start, std::exchange(end, start) - start);
  }
  return boost::join(items_of(users), ",");
}

std::string excluding_every_exit() { return excluding_all_exits_but({}, {}, 0); }

std::string excluding_all_exits_but(std::span<const TorRouter* const> listed, const TorConsensus& consensus,
                                    std::size_t most_bytes) {
  std::string part(kPartStart);
  for (const TorRouter* router : listed) {
    part += fmt::format(",accept {}:{}", to_string(router->addresses.only(kIpv4)), router->ipv4_port);
  }
  part += kAllOthers;
  const std::set<const TorRouter*> kept(listed.begin(), listed.end());
  for (const TorRouter& router : consensus.routers) {
    if (part.size() + 2 * (kPartEnd.size() + 1) > most_bytes) break;
    if (!kept.contains(&router)) part += ",$" + router.fingerprint;
  }
  return fmt::format("{},{}", part, kPartEnd);
}

bool lets_an_exit_pass(std::string_view value) { return value.contains("accept ") || value.contains("accept\t"); }

bool let_same_exits_pass(std::string_view part, std::string_view other) {
  return part.substr(0, part.find(kAllOthers)) == other.substr(0, other.find(kAllOthers));
}

}  // namespace driftway::client
