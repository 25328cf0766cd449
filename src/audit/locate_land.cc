#include "audit/locate_land.h"

#include <algorithm>

namespace driftway {

const Land& Land::for_search(Kilometres radius) {
  // Patches wider than 60 km are made of the 60 km ones, and so reach that much beyond their spacing.
  static const Land towns(Spacing::k30Km, {30});
  static const Land districts(Spacing::k60Km, {60});
  static const Land regions(Spacing::k240Km, {240 + 60});
  static const Land continents(Spacing::k960Km, {960 + 60});
  if (radius.value <= 300) return towns;
  if (radius.value <= 1200) return districts;
  return radius.value <= 6000 ? regions : continents;
}

Land::Land(Spacing spacing, Kilometres patch_radius) : index_(spacing), patch_radius_(patch_radius) {
  for (const Place& place : places(spacing)) patches_.push_back({point_at(place.position), {place.country}});
  const auto parts = places(Spacing::k60Km);
  for (std::size_t part = patches_.size(); part < parts.size(); ++part) {
    auto& countries = patches_[index_.nearest(point_at(parts[part].position))].countries;
    if (std::ranges::find(countries, parts[part].country) == countries.end()) countries.push_back(parts[part].country);
  }
}

}  // namespace driftway
