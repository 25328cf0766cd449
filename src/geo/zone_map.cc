#include "geo/zone_map.h"

#include <algorithm>
#include <cstdlib>
#include <limits>

#include "geo/islands.h"
#include "geo/map_tables.h"

namespace driftway {

using map_tables::kNames;
using map_tables::kRuns;
using map_tables::kTerritories;

std::vector<Country> all_countries() {
  std::vector<Country> countries;
  for (const auto& entry : kNames) countries.push_back(entry.country);
  return countries;
}

bool is_country(Country country) { return !country_name(country).empty(); }

std::string_view country_name(Country country) {
  const auto found = std::ranges::lower_bound(kNames, country, {}, &map_tables::Name::country);
  return found != kNames.end() && found->country == country ? found->name : "";
}

Country state_of(Country country) {
  const auto found = std::ranges::lower_bound(kTerritories, country, {}, &map_tables::Territory::country);
  return found != kTerritories.end() && found->country == country ? found->state : country;
}

bool in_pinned_map(const Claim& claim) {
  if (!claim.position.on_earth()) return false;
  auto [latitude, longitude] = claim.position;
  if (longitude == 1800) longitude = -1800;
  const auto after = std::ranges::upper_bound(
      kRuns, map_tables::Run{claim.country, latitude, longitude, std::numeric_limits<std::int16_t>::max()});
  if (after == kRuns.begin()) return false;
  const map_tables::Run& run = *(after - 1);
  return run.country == claim.country && run.latitude_tenths == latitude && longitude <= run.east_tenths;
}

bool in_country(const Claim& claim) {
  return in_pinned_map(claim) || std::ranges::any_of(unmapped_islands(), [&](const Claim& island) {
           return std::abs(island.position.latitude_tenths - claim.position.latitude_tenths) <= 1 &&
                  std::abs(island.position.longitude_tenths - claim.position.longitude_tenths) <= 1 &&
                  counts_under(island.country, claim.country);
         });
}

const Digest& map_digest() {
  static const Digest digest = hash_of("map", kRuns, kTerritories, map_tables::kPlaces, map_tables::kLevels);
  return digest;
}

}  // namespace driftway
