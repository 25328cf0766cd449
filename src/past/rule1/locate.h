#pragma once

#include "audit/locate.h"
#include "past/rule1/evidence.h"

namespace driftway::scoring::rule1 {

std::vector<Location> locate(const LatencyModel& model, const Evidence& evidence, const std::vector<bool>& believed);

}  // namespace driftway::scoring::rule1
