#include "frozen/rule2/towns.h"

#include <map>

#include "geo/places.h"

namespace driftway::rule2 {

Towns::Towns(std::span<const Subject> subjects) {
  static const PlaceIndex index(Spacing::k60Km);
  std::map<Position, std::uint32_t> site_at;
  std::map<std::uint32_t, std::uint32_t> town_of_place;
  std::vector<std::uint32_t> town_of_site;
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
    const auto [site, is_new] = site_at.try_emplace(position, site_at.size());
    claimed.push_back(point_at(position));
    if (is_new) town_of_site.push_back(town_near(claimed.back()));
    site_of.push_back(site->second);
    town_of.push_back(town_of_site[site->second]);
    relays[town_of.back()].push_back(relay);
  }
}

}  // namespace driftway::rule2
