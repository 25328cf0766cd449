// Colluders with real machines at a place are quick with its honest relays and with liars, and so join both into one
// side. The honest are still far too slow with the liars, which splits the side. Other towns then judge each member.
#pragma once

#include <vector>

#include "audit/charges.h"

namespace driftway::scoring {

// By relay: the members of split sides whom the accepted witnesses of other towns place elsewhere.
std::vector<bool> find_vetoed(const Evidence& evidence, const Cohorts& cohorts, const Dissent& dissent,
                              const Charges& charges, const Rivals& rivals);

}  // namespace driftway::scoring
