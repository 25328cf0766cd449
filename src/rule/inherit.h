// The way out of version 5.
#pragma once

#include <span>
#include <vector>

#include "frozen/rule5/standing.h"
#include "rule/standing.h"

namespace driftway::rule6 {

// Each relay keeps all its standing but an earlier proof, whose age version 5 does not know.
// stranded.h gives back what the switch to version 5 took.
std::vector<Subject> inherited(std::span<const rule5::Subject> roster);

}  // namespace driftway::rule6
