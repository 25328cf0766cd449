#pragma once

#include "past/format1/network.h"
#include "protocol/relaunch.h"

namespace driftway::format1 {

// As driftway::salvage, and by the same argument. A kept block cannot be judged, so its joins and departures count, but
// standing is as the last sealed epoch left it.
Salvage salvage(const Network& network, std::span<const OldFolder> folders, const SalvageOptions& options = {});

std::vector<Block> journaled_blocks(const Archive& store, Epoch open);

}  // namespace driftway::format1
