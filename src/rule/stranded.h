// The switch to version 5 took the anchor of every witness that version 4 had refused in its last epoch, also for a
// slow hour. Only an anchor gives another, so a town that lost them all is *stranded*.
#pragma once

#include "rule/dissent.h"

namespace driftway::rule6 {

// By relay: the anchor that it gets back, if it is such a witness in a stranded town, has a good line, and is in no
// doubt. Version 4 refused towns of movers too, so it takes evidence that colluders cannot give: other towns place its
// party, or the stranded are too many to collude. Like the anchors that the switch gave, it assumes that the claim is
// true.
std::vector<std::optional<Anchor>> regained_anchors(const Evidence& evidence, std::span<const Footing> footings);

}  // namespace driftway::rule6
