// The simulator's lying leaders, voters, dealers and openers, in a real process.
#pragma once

#include "node/node.h"

namespace driftway::lab {

// It logs each trick as it first plays it.
std::unique_ptr<Protocol> lying_protocol(const ProtocolInputs& inputs, std::uint64_t seed);

}  // namespace driftway::lab
