// Whether colluders can bend the draws. In every epoch half of them enrol new keys, with the claims that do best under
// the newest beacon, and they withhold or forge their dealings, openings and blocks.
#pragma once

#include <cmath>
#include <cstdint>

namespace driftway::sim {

// A sum of shares, beside what random beacons give on the same rosters.
struct Luck {
  double observed = 0;
  double expected = 0;
  double variance = 0;
  std::uint32_t draws = 0;

  double deviations() const { return (observed - expected) / std::sqrt(variance); }
};

struct Fairness {
  Luck seats;
  Luck partners;  // Of the colluders' partners, those that collude.
  Luck grinders_partners;
  Luck partners_if_predictable;  // The control: the same, had what they ground against drawn the schedule.
};

Fairness measure_fairness(std::uint64_t seed, std::uint32_t epochs);  // Throws Violation.

}  // namespace driftway::sim
