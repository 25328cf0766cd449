// Before a restart: which relays are still there, by the word of their nodes at the peer ports.
//
// It is only a hint, since the endorsements decide. No answer is signed, and no one machine can reach every node.
#pragma once

#include "log/context.h"
#include "roster/absence.h"

namespace driftway {

// What the caller's own node knows beyond the stalled state. All sets hold places in the electorate.
struct Sightings {
  Roster last_roster;                       // It has the relays that the last block took out. They still count.
  std::map<std::string, Addresses> listed;  // By id. A stalled log cannot learn of a move, but the directory can.
  Bitmap pledged;                           // For the stalled epoch.
  Bitmap pledged_since_the_close;
};

struct Survivors {
  Epoch stalled;
  Absence absence;
  Bitmap able;   // Their nodes are in the stalled epoch, and hold their tickets.
  Bitmap idle;   // Of those, the seats of the stalled committee that have sent no list, although others have.
  Bitmap ahead;  // Their nodes are in a later epoch.
  // Nothing came back from their addresses, not even a refusal. They may be dead. Or they only dial out, have moved, or
  // have no address family in common with this machine.
  Bitmap out_of_reach;
  std::map<Epoch, Bitmap> by_floor;  // The able. None endorses a record that begins at its floor or before.

  // The least floor that a new record should begin above.
  Epoch floor_to_clear(const Electorate& electorate, std::uint32_t term_epochs) const;
};

// Asks the node of each elector.
Survivors ask_for_stances(const NetworkId& network, const State& stalled, const Electorate& electorate,
                          const Sightings& sightings);

}  // namespace driftway
