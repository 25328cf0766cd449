#include "geo/places.h"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include "geo/integer_math.h"
#include "geo/map_tables.h"

namespace driftway {
namespace {

constexpr std::array kAxes = {&Point::x, &Point::y, &Point::z};
constexpr std::size_t kLeafSize = 24;
constexpr std::size_t kUsuallyFound = 256;

std::vector<Point> points_of(std::span<const Place> all) {
  std::vector<Point> points;
  points.reserve(all.size());
  for (const Place& place : all) points.push_back(point_at(place.position));
  return points;
}

}  // namespace

std::span<const Place> places(Spacing spacing) {
  return map_tables::kPlaces.first(map_tables::kLevels[std::to_underlying(spacing)].places);
}

PlaceIndex::PlaceIndex(Spacing spacing) : PlaceIndex(points_of(places(spacing))) {}

PlaceIndex::PlaceIndex(std::span<const Point> points) {
  for (const Point& point : points) entries_.push_back({point, static_cast<std::uint32_t>(entries_.size())});
  arrange(entries_, 0);
}

void PlaceIndex::arrange(std::span<Entry> tree, std::size_t depth) {
  const auto rank = [axis = kAxes[depth % kAxes.size()]](const Entry& entry) {
    return std::int64_t{entry.point.*axis} * (std::int64_t{1} << 32) + entry.place;
  };
  if (tree.size() <= kLeafSize) {
    std::ranges::sort(tree, {}, rank);
    return;
  }
  const std::size_t middle = tree.size() / 2;
  std::ranges::nth_element(tree, tree.begin() + static_cast<std::ptrdiff_t>(middle), {}, rank);
  arrange(tree.first(middle), depth + 1);
  arrange(tree.subspan(middle + 1), depth + 1);
}

template <typename Visit>
void PlaceIndex::search(std::span<const Entry> tree, std::size_t depth, const Point& point, const std::int64_t& limit,
                        const Visit& visit) {
  if (tree.size() <= kLeafSize) {
    visit(tree);
    return;
  }
  const std::size_t middle = tree.size() / 2;
  const auto axis = kAxes[depth % kAxes.size()];
  const std::int64_t beyond = std::int64_t{point.*axis} - tree[middle].point.*axis;
  const auto below = tree.first(middle);
  const auto above = tree.subspan(middle + 1);
  search(beyond < 0 ? below : above, depth + 1, point, limit, visit);
  if (square(beyond) > limit) return;
  visit(tree.subspan(middle, 1));
  search(beyond < 0 ? above : below, depth + 1, point, limit, visit);
}

std::uint32_t PlaceIndex::nearest(const Point& point) const {
  std::pair best{std::numeric_limits<std::int64_t>::max(), std::uint32_t{0}};
  search(entries_, 0, point, best.first, [&](std::span<const Entry> entries) {
    for (const Entry& entry : entries) best = std::min(best, {chord_squared(entry.point, point), entry.place});
  });
  return best.second;
}

std::vector<std::uint32_t> PlaceIndex::within(const Point& point, Kilometres radius) const {
  const std::int64_t limit = chord_squared(radius);
  std::vector<std::uint32_t> found(kUsuallyFound);
  std::size_t count = 0;
  search(entries_, 0, point, limit, [&](std::span<const Entry> entries) {
    if (count + entries.size() > found.size()) found.resize(2 * found.size());
    std::size_t next = count;
    for (const Entry& entry : entries) {
      found[next] = entry.place;
      next += chord_squared(entry.point, point) <= limit ? 1 : 0;
    }
    count = next;
  });
  found.resize(count);
  return found;
}

}  // namespace driftway
