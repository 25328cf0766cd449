#include "explain/relay_lookup.h"

#include <ranges>

#include "files/relay_name.h"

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

std::vector<RelayIndex> relays_at(const std::ranges::sized_range auto& contacts, std::string_view name) {
  const std::optional<Endpoint> sought = endpoint_in(name);
  std::vector<RelayIndex> at_address;
  std::vector<RelayIndex> at_port;
  for (RelayIndex relay; sought && relay.value < contacts.size(); ++relay.value) {
    const Contact contact = contacts[relay.value];
    if (contact.addresses.reachable_from(family_of(sought->ip)) != sought->ip) continue;
    at_address.push_back(relay);
    if (std::ranges::count(contact.ports, sought->port) != 0) at_port.push_back(relay);
  }
  return at_port.empty() ? at_address : at_port;
}

}  // namespace

Contact Contact::of(const Relay& relay) {
  const Description& listed = relay.entry.description;
  return {listed.addresses, {listed.probe_port, listed.peer_port}};
}

std::vector<RelayIndex> relays_called(const Roster& roster, std::string_view name) {
  for (const std::string& id : ids_meant_by(name)) {
    if (const std::optional<RelayIndex> relay = find_relay(roster, id)) return {*relay};
  }
  return relays_at(roster | std::views::transform(Contact::of), name);
}

std::vector<RelayIndex> relays_called(std::span<const Audited> relays, std::span<const Contact> contacts,
                                      std::string_view name) {
  for (const std::string& id : ids_meant_by(name)) {
    const auto found = std::ranges::lower_bound(relays, id, {}, &Audited::id);
    if (found != relays.end() && found->id == id) return {{static_cast<std::uint32_t>(found - relays.begin())}};
  }
  return relays_at(contacts, name);
}

}  // namespace driftway
