#include "lab/cluster/evasion.h"

namespace driftway::lab {
namespace {

constexpr auto kLiarsEvasions = static_cast<std::uint32_t>(Evasion::kSecondAddress);

// Loopback's own broadcast address. Like that of any subnet, it cannot be told from a machine's by its bits.
const Addresses kUnsendable = parse_addresses("127.255.255.255");
const Addresses kDead = parse_addresses("::1");

}  // namespace

Evasion evasion_of(const Layout& layout, std::uint32_t relay) {
  const Scenario& scenario = layout.scenario(Epoch{layout.plan().epochs});
  if (!layout.plan().faults.evade || relay >= scenario.cast.size() || !scenario.cast[relay].colludes) {
    return Evasion::kNone;
  }
  return scenario.claims_falsely(relay) ? static_cast<Evasion>(relay % kLiarsEvasions) : Evasion::kSecondAddress;
}

Entry evasive_entry(const Layout& layout, std::uint32_t relay, Entry honest) {
  const Evasion evasion = evasion_of(layout, relay);
  if (evasion == Evasion::kUnsendableAddress) honest.description.addresses = kUnsendable;
  if (evasion == Evasion::kSecondAddress) honest.description.addresses.ipv6 = kDead.ipv6;
  return honest;
}

NodeConfig evasive_config(const Layout& layout, NodeIndex node, NodeConfig honest) {
  const std::vector<std::uint32_t>& relays = layout.machine(node).relays;
  std::size_t place = 0;
  for (RelayConfig& relay : std::exchange(honest.relays, {})) {
    const Evasion evasion = place < relays.size() ? evasion_of(layout, relays[place++]) : Evasion::kNone;
    if (evasion == Evasion::kUnsendableAddress) continue;
    if (evasion == Evasion::kSecondAddress) {
      relay.probe_listen = relay.probe_endpoints();
      relay.description.addresses.ipv6 = kDead.ipv6;
    }
    honest.relays.push_back(std::move(relay));
  }
  return honest;
}

std::uint32_t dead_addresses_in(const Layout& layout, const Verdict& verdict) {
  std::uint32_t dead = 0;
  for (std::uint32_t relay = 0; relay < verdict.relays.size(); ++relay) {
    const bool offered = verdict.findings[relay].status == Status::kVerified && verdict.relays[relay].addresses.ipv6;
    if (offered && evasion_of(layout, relay) == Evasion::kSecondAddress) ++dead;
  }
  return dead;
}

}  // namespace driftway::lab
