#include "frozen/format1/upgrade.h"

#include <set>

#include "frozen/format2/relays.h"

namespace driftway::format1 {

KeptStanding upgraded(const Standing& old) {
  // Format 1 counted no other refusals, and let a streak outlast them.
  const format2::Counts counts{old.contradictions == 0 ? old.streak : std::uint8_t{0}, old.contradictions,
                               old.contradictions};
  return format2::Standing{old.witness, old.verified_since, counts}.kept();
}

driftway::Roster upgraded(const Roster& old) {
  driftway::Roster roster;
  for (const Relay& relay : old) {
    const Entry& entry = relay.entry;
    const Description description{.id = entry.id,
                                  .addresses = entry.addresses,
                                  .probe_port = entry.probe_port,
                                  .peer_port = entry.peer_port,
                                  .claim = entry.claim};
    roster.push_back({.entry = {.description = description, .key = entry.key, .sharing_key = entry.sharing_key},
                      .standing = upgraded(relay.standing)});
  }
  return roster;
}

void name_mirrors(driftway::Roster& roster) {
  constexpr std::uint16_t kUsualPublicPort = 7401;
  std::set<std::optional<Endpoint>> nodes;
  for (driftway::Relay& relay : roster) {
    Description& description = relay.entry.description;
    if (nodes.insert(description.peer_endpoint(kIpv4 | kIpv6)).second) description.mirror_port = kUsualPublicPort;
  }
}

driftway::Genesis upgraded(const Genesis& old) {
  driftway::Genesis genesis;
  genesis.name = old.name;
  genesis.epoch_length = old.epoch_length;
  genesis.deadline = old.deadline;
  genesis.seats = old.seats;
  genesis.term_epochs = old.term_epochs;
  genesis.valid_epochs = old.valid_epochs;
  genesis.most_changes = old.most_changes;
  genesis.upgrade_notice_epochs = old.upgrade_notice_epochs;
  genesis.audit.model.knots.clear();
  for (const Knot& knot : old.model) {
    genesis.audit.model.knots.push_back({knot.distance, knot.fastest, knot.typical, knot.slow});
  }
  return genesis;
}

}  // namespace driftway::format1
