#pragma once

#include <algorithm>

#include "base/address.h"

namespace driftway {

// All of an IPv6 /64 is one source.
inline IpAddress source_of(IpAddress ip) {
  if (auto* ipv6 = std::get_if<Ipv6>(&ip)) std::fill(ipv6->bytes.begin() + 8, ipv6->bytes.end(), 0);
  return ip;
}

// The IPv4 /16 or IPv6 /32 of an address: about what one provider is given, so many of them are costly to be in.
inline IpAddress provider_of(IpAddress ip) {
  const int kept_bytes = family_of(ip) == kIpv4 ? 2 : 4;
  std::visit([&](auto& held) { std::fill(held.bytes.begin() + kept_bytes, held.bytes.end(), 0); }, ip);
  return ip;
}

}  // namespace driftway
