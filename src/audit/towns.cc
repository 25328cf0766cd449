#include "audit/towns.h"

#include <map>

#include "geo/places.h"

namespace driftway {

Towns::Towns(std::span<const Subject> subjects) {
  static const PlaceIndex index(Spacing::k60Km);
  std::map<Position, std::uint32_t> town_at;
  std::map<std::uint32_t, std::uint32_t> town_of_place;
  for (const Subject& subject : subjects) {
    const Point point = point_at(subject.claim.position);
    const auto [site, new_site] = town_at.try_emplace(subject.claim.position);
    if (new_site) {
      const auto [town, new_town] = town_of_place.try_emplace(index.nearest(point), centres.size());
      if (new_town) {
        centres.push_back(point_at(places(Spacing::k60Km)[town->first].position));
        relays.emplace_back();
      }
      site->second = town->second;
    }
    relays[site->second].push_back(static_cast<std::uint32_t>(town_of.size()));
    town_of.push_back(site->second);
    claimed.push_back(point);
  }
}

}  // namespace driftway
