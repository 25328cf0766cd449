// A second hearing for a provider that peers badly with the rest of its town.
//
// The vote asks for a large share, since one relay's few quick times may be colluders' reports. But a group of relays
// times each route many times, from many witnesses. A route on which most of those times are quick is real, and proves
// that the group is near however slow its other routes are.
#pragma once

#include <span>
#include <vector>

#include "audit/vote.h"

namespace driftway::scoring {

// The members of `group`, who all claim one point, that have an alibi. The group needs quick routes against every
// rival, and a member must not be slow on most of those itself. No member may be among the `jury`.
std::vector<std::uint32_t> find_alibis(const Evidence& evidence, const Voices& jury,
                                       std::span<const std::uint32_t> group);

}  // namespace driftway::scoring
