// The standing of versions 1 and 2 as the log carries it.
#pragma once

#include "past/rule2/standing.h"
#include "roster/kept_standing.h"

namespace driftway::rule2 {

Standing recalled(const KeptStanding& kept);
KeptStanding to_keep(const Standing& standing);

}  // namespace driftway::rule2
