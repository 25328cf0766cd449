#pragma once

#include "past/rule1/evidence.h"
#include "past/rule2/locate.h"

namespace driftway::rule1 {

std::vector<Location> locate(const LatencyModel& model, const Evidence& evidence, const std::vector<bool>& believed);

}  // namespace driftway::rule1
