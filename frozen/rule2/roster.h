// What version 2 of the rules does to the roster and the committee. Version 1 shares some of it.
#pragma once

#include "roster/committee.h"
#include "roster/listing.h"

namespace driftway::rule2 {

ListingRules listing_rules();

Committee draw_committee(const Roster& roster, Epoch epoch, std::uint32_t seats, const Digest& beacon);

std::optional<Upgrade> upgrade_after(const std::optional<Upgrade>& pending, const Signals& signals);

}  // namespace driftway::rule2
