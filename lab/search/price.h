// The fewest colluders that get false claims to a country accepted.
#pragma once

#include "lab/search/arena.h"

namespace driftway::search {

struct Win {
  Plot plot;
  Haul haul;
};

// The cheapest of several tactics that fools the rule, with the country, claims and start of `goal`.
// It is an upper bound on the price, found to within about a third. Empty if no tactic wins with 15% of the network.
std::optional<Win> cheapest_win(const Arena& arena, const Plot& goal);

}  // namespace driftway::search
