#include "rule/towns.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <unordered_map>

namespace driftway::rule6 {
namespace {

// Finds a centre near a point by looking in the eight cubes around it.
class CentreGrid {
 public:
  void add(const Point& centre, std::uint32_t town) { cubes_[cube_of(centre, 0, 0, 0)].emplace_back(centre, town); }

  std::uint32_t first_near(const Point& point, std::uint32_t none) const {
    std::uint32_t first = none;
    for (int corner = 0; corner < 8; ++corner) {
      const auto side = [corner](int bit) { return (corner & bit) != 0 ? kHalfCube : -kHalfCube; };
      const auto cube = cubes_.find(cube_of(point, side(1), side(2), side(4)));
      if (cube == cubes_.end()) continue;
      for (const auto& [centre, town] : cube->second) {
        if (chord_squared(centre, point) <= limit_) first = std::min(first, town);
      }
    }
    return first;
  }

 private:
  static constexpr int kCubeBits = 25;  // 199 km.
  static constexpr std::int32_t kHalfCube = 1 << (kCubeBits - 1);

  static std::int32_t cube_of(const Point& point, std::int32_t x, std::int32_t y, std::int32_t z) {
    return ((point.x + x) >> kCubeBits) + 128 * (((point.y + y) >> kCubeBits) + 128 * ((point.z + z) >> kCubeBits));
  }

  std::int64_t limit_ = chord_squared(kTownRadius);
  std::unordered_map<std::int32_t, std::vector<std::pair<Point, std::uint32_t>>> cubes_;
};

}  // namespace

Towns Towns::of(std::span<const Subject> subjects) {
  std::map<Position, std::vector<std::uint32_t>> claimants;
  for (std::uint32_t relay = 0; relay < subjects.size(); ++relay)
    claimants[subjects[relay].claim.position].push_back(relay);
  std::vector<std::pair<Position, std::vector<std::uint32_t>>> points(claimants.begin(), claimants.end());
  std::ranges::stable_sort(points, std::greater{}, [](const auto& point) { return point.second.size(); });

  Towns towns{.town_of = std::vector<std::uint32_t>(subjects.size())};
  CentreGrid grid;
  for (const auto& [position, relays] : points) {
    const Point point = point_at(position);
    const std::uint32_t town = grid.first_near(point, towns.size());
    if (town == towns.size()) {
      grid.add(point, town);
      towns.centres.push_back(point);
    }
    for (const std::uint32_t relay : relays) towns.town_of[relay] = town;
  }
  return towns;
}

Surroundings::Surroundings(std::span<const Point> centres, std::span<const std::uint32_t> weights)
    : order_(centres.size()), sums_{0}, cells_{{.end = static_cast<std::uint32_t>(centres.size())}} {
  if (centres.empty()) return;
  std::iota(order_.begin(), order_.end(), 0);
  for (std::uint32_t cell = 0; cell < cells_.size(); ++cell) divide(cell, centres);
  for (const std::uint32_t town : order_) sums_.push_back(sums_.back() + weights[town]);
  for (std::uint32_t town = 0; town < centres.size(); ++town) lines_.push_back(line_from(town, centres[town]));
}

// Measures a cell, and halves it across its widest axis.
void Surroundings::divide(std::uint32_t cell, std::span<const Point> centres) {
  const std::uint32_t first = cells_[cell].first;
  const std::uint32_t end = cells_[cell].end;
  const std::span towns = std::span(order_).subspan(first, end - first);
  std::int64_t widest = -1;
  std::int32_t Point::* across = nullptr;
  for (const auto axis : {&Point::x, &Point::y, &Point::z}) {
    const auto [low, high] = std::ranges::minmax(towns, {}, [&](std::uint32_t town) { return centres[town].*axis; });
    const std::int64_t width = std::int64_t{centres[high].*axis} - centres[low].*axis;
    cells_[cell].centre.*axis = static_cast<std::int32_t>(centres[low].*axis + width / 2);
    cells_[cell].radius_squared += square(width / 2);
    if (width > widest) std::tie(widest, across) = std::pair{width, axis};
  }
  if (towns.size() == 1) return;
  std::ranges::sort(towns, {}, [&](std::uint32_t town) { return std::pair{centres[town].*across, town}; });
  cells_[cell].halves = cells_.size();
  cells_.push_back({.first = first, .end = (first + end) / 2});
  cells_.push_back({.first = (first + end) / 2, .end = end});
}

std::vector<Surroundings::Stretch> Surroundings::line_from(std::uint32_t town, const Point& centre) const {
  std::vector<std::pair<std::int64_t, std::uint32_t>> whole;  // Cells, after their squared chords.
  for (std::vector<std::uint32_t> open{0}; !open.empty();) {
    const std::uint32_t number = open.back();
    open.pop_back();
    const Cell& cell = cells_[number];
    const std::int64_t away = chord_squared(centre, cell.centre);
    if (cell.halves != 0 && away / 4 <= cell.radius_squared) {
      open.insert(open.end(), {cell.halves, cell.halves + 1});
    } else if (order_[cell.first] != town) {
      whole.emplace_back(away, number);
    }
  }
  std::ranges::sort(whole);
  std::vector<Stretch> line;
  line.reserve(whole.size());
  for (std::uint32_t end = 0; const auto& [away, number] : whole) {
    end += sums_[cells_[number].end] - sums_[cells_[number].first];
    line.push_back({end, cells_[number].first});
  }
  return line;
}

std::uint32_t Surroundings::town_at(std::uint32_t town, std::uint32_t along) const {
  const std::vector<Stretch>& line = lines_[town];
  const auto stretch = std::ranges::upper_bound(line, along, {}, &Stretch::end);
  const std::uint32_t sum = sums_[stretch->first] + along - (stretch == line.begin() ? 0 : stretch[-1].end);
  return order_[std::ranges::upper_bound(sums_, sum) - sums_.begin() - 1];
}

}  // namespace driftway::rule6
