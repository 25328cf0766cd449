// The way out of version 2. Unlike the rest of this folder, it decides bytes of version 3.
#pragma once

#include "audit/standing.h"
#include "past/rule2/standing.h"

namespace driftway::rule4 {

// A witness that version 2 refuses starts as one that a dispute has refused, and any other that it has verified is
// seated.
Standing carried_over(const rule2::Standing& version2);

}  // namespace driftway::rule4
