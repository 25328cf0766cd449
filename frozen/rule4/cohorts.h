// Step 3: witnesses form cohorts by their quick pairs. A liar cannot make a pair quick with an honest neighbour, so
// liars without real machines at their claims end up in cohorts of their own.
#pragma once

#include <vector>

#include "frozen/rule4/changes.h"

namespace driftway::rule4 {

// A cohort's relays of one kind in one town.
struct Side {
  std::uint32_t cohort = 0;
  CheckedVector<std::uint32_t> relays;
};

struct Cohorts {
  static constexpr std::uint32_t kNone = UINT32_MAX;

  CheckedVector<std::vector<std::uint32_t>> members;  // By cohort.
  CheckedVector<Side> sides;
  CheckedVector<std::uint32_t> cohort_of;  // By relay, as is the next. A stray has none.
  CheckedVector<std::uint32_t> side_of;

  Cohorts(const Evidence& evidence, const Changes& changes);
  bool is_anchor(std::uint32_t cohort) const {  // It is larger than the colluders can be.
    return std::ssize(members[cohort]) > times(std::ssize(cohort_of), times(kColluders, kSlack));
  }
  std::uint32_t size() const { return static_cast<std::uint32_t>(members.size()); }
};

}  // namespace driftway::rule4
