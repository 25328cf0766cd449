// Which of a relay's addresses a proof holds for. A pair with both families in common is timed on both, and its time is
// the slower, unless IPv6 was silent. So a far IPv6 address would be silent to whoever could catch it.
#pragma once

#include "rule/proof.h"

namespace driftway::rule6 {

// By relay. None if it is not proved in this epoch.
std::vector<Families> families_proved(const Evidence& evidence, const Proof& proof);

}  // namespace driftway::rule6
