// Escorts can be so many of a mover's partners that few of its pairs change. But a kept pair seldom breaks by chance.
// So these tests count the pairs that did, which no number of friends can lessen.
#pragma once

#include "frozen/rule4/hearing.h"

namespace driftway::rule4 {

struct Breaks {
  bool at_home = false;  // Too many pairs with steady neighbours have become slow or silent,
  bool gravely = false;  // by over 30 ms, and most of those neighbours pass.
  bool outside = false;  // Over a third of its pairs with the outsiders of its region are far slower.
  bool shuns = false;    // It has stopped answering unusually many of those, or of the towns around.
};

std::vector<Breaks> find_breaks(const Hearing& hearing);  // By relay.

// Many kept pairs of a town's passing seats have become over 30 ms slower, no two of which share a relay. In a crowd of
// escorts no witness may meet enough movers to object, but the town as a whole does.
bool is_split(const Hearing& hearing, std::uint32_t town);

}  // namespace driftway::rule4
