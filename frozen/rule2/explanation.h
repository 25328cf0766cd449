#pragma once

#include "audit/explanation.h"
#include "frozen/rule2/audit.h"

namespace driftway::rule2 {

// Judges the epoch once, and then answers for any relay in well under a millisecond. The arguments must outlive the
// result, which may be called from several threads. Throws Invalid if the epoch is incomplete.
Explainer explain(const AuditParameters& parameters, std::span<const Subject> subjects, const Schedule& schedule,
                  const Measurements& measurements, Epoch epoch);

}  // namespace driftway::rule2
