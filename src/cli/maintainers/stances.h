// Before a restart: which relays are still there, by the word of their nodes at the peer ports.
//
// Nothing here is signed. A lie can make a record fail, and never make a bad one valid.
#pragma once

#include "log/context.h"
#include "roster/absence.h"

namespace driftway {

struct Survivors {
  Epoch stalled;
  Absence absence;
  Bitmap able;  // Their nodes are in the stalled epoch, and hold their tickets. All sets hold places in the electorate.
  Bitmap idle;  // Of those, the seats of the stalled committee that have sent no list, although others have.
  Bitmap ahead;                      // Their nodes are in a later epoch.
  std::map<Epoch, Bitmap> by_floor;  // The able. None endorses a record that begins at its floor or before.

  // The least floor that a new record should begin above. Empty if the able are no quorum.
  std::optional<Epoch> floor_to_clear(const Electorate& electorate, std::uint32_t term_epochs) const;
};

// Asks the node of each elector.
Survivors ask_for_stances(const NetworkId& network, const State& stalled, const Electorate& electorate);

}  // namespace driftway
