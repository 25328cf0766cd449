// The way out of version 4.
#pragma once

#include <span>
#include <vector>

#include "frozen/rule4/rule4.h"
#include "frozen/rule5/standing.h"

namespace driftway::rule5 {

// Each relay keeps its pairs' past, and a witness stays one. If version 4 last verified it, and it had not moved, it
// gets an anchor around its claim, as wide as its times allow. Any other can dissent, but proves nobody until it has
// been proved itself.
std::vector<Subject> inherited(std::span<const rule4::Subject> roster);

}  // namespace driftway::rule5
