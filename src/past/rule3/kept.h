// Version 3's standing as the log carries it.
#pragma once

#include "past/rule3/standing.h"
#include "roster/kept_standing.h"

namespace driftway::rule3 {

Standing recalled(const KeptStanding& kept);  // Also from what version 1 or 2 left.
KeptStanding to_keep(Standing standing);

}  // namespace driftway::rule3
