#include "explain/relay_lookup.h"

namespace driftway {
namespace {

// "192.0.2.1", "2001:db8::1" or "[2001:db8::1]", or either with a port.
std::optional<Endpoint> endpoint_in(std::string_view name) {
  const bool is_bare_ipv6 = !name.starts_with('[') && std::ranges::count(name, ':') > 1;
  const bool has_port = name.contains(':') && !name.ends_with(']');
  try {
    return is_bare_ipv6 ? Endpoint{parse_ip(name)} : parse_endpoint(std::string(name) + (has_port ? "" : ":0"));
  } catch (const Invalid&) {
    return std::nullopt;
  }
}

}  // namespace

std::vector<RelayIndex> relays_called(const Roster& roster, std::string_view name) {
  if (const std::optional<RelayIndex> relay = find_relay(roster, name)) return {*relay};
  const std::optional<Endpoint> sought = endpoint_in(name);
  std::vector<RelayIndex> at_address;
  std::vector<RelayIndex> at_port;
  for (RelayIndex relay; sought && relay.value < roster.size(); ++relay.value) {
    const Description& listed = roster[relay.value].entry.description;
    if (listed.addresses.reachable_from(family_of(sought->ip)) != sought->ip) continue;
    at_address.push_back(relay);
    if (sought->port == listed.probe_port || sought->port == listed.peer_port) at_port.push_back(relay);
  }
  return at_port.empty() ? at_address : at_port;
}

}  // namespace driftway
