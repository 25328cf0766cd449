#include "net/connection_limits.h"

#include "base/loopback.h"

namespace driftway {
namespace {

constexpr std::size_t kProviderShare = 4;  // Times what is free: one provider alone gets four fifths.

}  // namespace

bool ConnectionLimits::exempts(const IpAddress& ip) const { return exempts_loopback && is_loopback(ip); }

std::optional<ConnectionCensus::Ticket> ConnectionCensus::admit(const IpAddress& remote) {
  const IpAddress source = source_of(remote);
  const IpAddress provider = provider_of(remote);
  const std::size_t free = limits_.most - counts_->all++;
  const std::size_t from_provider = ++counts_->by_provider[provider];
  const std::size_t from_source = ++counts_->by_source[source];
  Ticket ticket(nullptr, [counts = counts_, source, provider](void*) {
    --counts->all;
    if (--counts->by_source[source] == 0) counts->by_source.erase(source);
    if (--counts->by_provider[provider] == 0) counts->by_provider.erase(provider);
  });
  const bool leaves_room = from_source <= free && from_provider <= kProviderShare * free;
  const bool is_fair = from_source <= limits_.most_per_source && (leaves_room || !limits_.keeps_room);
  if (free == 0 || (!is_fair && !limits_.exempts(remote))) return std::nullopt;
  return ticket;
}

}  // namespace driftway
