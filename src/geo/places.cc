#include "geo/places.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "geo/integer_math.h"
#include "geo/map_tables.h"

namespace driftway {

std::span<const Place> places(Spacing spacing) {
  return map_tables::kPlaces.first(map_tables::kLevels[std::to_underlying(spacing)].places);
}

PlaceIndex::PlaceIndex(Spacing spacing) {
  for (const Place& place : places(spacing)) {
    entries_.push_back({point_at(place.position), static_cast<std::uint32_t>(entries_.size())});
  }
  std::ranges::sort(entries_, {}, [](const Entry& entry) { return std::pair{entry.point.z, entry.place}; });
}

std::vector<PlaceIndex::Entry>::const_iterator PlaceIndex::first_from(std::int64_t z) const {
  return std::ranges::lower_bound(entries_, z, {}, [](const Entry& entry) { return std::int64_t{entry.point.z}; });
}

std::uint32_t PlaceIndex::nearest(const Point& point) const {
  std::pair best{std::numeric_limits<std::int64_t>::max(), std::uint32_t{0}};
  const auto search = [&](auto entry, const auto& end) {
    for (; entry != end && square(std::int64_t{entry->point.z} - point.z) <= best.first; ++entry) {
      best = std::min(best, {chord_squared(entry->point, point), entry->place});
    }
  };
  const auto middle = first_from(point.z);
  search(middle, entries_.end());
  search(std::reverse_iterator(middle), entries_.rend());
  return best.second;
}

std::vector<std::uint32_t> PlaceIndex::within(const Point& point, Kilometres radius) const {
  const std::int64_t limit = chord_squared(radius);
  const auto reach = static_cast<std::int64_t>(square_root(limit));
  std::vector<std::uint32_t> found;
  for (auto entry = first_from(point.z - reach); entry != entries_.end() && entry->point.z <= point.z + reach;
       ++entry) {
    if (chord_squared(entry->point, point) <= limit) found.push_back(entry->place);
  }
  return found;
}

}  // namespace driftway
