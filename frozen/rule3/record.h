// Step 7: what an epoch does to each relay's standing.
#pragma once

#include "frozen/rule3/hearing.h"

namespace driftway::rule3 {

std::vector<Standing> record(const Hearing& hearing, const Draw& draw, const Measurements& measurements,
                             std::span<const Finding> findings, Epoch epoch);

}  // namespace driftway::rule3
