// After a restart in a stall no mirror can tell which verdict is the latest, but each serves the one that it holds.
#pragma once

#include "client/hedging.h"

namespace driftway::client {

// Runs the errand again with the sources that may not have caught up, on their held files. Adds to
// `problems`.
void ask_for_held(std::vector<Problem>& problems, Transport& transport, const Errand& errand);

}  // namespace driftway::client
