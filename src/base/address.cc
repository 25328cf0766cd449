#include "base/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <ranges>
#include <sstream>

#include "base/loopback.h"

#include "base/number_text.h"

namespace driftway {
namespace {

IpAddress ip_as_written(std::string_view text) {
  const std::string terminated(text);
  if (Ipv4 ip; inet_pton(AF_INET, terminated.c_str(), ip.bytes.data()) == 1) return ip;
  if (Ipv6 ip; inet_pton(AF_INET6, terminated.c_str(), ip.bytes.data()) == 1) return ip;
  throw Invalid("{:?} is not an IP address", text);
}

struct Prefix {
  std::string_view first;
  std::size_t bits = 0;
  std::string_view kind;

  bool holds(const IpAddress& ip) const {
    const auto bit_of = [](const IpAddress& address, std::size_t bit) {
      return std::visit([bit](const auto& held) { return held.bytes[bit / 8] >> (7 - bit % 8) & 1; }, address);
    };
    const IpAddress start = ip_as_written(first);
    const auto agrees = [&](std::size_t bit) { return bit_of(ip, bit) == bit_of(start, bit); };
    return family_of(ip) == family_of(start) && std::ranges::all_of(std::views::iota(std::size_t{0}, bits), agrees);
  }
};

constexpr Prefix kMappedIpv4{"::ffff:0:0", 96, "IPv4 written as IPv6"};

// Part of the log's rules: every node must refuse the same addresses.
constexpr std::array<Prefix, 8> kNotUnicast{{{"0.0.0.0", 8, "a wildcard"},
                                             {"169.254.0.0", 16, "link-local"},
                                             {"224.0.0.0", 4, "multicast"},
                                             {"240.0.0.0", 4, "broadcast or reserved"},
                                             {"::", 128, "a wildcard"},
                                             kMappedIpv4,
                                             {"fe80::", 10, "link-local"},
                                             {"ff00::", 8, "multicast"}}};

}  // namespace

std::optional<IpAddress> Addresses::reachable_from(Families theirs) const {
  if (ipv4 && (theirs & kIpv4) != 0) return *ipv4;
  if (ipv6 && (theirs & kIpv6) != 0) return *ipv6;
  return std::nullopt;
}

Addresses Addresses::only(Families kept) const {
  return {(kept & kIpv4) != 0 ? ipv4 : std::nullopt, (kept & kIpv6) != 0 ? ipv6 : std::nullopt};
}

std::vector<IpAddress> Addresses::all() const {
  std::vector<IpAddress> held;
  if (ipv4) held.emplace_back(*ipv4);
  if (ipv6) held.emplace_back(*ipv6);
  return held;
}

void check_unicast(const IpAddress& ip) {
  for (const Prefix& prefix : kNotUnicast) {
    if (prefix.holds(ip)) throw Invalid("{} is {}: give the address that clients use", to_string(ip), prefix.kind);
  }
}

bool is_private(const IpAddress& ip) {
  constexpr std::array<Prefix, 5> kPrivate{
      {{"10.0.0.0", 8}, {"100.64.0.0", 10}, {"172.16.0.0", 12}, {"192.168.0.0", 16}, {"fc00::", 7}}};
  return std::ranges::any_of(kPrivate, [&](const Prefix& prefix) { return prefix.holds(ip); });
}

bool has_public_address(const Addresses& addresses) {
  constexpr std::array<Prefix, 5> kReserved{
      {{"192.0.2.0", 24}, {"198.51.100.0", 24}, {"203.0.113.0", 24}, {"198.18.0.0", 15}, {"2001:db8::", 32}}};
  return std::ranges::any_of(addresses.all(), [&](const IpAddress& ip) {
    return !is_private(ip) && !is_loopback(ip) &&
           std::ranges::none_of(kReserved, [&](const Prefix& prefix) { return prefix.holds(ip); });
  });
}

// A server that listens on both families logs 192.0.2.1 as ::ffff:192.0.2.1, and people copy that.
IpAddress parse_ip(std::string_view text) {
  const IpAddress written = ip_as_written(text);
  if (family_of(written) == kIpv4 || !kMappedIpv4.holds(written)) return written;
  Ipv4 ip;
  std::ranges::copy(std::span(std::get<Ipv6>(written).bytes).last(ip.bytes.size()), ip.bytes.begin());
  return ip;
}

Endpoint parse_endpoint(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) throw Invalid("{:?} is not ADDRESS:PORT", text);
  const auto port = parse_number<std::uint16_t>(text.substr(colon + 1));
  if (!port) throw Invalid("{:?} does not end in a port up to 65535", text);
  const std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) return {parse_ip(host.substr(1, host.size() - 2)), *port};
  if (host.contains(':')) throw Invalid("{:?} needs brackets around its IPv6 address", text);
  return {parse_ip(host), *port};
}

Addresses parse_addresses(std::string_view text) {
  Addresses addresses;
  std::istringstream words(boost::replace_all_copy(std::string(text), "\u00a0", " "));
  for (std::string word; words >> word;) {
    const IpAddress ip = parse_ip(word);
    const Families before = addresses.families();
    if (const auto* ipv4 = std::get_if<Ipv4>(&ip)) addresses.ipv4 = *ipv4;
    if (const auto* ipv6 = std::get_if<Ipv6>(&ip)) addresses.ipv6 = *ipv6;
    if (addresses.families() == before) throw Invalid("{:?} has two addresses of one family", text);
  }
  require(addresses.families() != 0, "no IP address is given");
  return addresses;
}

std::string to_string(const IpAddress& ip) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  const int family = std::holds_alternative<Ipv4>(ip) ? AF_INET : AF_INET6;
  std::visit([&](const auto& held) { inet_ntop(family, held.bytes.data(), text.data(), text.size()); }, ip);
  return text.data();
}

std::string to_string(const Endpoint& endpoint) {
  if (std::holds_alternative<Ipv4>(endpoint.ip)) return fmt::format("{}:{}", to_string(endpoint.ip), endpoint.port);
  return fmt::format("[{}]:{}", to_string(endpoint.ip), endpoint.port);
}

std::string to_string(const Addresses& addresses) {
  std::string text = addresses.ipv4 ? to_string(IpAddress{*addresses.ipv4}) : "";
  if (addresses.ipv6) text += (text.empty() ? "" : " ") + to_string(IpAddress{*addresses.ipv6});
  return text;
}

}  // namespace driftway
