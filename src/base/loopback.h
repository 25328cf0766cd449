#pragma once

#include "base/address.h"

namespace driftway {

inline bool is_loopback(const IpAddress& ip) {
  if (const auto* ipv4 = std::get_if<Ipv4>(&ip)) return ipv4->bytes[0] == 127;
  return ip == parse_ip("::1");
}

// The address of the same family that stands for all of a machine's.
inline IpAddress wildcard_of(const IpAddress& ip) {
  return std::visit([]<typename Ip>(const Ip& /*held*/) { return IpAddress{Ip{}}; }, ip);
}

// Whether a socket that is bound to `bound` gets what arrives for `target`.
inline bool receives(const Endpoint& bound, const Endpoint& target) {
  return bound.port == target.port && (bound.ip == target.ip || bound.ip == wildcard_of(target.ip));
}

// Whether it is for use inside one site or provider (RFC 1918, 6598 and 4193).
bool is_private(const IpAddress& ip);

// Whether the Internet routes one of them: it is not private or loopback, nor kept for examples or benchmarks.
bool has_public_address(const Addresses& addresses);

}  // namespace driftway
