// Groups claims into towns, and finds other towns by their rank in nearness. Nothing here grows with pairs of towns.
#pragma once

#include <span>
#include <vector>

#include "geo/sphere.h"
#include "rule/standing.h"

namespace driftway::rule6 {

inline constexpr Kilometres kTownRadius{50};

// The most claimed point is a town's centre, and takes all claims within kTownRadius. So does the next that is left.
struct Towns {
  std::vector<Point> centres;          // By town.
  std::vector<std::uint32_t> town_of;  // By relay.

  static Towns of(std::span<const Subject> subjects);
  std::uint32_t size() const { return static_cast<std::uint32_t>(centres.size()); }
};

// For each town, all the others in a line from the nearest to the farthest, each as long as its weight. Far towns that
// are close together are ranked as one cell of a k-d tree, so a line takes a few hundred cells at most.
class Surroundings {
 public:
  Surroundings(std::span<const Point> centres, std::span<const std::uint32_t> weights);

  std::uint32_t length(std::uint32_t town) const { return lines_[town].empty() ? 0 : lines_[town].back().end; }
  std::uint32_t town_at(std::uint32_t town, std::uint32_t along) const;  // `along` is less than length(town).

 private:
  struct Cell {
    Point centre;
    std::int64_t radius_squared = 0;
    std::uint32_t first = 0;  // Its towns, in order_.
    std::uint32_t end = 0;
    std::uint32_t halves = 0;  // The first of two cells, unless it is one town.
  };
  struct Stretch {
    std::uint32_t end = 0;    // In the line.
    std::uint32_t first = 0;  // Where its cell begins in sums_.
  };

  void divide(std::uint32_t cell, std::span<const Point> centres);
  std::vector<Stretch> line_from(std::uint32_t town, const Point& centre) const;

  std::vector<std::uint32_t> order_;
  std::vector<std::uint32_t> sums_;  // Of the weights before each place in order_.
  std::vector<Cell> cells_;
  std::vector<std::vector<Stretch>> lines_;
};

}  // namespace driftway::rule6
