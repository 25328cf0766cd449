#pragma once

#include "base/hash.h"
#include "lab/world/dice.h"

namespace driftway::sim {

inline Digest draw_digest(Dice& dice) { return hash_of("simulation", dice.next()); }

}  // namespace driftway::sim
