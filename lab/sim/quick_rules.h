#pragma once

#include "log/rules.h"

namespace driftway::sim {

// Stand-ins for the audit, which would take nearly all of a simulation's time. Each relay gets a few partners from the
// beacon, and every measurement changes the verdict's bytes, as does the version. All else is as released, and a
// version beyond the newest is a copy of that.
RuleBook quick_rules(std::uint16_t versions = kNewestRules.value);

}  // namespace driftway::sim
