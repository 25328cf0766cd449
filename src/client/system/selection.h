// All that a client may ask of its relays, for the command and the library alike.
#pragma once

#include <memory>

#include "client/system/tor.h"

namespace driftway::client {

struct Selection {
  // Reads the file of groups. Throws a Failure that names the setting.
  // If the caller joins a consensus of its own, the settings for routers need no file.
  Selection(const Settings& settings, Spelling its_spelling, bool has_own_consensus = false);

  Filter filter;
  std::filesystem::path consensus;
  TorFilter tor;
  Spelling spelling;
};

struct Selected {
  // Reads the consensus afresh, and throws a Failure if it is of no use. `verdict` must outlive this.
  Selected(const Verdict& verdict, const Selection& selection, WallTime now);

  Choice choice;
  std::shared_ptr<const TorConsensus> consensus;
  std::vector<const TorRouter*> routers;  // In step with the choice's rows. Empty without a consensus.
};

}  // namespace driftway::client
