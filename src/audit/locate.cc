#include "audit/locate.h"

#include <algorithm>
#include <set>

#include "geo/places.h"

namespace driftway {
namespace {

constexpr Kilometres kWidestListed{1500};
constexpr std::int32_t kPlaceSpacingKm = 60;

}  // namespace

std::vector<Location> locate(const LatencyModel& /*model*/, std::span<const Subject> subjects, const Schedule& schedule,
                             const Measurements& heard, const std::vector<bool>& believed) {
  static const PlaceIndex index(Spacing::k60Km);
  std::vector<Location> locations(subjects.size());
  for (std::size_t relay = 0; relay < subjects.size(); ++relay) {
    std::optional<std::uint32_t> fastest;
    for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
      if (!believed[schedule.partners[entry].value] || !heard[entry].answered()) continue;
      if (!fastest || heard[entry].units < heard[*fastest].units) fastest = entry;
    }
    if (!fastest) continue;
    const Position position = subjects[schedule.partners[*fastest].value].claim.position;
    const Kilometres radius = std::min(fibre_reach(heard[*fastest].time()), kFarthest);
    locations[relay].estimate = {position, static_cast<std::uint16_t>(radius.value)};
    if (radius > kWidestListed) continue;
    std::set<Country> countries;
    for (const std::uint32_t place : index.within(point_at(position), radius + kPlaceSpacingKm)) {
      countries.insert(places(Spacing::k60Km)[place].country);
    }
    locations[relay].countries.assign(countries.begin(), countries.end());
  }
  return locations;
}

}  // namespace driftway
