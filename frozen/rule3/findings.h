// One relay's row of the verdict.
#pragma once

#include "frozen/rule3/hearing.h"
#include "frozen/rule3/proofs.h"

namespace driftway::rule3 {

scoring::Tally tally_of(const Hearing& hearing, std::uint32_t relay);  // The vote that its score is of.
Reason reason_of(const Hearing& hearing, const Proofs& proofs, std::uint32_t relay);

// By relay, but for `since`.
std::vector<Finding> findings_of(const LatencyModel& model, const Hearing& hearing, const Proofs& proofs);

// The addresses on which a verified relay was timed well.
Families vouched_families(const Hearing& hearing, std::uint32_t relay);

}  // namespace driftway::rule3
