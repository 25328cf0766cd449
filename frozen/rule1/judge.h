// The parts of `judge` that an explanation shares.
#pragma once

#include "frozen/rule1/hearing.h"

namespace driftway::rule1 {

bool has_enough(const AuditParameters& parameters, const Schedule& schedule, const Measurements& measurements);

Judgement judgement_of(const AuditParameters& parameters, const Hearing& hearing, Epoch epoch);

}  // namespace driftway::rule1
