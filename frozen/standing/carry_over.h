// The way out of version 3. Standing is carried over when it is first read, so this decides bytes of version 4.
#pragma once

#include "frozen/rule4/standing.h"
#include "frozen/standing/rule3.h"

namespace driftway::rule4 {

// A relay keeps its seat, its kept pairs and whatever counts against it.
Standing carried_over(const rule3::Standing& version3);

}  // namespace driftway::rule4
