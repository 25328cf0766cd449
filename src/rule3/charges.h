// Step 4: which cohorts to believe. Charge = dissent + strangeness - proof, and a charge of 1 refuses a cohort.
#pragma once

#include <vector>

#include "rule3/cohorts.h"

namespace driftway::rule3 {

struct Charge {
  Share dissent = 0;  // Its neighbours have been shown no good time.
  Share record = 0;   // It has moved, or was refused last time.
  Share amiss = 0;    // It ignores probes, or strangers find it faster than its claim allows.
  Share odd = 0;      // It has no seats, and is late or a crowd far from everybody.
  Share proof = 0;    // Other towns rule out its worst rival.
  Share total = 0;
};

struct Charges {
  std::vector<Charge> of_cohort;
  std::vector<Share> dissent;  // By side.
  std::vector<bool> believed;  // By relay.
  Share usual_dissent = 0;     // For each relay of the middle town.
  Share alarm = 0;
};

Charges charge(const Evidence& evidence, const Changes& changes, const Cohorts& cohorts);

// The rate of `against` in the middle one of some groups, which have so many `heads`.
Share usual_rate(std::span<const Share> against, std::span<const Share> heads);

}  // namespace driftway::rule3
