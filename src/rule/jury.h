// The witnesses whom no number of keys outvotes. The proof counts who agrees, and in a town that an operator has filled
// with keys, its friends always do. So a relay that other towns do not place must also satisfy these, or it is
// *challenged*, and has no proof:
//
// 1. The near witnesses who once found it quick. See losses.h.
// 2. Its town's *jurors*: witnesses who have lost many of the town, or who dissent, and who may well be true locals.
//    See bench.h.
// 3. Its town's oldest witnesses, if it is newer. See elders.h.
//
// A few locals among many movers give the same times as a few movers among many locals. So both sides lose, unless
// other towns find that one has changed. journal/rule-6.md has what each part gains and costs.
#pragma once

#include "rule/dissent.h"

namespace driftway::rule6 {

// Fills in Footing::challenge and is_juror, from the rest of the footings.
void find_challenges(const Evidence& evidence, std::span<Footing> footings);

// Updates what a record keeps for that.
void remember_for_jury(const Evidence& evidence, std::uint32_t relay, const Footing& footing, Record& record);

}  // namespace driftway::rule6
