// The verdict's fields. docs/verdict.md defines them.
#pragma once

#include "frozen/rule5/hearing.h"

namespace driftway::rule5 {

// By relay, and without `since`. Only a relay that passes the hearing is verified.
std::vector<Finding> findings_of(const LatencyModel& model, const Hearing& hearing);

}  // namespace driftway::rule5
