// Where countries meet on the pinned map.
#pragma once

#include <vector>

#include "geo/claim.h"

namespace driftway {

// Points about 20 km apart along every land border and narrow strait, once under each country that meets there. A
// territory is listed as itself, and not as its state.
std::vector<Claim> border_points();

}  // namespace driftway
