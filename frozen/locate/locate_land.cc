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
  const std::vector<Claim>& claims = townless_points();
  std::vector<Point> points(claims.size());
  std::ranges::transform(claims, points.begin(), point_at, &Claim::position);
  const PlaceIndex townless(points);
  std::vector<bool> is_added(points.size());
  std::vector<Point> centres;
  for (std::size_t point = 0; point < points.size(); ++point) {
    const Country country = claims[point].country;
    const auto is_own = [&](const Patch& patch) { return std::ranges::count(patch.countries, country) > 0; };
    const auto is_own_outskirt = [&](std::uint32_t other) {
      return is_added[other] && claims[other].country == country;
    };
    if (std::ranges::none_of(touching(points[point], {}), is_own) &&
        std::ranges::none_of(townless.within(points[point], patch_radius_), is_own_outskirt)) {
      is_added[point] = true;
      centres.push_back(points[point]);
      outskirts_.push_back({points[point], {country}});
    }
  }
  outskirts_index_ = PlaceIndex(centres);
}

std::vector<const Land::Patch*> Land::outskirts_touching(const Point& centre, Kilometres radius) const {
  std::vector<std::uint32_t> near = outskirts_index_.within(centre, radius + patch_radius_.value);
  std::ranges::sort(near);
  std::vector<const Patch*> found(near.size());
  std::ranges::transform(near, found.begin(), [this](std::uint32_t outskirt) { return &outskirts_[outskirt]; });
  return found;
}

}  // namespace driftway
