// The way out of version 4.
#pragma once

#include <span>
#include <vector>

#include "frozen/rule4/rule4.h"
#include "rule/standing.h"

namespace driftway::rule5 {

// Each relay keeps its pairs' past. A witness stays one, and is taken to be at its claim, as a founder is. It is
// trusted only if version 4 last verified it, and it had not moved. Others must be verified three times first.
std::vector<Subject> inherited(std::span<const rule4::Subject> roster);

}  // namespace driftway::rule5
