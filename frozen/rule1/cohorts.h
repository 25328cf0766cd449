// Step 2: witnesses near each other that are quick with each other form a cohort.
//
// A liar has no quick pair with an honest relay. So a cohort holds both kinds only if colluders with real
// machines at the place supply kQuickShare of the pairs between them.
#pragma once

#include <vector>

#include "frozen/rule1/evidence.h"

namespace driftway::rule1 {

struct Cohort {
  enum class Kind : std::uint8_t {
    kStray,    // One relay that joined nobody, filed nothing or has no standing. It is judged alone.
    kExposed,  // It is small enough to be all liars, and must answer a charge.
    kAnchor    // It is too large for that.
  };

  Kind kind = Kind::kStray;
  std::vector<std::uint32_t> relays;
  std::vector<std::uint32_t> sides;

  std::int64_t size() const { return std::ssize(relays); }
};

// One cohort's part of one town.
struct Side {
  std::uint32_t cohort = 0;
  std::uint32_t town = 0;
  std::int64_t size = 0;
  std::int64_t outrunners = 0;
  std::int64_t verified = 0;  // Last time.
  Families families = 0;      // Those that any of it has.
};

struct Cohorts {
  explicit Cohorts(const Evidence& evidence);

  std::vector<Cohort> all;
  std::vector<Side> sides;

  // By relay:
  std::vector<std::uint32_t> cohort_of;
  std::vector<std::uint32_t> side_of;
  std::vector<bool> outruns;  // It is in no anchor, and beats light toward one.
  std::vector<bool> present;  // It is founded, and is no stray that congestion makes slow with everybody.

  Cohort::Kind kind_of(std::uint32_t relay) const { return all[cohort_of[relay]].kind; }
};

}  // namespace driftway::rule1
