#include "frozen/locate/locate_land.h"

#include <algorithm>
#include <tuple>

#include "geo/borders.h"
#include "geo/islands.h"

namespace driftway {
namespace {

constexpr std::int32_t kBorderWidthKm = 15;  // A border point can be so far outside its country.

// From south to north.
const std::vector<Claim>& townless_points() {
  static const std::vector<Claim> points = [] {
    std::vector<Claim> found = border_points();
    std::ranges::copy(unmapped_islands(), std::back_inserter(found));
    const PlaceIndex towns(Spacing::k30Km);
    std::erase_if(found, [&](const Claim& point) {
      const auto is_own = [&](std::uint32_t town) { return places(Spacing::k30Km)[town].country == point.country; };
      return std::ranges::any_of(towns.within(point_at(point.position), {30 + kBorderWidthKm}), is_own);
    });
    std::ranges::sort(found, {}, [](const Claim& point) { return std::tuple(point.position, point.country); });
    return found;
  }();
  return points;
}

}  // namespace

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
  add_outskirts();
}

void Land::add_outskirts() {
  for (const Claim& point : townless_points()) {
    const Point centre = point_at(point.position);
    const auto is_own = [&](const Patch& patch) { return std::ranges::count(patch.countries, point.country) > 0; };
    const auto is_own_outskirt = [&](const Patch* patch) { return is_own(*patch); };
    if (std::ranges::none_of(touching(centre, {}), is_own) &&
        std::ranges::none_of(outskirts_touching(centre, {}), is_own_outskirt)) {
      outskirts_.push_back({centre, {point.country}});
    }
  }
}

std::vector<const Land::Patch*> Land::outskirts_touching(const Point& centre, Kilometres radius) const {
  const std::int64_t most = chord_squared(std::min(radius + patch_radius_.value, kFarthest));
  const auto north_of_centre = [&](const Patch& patch) { return std::int64_t{patch.centre.z} - centre.z; };
  const auto band = static_cast<std::int64_t>(square_root(most));
  std::vector<const Patch*> found;
  for (auto patch = std::ranges::lower_bound(outskirts_, -band, {}, north_of_centre);
       patch != outskirts_.end() && north_of_centre(*patch) <= band; ++patch) {
    if (chord_squared(centre, patch->centre) <= most) found.push_back(&*patch);
  }
  return found;
}

}  // namespace driftway
