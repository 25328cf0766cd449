// Which of a backup's keys a rebuilt machine is to run, and as which relays.
#pragma once

#include "cli/operators/commands.h"
#include "config/config.h"
#include "log/state.h"
#include "roster/directory.h"

namespace driftway {

using KeyFiles = std::map<PublicKey, std::filesystem::path>;

// The directory has the changes that were under way. Tells of each key that it leaves out. Throws Error if none is
// left, or, without --force, if some may belong to another machine.
std::vector<RelayConfig> relays_with(KeyFiles keys, const State& state, const Directory& directory,
                                     const InitOptions& options);

}  // namespace driftway
