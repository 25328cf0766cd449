// Groups claims into towns, so that work grows with the map and not with pairs of relays.
#pragma once

#include <span>
#include <vector>

#include "frozen/rule3/rule3.h"
#include "geo/sphere.h"

namespace driftway::rule3 {

// The point that most witnesses claim is a town's centre, and takes all claims within kTownKm. So does the next.
struct Towns {
  std::vector<Point> centres;                      // By town.
  std::vector<Country> countries;                  // By town: the one that most of its witnesses claim.
  std::vector<std::vector<std::uint32_t>> relays;  // By town, ascending.
  std::vector<std::uint32_t> town_of;              // By relay.
  std::vector<Point> claimed;                      // By relay.

  explicit Towns(std::span<const Subject> subjects);
  std::uint32_t size() const { return static_cast<std::uint32_t>(centres.size()); }
};

}  // namespace driftway::rule3
