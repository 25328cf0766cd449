// Step 4: each exposed cohort's charge, which is dissent plus lateness less proof. Step 5: which cohorts are refused.
#pragma once

#include <algorithm>
#include <vector>

#include "frozen/rule2/dissent.h"

namespace driftway::rule2 {

struct Charge {
  std::int64_t dissent = 0;
  std::int64_t late_share = 0;   // Of its pairs with other towns.
  std::int64_t proof_share = 0;  // Of the trusted cohorts' vote on its worst rival, all its pairs pooled.
  std::int64_t memory = 0;       // Negative if most of it was verified last time, and positive if lately refused.
  bool outvoted = false;

  std::int64_t from_outside() const {
    return kWhole * late_share / kLateShare - std::min(kWhole * proof_share / kProofShare, kMostProof) + memory;
  }
  std::int64_t total() const { return dissent + from_outside(); }

  // Credit keeps a close case verified, but gives it no say about others.
  bool may_prove() const { return total() - std::min<std::int64_t>(memory, 0) < kWhole; }
};

// All by cohort.
struct Charges {
  std::vector<Charge> of;
  std::vector<bool> accepted;
  std::vector<bool> proven;  // Accepted, and by more than its own word.
};

// Cuts from their cohorts the sides that must answer alone, and leaves in `dissent` only the dissenters who
// counted.
Charges bring_charges(const LatencyModel& model, const Evidence& evidence, Cohorts& cohorts, Dissent& dissent);

}  // namespace driftway::rule2
