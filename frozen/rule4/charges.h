// Step 4: which cohorts to believe. A charge of 1 refuses a cohort, unless it is larger than the colluders can be.
#pragma once

#include <vector>

#include "frozen/rule4/cohorts.h"

namespace driftway::rule4 {

struct Charge {
  Share dissent = 0;    // Its neighbours have been shown no good time.
  Share record = 0;     // It has moved, or was refused last time.
  Share early = 0;      // Strangers find it faster than its claim allows.
  Share odd = 0;        // It has no seats, and is late or a crowd.
  Share proof = 0;      // Other towns rule out its worst rival. It is sought only where it is needed.
  bool anchor = false;  // It is too large to be charged.

  Share gross() const { return dissent + record + early + odd; }
  bool refuses() const { return gross() - proof >= kWhole; }
};

struct Charges {
  CheckedVector<Charge> of_cohort;
  CheckedVector<Charge> of_side;         // Only of a disputed side of an anchor, and of movers.
  CheckedVector<Share> dissent;          // By side.
  CheckedVector<std::uint8_t> believed;  // By relay.
  Share usual_dissent = 0;               // For each relay of the middle town.
  Share alarm = 0;
  CheckedVector<std::vector<RelayIndex>> dissenters;  // By side. Only for explanation.cc, as is the next.
  CheckedVector<std::vector<RelayIndex>> unmet;
};

Charges charge(const Evidence& evidence, const Changes& changes, const Cohorts& cohorts);

Share least_allowance(Share heads);

// How much word against it each of some groups may have. Scattered liars and slanderers trouble all towns alike, so the
// middle one's rate is allowed everywhere.
class Allowance {
 public:
  Allowance(std::span<const Share> against, std::span<const Share> heads, std::int64_t roster);  // By group.

  Share usual_rate() const { return usual_rate_; }
  Share of(Share heads) const;
  Share background(Share heads) const;  // So much is not counted at all.

 private:
  Share usual_rate_ = 0;
};

}  // namespace driftway::rule4
