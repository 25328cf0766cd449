#include "frozen/locate/locate_region.h"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/widest.h"
#include "frozen/locate/locate_land.h"
#include "geo/country_set.h"
#include "geo/zone_map.h"

namespace driftway {
namespace {

constexpr std::size_t kMostSightings = 0xffff;
constexpr std::size_t kMostDiscs = 32;
constexpr std::int32_t kRoundingKm = 16;  // What rounding two positions to the grid can add to their distance.
constexpr std::int32_t kLeastAgreeingPercent = 150;  // Of one witness.
constexpr std::int32_t kAgreeingSharePercent = 30;   // Twice the share that may collude.

// Whether `fast` witnesses rule a place out, when `able` could have.
bool agreed(std::int32_t fast, std::int32_t able) {
  return 100 * fast >= kLeastAgreeingPercent + kAgreeingSharePercent * able;
}

struct Disc {
  std::uint16_t usual_edge_km = 0;  // These two are from the estimate to the disc's far side.
  std::uint16_t edge_km = 0;
  std::uint16_t away_km = 0;
  std::uint16_t sighting = 0;

  // In the order of the fields, as one number, which sorts without branches.
  std::uint64_t rank() const {
    return std::uint64_t{usual_edge_km} << 48 | std::uint64_t{edge_km} << 32 | std::uint64_t{away_km} << 16 | sighting;
  }
};

using Discs = boost::container::small_vector<Disc, kMostDiscs>;

[[gnu::noinline]] void keep_the_tightest(Discs& discs) {
  boost::sort::pdqsort_branchless(discs.begin(), discs.end(),
                                  [](const Disc& a, const Disc& b) { return a.rank() < b.rank(); });
  discs.resize(kMostDiscs);
}

// A distance from the estimate beyond which enough discs agree.
Kilometres outer_bound(const Discs& discs) {
  std::array<std::uint16_t, kMostDiscs> edges_km;
  edges_km.fill(kFarthest.value);
  std::ranges::transform(discs, edges_km.begin(), &Disc::edge_km);
  std::array<std::uint16_t, kMostDiscs> fast{};
  std::array<std::uint16_t, kMostDiscs> able{};
  for (const Disc& disc : discs) {
#pragma GCC unroll 4
    for (std::size_t edge = 0; edge < kMostDiscs; ++edge) {
      fast[edge] += disc.edge_km <= edges_km[edge] ? 1 : 0;
      able[edge] += disc.usual_edge_km <= edges_km[edge] ? 1 : 0;
    }
  }
  std::int32_t bound_km = kFarthest.value;
  for (std::size_t edge = 0; edge < kMostDiscs; ++edge) {
    const std::int32_t edge_km = edges_km[edge];
    bound_km = std::min(bound_km, agreed(fast[edge], able[edge]) ? edge_km : kFarthest.value);
  }
  return {bound_km};
}

// The discs in 16-bit kilometres, in a layout that compilers turn into vector instructions. They measure through the
// Earth, which can only make a disc wider.
class Jury {
 public:
  Jury(const Discs& discs, std::span<const Sighting> sightings, Kilometres widening) {
    reach_squared_.fill(kEverywhere);
    usual_squared_.fill(kEverywhere);
    for (std::size_t seat = 0; seat < discs.size(); ++seat) {
      const Disc& disc = discs[seat];
      const Point& point = sightings[disc.sighting].point;
      x_[seat] = km(point.x);
      y_[seat] = km(point.y);
      z_[seat] = km(point.z);
      reach_squared_[seat] = static_cast<std::int32_t>(square(disc.edge_km - disc.away_km + widening.value));
      usual_squared_[seat] = static_cast<std::int32_t>(square(disc.usual_edge_km - disc.away_km + widening.value));
    }
  }

  bool rules_out(const Point& point) const {
    const std::int16_t x = km(point.x);
    const std::int16_t y = km(point.y);
    const std::int16_t z = km(point.z);
    const auto squared = [](int difference) {
      return static_cast<std::int16_t>(difference) * static_cast<std::int16_t>(difference);
    };
    std::int32_t fast = 0;
    std::int32_t able = 0;
    for (std::size_t seat = 0; seat < kMostDiscs; ++seat) {
      const std::int32_t away_squared = squared(x - x_[seat]) + squared(y - y_[seat]) + squared(z - z_[seat]);
      fast += away_squared > reach_squared_[seat] ? 1 : 0;
      able += away_squared > usual_squared_[seat] ? 1 : 0;
    }
    return agreed(fast, able);
  }

