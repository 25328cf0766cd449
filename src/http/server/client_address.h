#pragma once

#include <algorithm>

#include "base/loopback.h"

namespace driftway {

// Who counts as one client, for all that a listener shares out: connections, the line, work and memory. That is an IPv4
// address or an IPv6 /48, since anyone can have the 65,536 networks of a /48 for nothing.
inline IpAddress client_of(IpAddress ip) {
  constexpr int kSiteBytes = 6;
  auto* const ipv6 = std::get_if<Ipv6>(&ip);
  if (ipv6 != nullptr && !is_loopback(ip)) std::fill(ipv6->bytes.begin() + kSiteBytes, ipv6->bytes.end(), 0);
  return ip;
}

}  // namespace driftway
