// Groups claims into towns, so that work grows with the map and not with pairs of relays.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/checked_vector.h"
#include "frozen/rule4/constants.h"
#include "frozen/rule4/rule4.h"
#include "geo/sphere.h"

namespace driftway::rule4 {

// The point that most witnesses claim is a town's centre, and takes all claims within kTownKm. So does the next.
struct Towns {
  CheckedVector<Point> centres;                      // By town.
  CheckedVector<Country> countries;                  // By town: the one that most of its witnesses claim.
  CheckedVector<std::vector<std::uint32_t>> relays;  // By town, ascending.
  CheckedVector<std::uint32_t> town_of;              // By relay.
  CheckedVector<Point> claimed;                      // By relay.

  explicit Towns(std::span<const Subject> subjects);
  // The rate of the middle town, rounded up. count(relay) gives a relay's hits and trials. No town counts for so many
  // that it can be the middle one alone.
  Share usual_rate(const std::function<std::pair<std::int64_t, std::int64_t>(std::uint32_t)>& count) const;
  std::uint32_t size() const { return static_cast<std::uint32_t>(centres.size()); }
};

}  // namespace driftway::rule4
