#pragma once

#include "frozen/rule1/evidence.h"
#include "frozen/rule2/locate.h"

namespace driftway::rule1 {

std::vector<Location> locate(const LatencyModel& model, const Evidence& evidence, const std::vector<bool>& believed);

}  // namespace driftway::rule1
