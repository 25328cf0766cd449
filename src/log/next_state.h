// What a block does to the state, apart from the table.
#pragma once

#include "log/block.h"

namespace driftway {

// `roster` is the epoch's own, with what the table remembers. `unlisted` follows from the block's lists.
State state_after(const Context& context, const Block& block, const Assessment& judgement, const Bitmap& unlisted,
                  Roster roster);

// Completes what state_after gave, with the beacon that the block opened and the lots that it decides.
void add_beacon(State& next, const Context& context, const Digest& beacon);

}  // namespace driftway
