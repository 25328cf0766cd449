#pragma once

#include "log/block.h"

namespace driftway {

// Every context that a node moves on to, and every block that it holds, comes from here. So a benchmark can share one
// among its nodes.
std::shared_ptr<const Context> open_context(std::shared_ptr<const Network> network, State state);
std::shared_ptr<const Block> hold_block(Block block);

}  // namespace driftway
