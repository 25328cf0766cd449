#include "net/connection_limits.h"

#include "base/loopback.h"

namespace driftway {

bool ConnectionLimits::exempts(const IpAddress& ip) const { return exempts_loopback && is_loopback(ip); }

IpAddress source_of(IpAddress ip) {
  if (auto* ipv6 = std::get_if<Ipv6>(&ip)) std::fill(ipv6->bytes.begin() + 8, ipv6->bytes.end(), 0);
  return ip;
}

std::optional<ConnectionCensus::Ticket> ConnectionCensus::admit(const IpAddress& remote) {
  const IpAddress source = source_of(remote);
  ++counts_->all;
  const std::size_t from_source = ++counts_->by_source[source];
  Ticket ticket(nullptr, [counts = counts_, source](void*) {
    --counts->all;
    if (--counts->by_source[source] == 0) counts->by_source.erase(source);
  });
  if (counts_->all > limits_.most) return std::nullopt;
  if (from_source > limits_.most_per_source && !limits_.exempts(remote)) return std::nullopt;
  return ticket;
}

}  // namespace driftway