 private:
  static constexpr std::int32_t kEverywhere = 1 << 30;
  static std::int16_t km(std::int64_t coordinate) {
    return static_cast<std::int16_t>(coordinate * 6371 / Point::kRadius);
  }

  std::array<std::int16_t, kMostDiscs> x_{};
  std::array<std::int16_t, kMostDiscs> y_{};
  std::array<std::int16_t, kMostDiscs> z_{};
  std::array<std::int32_t, kMostDiscs> reach_squared_{};
  std::array<std::int32_t, kMostDiscs> usual_squared_{};
};

}  // namespace

RegionFinder::RegionFinder(const LatencyModel& model, Search search) : search_(search) {
  std::vector<RoundTrip> typical_by_km;
  for (Kilometres km; km <= kFarthest; ++km.value) {
    const LatencyModel::Knot knot = model.at(km);
    // Well-connected hosts beat the fastest curve on many routes at once, so the limit lies halfway to that of physics.
    const auto units = static_cast<std::size_t>((knot.fastest + fibre_time(km)) / 2 / RoundTrip::kUnit);
    reach_km_by_units_.resize(units + 1, static_cast<std::int16_t>(km.value + kRoundingKm));
    typical_by_km.push_back(RoundTrip::of(knot.typical));
  }
  reach_km_by_units_.resize(RoundTrip::kNoAnswer + 1, kFarthest.value);
  for (const RoundTrip typical : typical_by_km) usual_reach_km_by_km_.push_back(reach_km_by_units_[typical.units]);
}

DRIFTWAY_WIDEST Location RegionFinder::around(Position estimate, std::span<const Sighting> sightings) const {
  const Point centre = point_at(estimate);
  Discs discs;
  discs.reserve(sightings.size());
  for (std::uint16_t sighting = 0; sighting < std::min(sightings.size(), kMostSightings); ++sighting) {
    const auto away_km = static_cast<std::uint16_t>(distance(centre, sightings[sighting].point).value);
    const std::int16_t reach_km = reach_km_by_units_[sightings[sighting].time.units];
    if (reach_km < away_km) continue;  // The other witnesses have outvoted this one.
    discs.push_back({static_cast<std::uint16_t>(away_km + std::min(reach_km, usual_reach_km_by_km_[away_km])),
                     static_cast<std::uint16_t>(away_km + reach_km), away_km, sighting});
  }
  if (discs.size() > kMostDiscs) keep_the_tightest(discs);

  const Kilometres bound = outer_bound(discs);
  const Land& land = Land::for_search(bound);
  const Jury jury(discs, sightings, land.patch_radius());
  CountrySet countries;
  std::pair farthest{std::int64_t{0}, &centre};
  bool everywhere = bound == kFarthest;
  for (const Land::Patch& patch : land.touching(centre, bound)) {
    const std::int64_t away = chord_squared(centre, patch.centre);
    const auto is_known = [&](Country country) { return countries.has(country); };
    // Three patches in four could change nothing, and are not put to the jury.
    if (!everywhere && away <= farthest.first && std::ranges::all_of(patch.countries, is_known)) continue;
    if (jury.rules_out(patch.centre)) {
      everywhere = false;
      continue;
    }
    for (const Country country : patch.countries) countries.add(country);
    if (away > farthest.first) farthest = {away, &patch.centre};
  }
  if (search_ == Search::kTownsAndOutskirts && !everywhere) {
    for (const Land::Patch* patch : land.outskirts_touching(centre, bound)) {
      if (countries.has(patch->countries.front()) || jury.rules_out(patch->centre)) continue;
      countries.add(patch->countries.front());
      if (const std::int64_t away = chord_squared(centre, patch->centre); away > farthest.first)
        farthest = {away, &patch->centre};
    }
  }
  if (everywhere) return {Estimate{estimate, kFarthest.value}, all_countries()};
  const Kilometres radius = std::min(bound, distance(centre, *farthest.second) + land.patch_radius().value);
  return {Estimate{estimate, static_cast<std::uint16_t>(radius.value)}, countries.sorted()};
}

bool leaves_possible(std::span<const Country> countries, Country claimed) {
  return countries.empty() ||
         std::ranges::any_of(countries, [claimed](Country place) { return counts_under(place, claimed); });
}

}  // namespace driftway
