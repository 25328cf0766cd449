// What of format 1 lives on, in today's structures. Only these functions know both.
#pragma once

#include "frozen/format1/structures.h"

namespace driftway::format1 {

KeptStanding upgraded(const Standing& old);
driftway::Roster upgraded(const Roster& old);

// Format 1 named no mirrors. This names each node's first relay, at the port that 0.1.0 set up unless told otherwise.
// A node that serves elsewhere, or not at all, corrects its entry as it starts.
void name_mirrors(driftway::Roster& roster);

// The same name, timing, committee size and latency model, with today's rule. It has no founders yet.
driftway::Genesis upgraded(const Genesis& old);

}  // namespace driftway::format1
