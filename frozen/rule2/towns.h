// Groups claims by the nearest inhabited place, so that work grows with the map and not with pairs of relays.
#pragma once

#include <span>
#include <vector>

#include "frozen/rule2/audit.h"
#include "geo/sphere.h"

namespace driftway::rule2 {

struct Towns {
  std::vector<Point> centres;                      // By town. Only towns that somebody claims are here.
  std::vector<std::vector<std::uint32_t>> relays;  // By town, ascending.
  std::vector<std::uint32_t> town_of;              // By relay.
  std::vector<std::uint32_t> site_of;              // By relay. Each claimed point is numbered as it first appears.
  std::vector<Point> claimed;                      // By relay.

  explicit Towns(std::span<const Subject> subjects);
};

}  // namespace driftway::rule2
