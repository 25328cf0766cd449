// What a block does to the state, apart from the beacon and the table.
#pragma once

#include "log/block.h"

namespace driftway {

// `roster` is the epoch's own, with what the table remembers. `unlisted` follows from the block's lists.
State state_after(const Context& context, const Block& block, const Assessment& judgement, const Bitmap& unlisted,
                  Roster roster);

}  // namespace driftway
