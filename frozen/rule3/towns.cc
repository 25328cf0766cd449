#include "frozen/rule3/towns.h"

#include <algorithm>
#include <map>

#include "frozen/rule3/constants.h"

namespace driftway::rule3 {

Towns::Towns(std::span<const Subject> subjects) : town_of(subjects.size()), claimed(subjects.size()) {
  struct Site {
    std::int64_t witnesses = 0;
    std::vector<std::uint32_t> relays;
  };
  std::map<Position, Site> sites;
  for (std::uint32_t relay = 0; relay < subjects.size(); ++relay) {
    Site& site = sites[subjects[relay].claim.position];
    site.witnesses += subjects[relay].standing.witness ? 1 : 0;
    site.relays.push_back(relay);
  }
  std::vector<const Site*> busiest;
  busiest.reserve(sites.size());
  for (const auto& [position, site] : sites) busiest.push_back(&site);
  std::ranges::stable_sort(busiest, std::greater{}, &Site::witnesses);

  const std::int64_t reach = chord_squared(Kilometres{kTownKm});
  for (const Site* site : busiest) {
    const Point point = point_at(subjects[site->relays.front()].claim.position);
    const auto is_near = [&](const Point& centre) { return chord_squared(centre, point) < reach; };
    const auto town = static_cast<std::uint32_t>(std::ranges::find_if(centres, is_near) - centres.begin());
    if (town == size()) centres.push_back(point);
    for (const std::uint32_t relay : site->relays) {
      town_of[relay] = town;
      claimed[relay] = point;
    }
  }
  relays.resize(size());
  for (std::uint32_t relay = 0; relay < subjects.size(); ++relay) relays[town_of[relay]].push_back(relay);
  for (const std::vector<std::uint32_t>& town : relays) {
    std::map<Country, std::int64_t> witnesses;
    for (const std::uint32_t relay : town)
      witnesses[subjects[relay].claim.country] += subjects[relay].standing.witness ? 1 : 0;
    countries.push_back(std::ranges::max_element(witnesses, {}, &decltype(witnesses)::value_type::second)->first);
  }
}

}  // namespace driftway::rule3
