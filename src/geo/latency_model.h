// What round trips between well-connected hosts look like at each distance.
#pragma once

#include <vector>

#include "base/numbers.h"

namespace driftway {

// The round trip of light in a straight fibre: 102 km of distance for each millisecond.
constexpr Microseconds fibre_time(Kilometres distance) { return Microseconds{distance.value * 1000 / 102}; }
constexpr Kilometres fibre_reach(Microseconds time) { return {static_cast<std::int32_t>(time.count() * 102 / 1000)}; }

// Three curves, straight between knots and level after the last.
struct LatencyModel {
  static constexpr int kFastestPercentile = 2;
  static constexpr int kSlowPercentile = 90;
  static constexpr std::size_t kMostKnots = 64;
  static constexpr Microseconds kLongest = Seconds{1};

  struct Knot {
    Kilometres distance;
    Microseconds fastest{};
    Microseconds typical{};  // The median.
    Microseconds slow{};
    bool operator==(const Knot&) const = default;
  };

  std::vector<Knot> knots;

  static LatencyModel built_in();  // Fitted on the RIPE Atlas anchors.

  // Throws Invalid unless the knots start at 0 km and ascend, and the curves are positive, in order, and never fall.
  void check() const;

  Knot at(Kilometres distance) const;
  bool operator==(const LatencyModel&) const = default;
};

}  // namespace driftway
