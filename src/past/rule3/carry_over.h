// The way out of version 3. Unlike the rest of this folder, it decides bytes of version 4.
#pragma once

#include "audit/standing.h"
#include "past/rule3/standing.h"

namespace driftway::rule4 {

// A relay keeps its seat, its kept pairs and whatever counts against it.
Standing carried_over(const rule3::Standing& version3);

}  // namespace driftway::rule4
