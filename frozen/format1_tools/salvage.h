#pragma once

#include "frozen/format1/network.h"
#include "frozen/format1_tools/door.h"

namespace driftway::format1 {

std::vector<Block> journaled_blocks(const Archive& store, Epoch open);

}  // namespace driftway::format1
