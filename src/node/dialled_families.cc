#include "node/dialled_families.h"

#include "net/datagram.h"

namespace driftway {

bool reaches_only_over_ipv6(const Roster& roster) {
  const auto reaches_over = [&](Families family) {
    return std::ranges::any_of(roster, [&](const Relay& relay) {
      const std::optional<Endpoint> endpoint = relay.entry.description.peer_endpoint(family);
      return endpoint && has_route_to(*endpoint);
    });
  };
  return !reaches_over(kIpv4) && reaches_over(kIpv6);
}

Families dialled_families(const NodeConfig& config, const Roster& roster) {
  if (const Families named = config.families(); named != 0) return named;
  return reaches_only_over_ipv6(roster) ? kIpv6 : kIpv4;
}

}  // namespace driftway
