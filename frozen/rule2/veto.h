// Colluders with real machines at a place are quick with its honest relays and with liars, and so join both into one
// side. The honest are still far too slow with the liars, which splits the side. Other towns then judge each member.
// They also judge a stray that many witnesses of its town find that slow, since escorts can win it its vote.
#pragma once

#include <vector>

#include "frozen/rule2/charges.h"

namespace driftway::rule2 {

// By relay: those of them whom the accepted witnesses of other towns place elsewhere.
std::vector<bool> find_vetoed(const Evidence& evidence, const Cohorts& cohorts, const Dissent& dissent,
                              const Charges& charges, const Rivals& rivals);

}  // namespace driftway::rule2
