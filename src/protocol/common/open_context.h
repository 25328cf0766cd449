#pragma once

#include "log/context.h"

namespace driftway {

// Every context that a node moves on to comes from here, so that bench/network can share one among its nodes.
std::shared_ptr<const Context> open_context(std::shared_ptr<const Network> network, State state);

}  // namespace driftway
