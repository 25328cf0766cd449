// Step 4: each exposed cohort's charge, which is dissent plus lateness less proof. Step 5: which cohorts are refused.
#pragma once

#include <vector>

#include "frozen/rule1/dissent.h"

namespace driftway::rule1 {

struct Charge {
  std::int64_t dissent = 0;
  std::int64_t late_share = 0;   // Of its pairs with other towns.
  std::int64_t proof_share = 0;  // Of the trusted cohorts' vote on its worst rival, all its pairs pooled.
  std::int64_t memory = 0;       // Negative if most of it was verified last time, and positive if lately refused.
  bool outvoted = false;

  std::int64_t from_outside() const {
    return kWhole * late_share / kLateShare - kWhole * proof_share / kProofShare + memory;
  }
  std::int64_t total() const { return dissent + from_outside(); }
};

// All by cohort.
struct Charges {
  std::vector<Charge> of;
  std::vector<bool> accepted;
  std::vector<bool> proven;  // Accepted, and by more than its own word.
};

// Leaves in `dissent` only the dissenters who counted.
Charges bring_charges(const LatencyModel& model, const Evidence& evidence, const Cohorts& cohorts, Dissent& dissent);

}  // namespace driftway::rule1
