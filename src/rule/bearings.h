// What other towns say of where a relay is. Each witness within 2,500 km votes against the far places from which its
// answer could not have come. A *bearing* is the share of that vote, in thousandths, against the place that is least
// ruled out. Several far hosts defeat it, so it proves no claim, and only settles disputes.
#pragma once

#include "rule/dissent.h"

namespace driftway::rule6 {

// By relay. `footings` say who is in doubt, and so has no vote.
std::vector<std::int16_t> own_bearings(const Evidence& evidence, std::span<const Footing> footings);

// By relay: its own bearing. But if a jury sits on its town, no more than it has without the other such towns nearby,
// which could all be its operator's. `is_tried` is by relay.
std::vector<std::int16_t> bearings_under_trial(const Evidence& evidence, std::span<const Footing> footings,
                                               std::span<const std::uint8_t> is_tried);

// By relay: that of all its town's witnesses with good lines who are estranged, or not, as it is.
std::vector<std::int16_t> party_bearings(const Evidence& evidence, std::span<const Footing> footings);

}  // namespace driftway::rule6
