// Where the measurements put each relay. A relay's own claim is not read, and its own reports
// can only make it look farther from a witness.
#pragma once

#include <optional>
#include <vector>

#include "frozen/locate/locate_region.h"
#include "frozen/rule2/evidence.h"

namespace driftway::rule2 {

// By relay. `believed` says by relay whose reports to use.
std::vector<Location> locate(const LatencyModel& model, const rule2::Evidence& evidence,
                             const std::vector<bool>& believed);

}  // namespace driftway::rule2
