// Step 7: the more that speaks against a relay that has passed, the harder to forge its proof must be.
#pragma once

#include "frozen/rule4/objection.h"

namespace driftway::rule4 {

// By relay: it passes, but lacks that proof.
std::vector<bool> find_unproved(const Hearing& hearing, const Objections& objections);

}  // namespace driftway::rule4
