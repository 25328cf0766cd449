#include "audit/towns.h"

#include <map>

#include "geo/places.h"

namespace driftway::scoring {

Towns::Towns(std::span<const Subject> subjects) {
  static const PlaceIndex index(Spacing::k60Km);
  std::map<Position, std::uint32_t> first_at;
  std::map<std::uint32_t, std::uint32_t> town_of_place;
  const auto town_near = [&](const Point& point) {
    const auto [town, is_new] = town_of_place.try_emplace(index.nearest(point), centres.size());
    if (is_new) {
      centres.push_back(point_at(places(Spacing::k60Km)[town->first].position));
      relays.emplace_back();
    }
    return town->second;
  };
  for (std::uint32_t relay = 0; relay < subjects.size(); ++relay) {
    const Position position = subjects[relay].claim.position;
    const std::uint32_t first = first_at.try_emplace(position, relay).first->second;
    claimed.push_back(point_at(position));
    site_of.push_back(first);
    town_of.push_back(first == relay ? town_near(claimed.back()) : town_of[first]);
    relays[town_of.back()].push_back(relay);
  }
}

}  // namespace driftway::scoring
