// A relay whose IPv4 address is dead is judged as if it were listed at IPv6 alone. That is decided for the relay, and
// not for each pair, or a liar with a machine at each address could choose the nearer for each partner.
#pragma once

#include "rule/draw.h"

namespace driftway::rule6 {

// By relay: the families on which it is judged.
std::vector<Families> live_families(std::span<const Subject> subjects, const Schedule& schedule,
                                    const Measurements& theirs);

// What a report says of a relay that is `listed` with some families and judged on the `live` ones. The result is never
// marked as over IPv6 only.
RoundTrip over_live_families(RoundTrip report, Families reporter, Families listed, Families live);

}  // namespace driftway::rule6
