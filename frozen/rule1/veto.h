// Colluders with real machines at a place are quick with its honest relays and with liars, and so join both into one
// cohort. The liars are still far too slow with the honest near them, and lag behind those as other places time them.
#pragma once

#include <vector>

#include "frozen/rule1/cohorts.h"

namespace driftway::rule1 {

// By relay: those that show both signs, if many of their side do.
std::vector<bool> find_vetoed(const Evidence& evidence, const Cohorts& cohorts, const std::vector<bool>& believed);

}  // namespace driftway::rule1
