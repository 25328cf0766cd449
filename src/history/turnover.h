// Countries whose relays are mostly newer than the rest of the network's, however slowly they came.
#pragma once

#include <span>

#include "history/roll.h"

namespace driftway::history {

inline constexpr std::int64_t kLeastNewBeyondChurn = 20;

// By relay of `roll`, as is `entered`: it is one of the new majority of such a country. With no `entered`, none is.
std::vector<bool> in_new_majority(const Roll& roll, std::span<const Epoch> entered);

}  // namespace driftway::history
