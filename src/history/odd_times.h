// The two signs that are read from round trips. Each is given by relay of the roll.
#pragma once

#include "history/alarms.h"

namespace driftway::history {

struct Showing {
  std::vector<bool> plainly;
  std::vector<bool> faintly;  // Those too, and those with less of it than would mean anything in a relay by itself.
};

// Its pairs with several countries have times that light in a fibre could not make between the two claims.
Showing beat_light(const Roll& roll, const Timings& timings);

// Its times to the same partners have changed by very different amounts from one country to the next, as they do when a
// machine moves. A busy host or a cut cable adds about the same to them all.
Showing have_shifted(const Roll& roll, const Timings& timings, const Roll& last_roll, const Timings& last_timings);

}  // namespace driftway::history
