#include "audit/pressure.h"

#include <algorithm>

#include "audit/story.h"

namespace driftway::scoring {
namespace {

constexpr std::int64_t kMostForce = kContestingForce * kMostPressure / kContestingPressure;

// The markets are often wrong about one place, and seldom about many. So they are trusted only if the towns that are
// otherwise in doubt are expected to hold this share of all witnesses.
constexpr std::int64_t kManyMarketsPercent = 2;

std::vector<Kilometres> distances_from(std::span<const Point> centres, std::size_t home) {
  std::vector<Kilometres> away(centres.size());
  std::ranges::transform(centres, away.begin(), [&](const Point& centre) { return distance(centres[home], centre); });
  return away;
}

// `pushes` is by the objector's town.
std::vector<std::int64_t> sum_of(std::span<const std::vector<Push>> pushes, std::span<const Point> centres) {
  std::vector<std::int64_t> forces(centres.size());
  for (std::size_t home = 0; home < centres.size(); ++home) {
    if (pushes[home].empty()) continue;
    const std::vector<Kilometres> away = distances_from(centres, home);
    for (const Push& push : pushes[home]) {
      for (std::size_t town = 0; town < centres.size(); ++town) {
        if (away[town] <= push.reach) forces[town] += push.force;
      }
    }
  }
  return forces;
}

// Against a flood, a few objections of a hundred are enough, and a few of a hundred always reach too far. So where
// they are more than enough, they are scaled down, and a neighbour falls only if a fair share of them accuse it.
std::vector<std::uint32_t> pressure_by_town(const Court& court, std::span<const Point> centres) {
  std::vector<std::vector<Push>> pushes(centres.size());
  for (std::size_t home = 0; home < centres.size(); ++home) {
    if (court.towns[home].objections.empty()) continue;
    const std::vector<Kilometres> away = distances_from(centres, home);
    for (const Objection& objection : court.towns[home].objections) {
      if (const Push push = push_of(court, away, objection); push.force > 0) pushes[home].push_back(push);
    }
  }
  const std::vector<std::int64_t> unscaled = sum_of(pushes, centres);
  for (std::size_t home = 0; home < centres.size(); ++home) {
    for (Push& push : pushes[home]) push.force = push.force * kMostForce / std::max(unscaled[home], kMostForce);
  }
  std::vector<std::uint32_t> pressure;
  for (const std::int64_t force : sum_of(pushes, centres)) {
    pressure.push_back(std::min(force, kMostForce) * kContestingPressure / kContestingForce);
  }
  return pressure;
}

bool doubts_many_markets(const Court& court, std::span<const std::uint32_t> pressure) {
  std::int64_t expected = 0;
  for (std::size_t town = 0; town < pressure.size(); ++town) {
    if (pressure[town] >= kContestingPressure) expected += court.towns[town].expected;
  }
  return 100 * expected >= kManyMarketsPercent * court.witnesses;
}

}  // namespace

Pressure weigh_objections(const Evidence& evidence, const Voices& entitled, const Ruling& ruling,
                          const Consensus& consensus) {
  const std::vector<Census> towns = take_census(evidence, entitled, ruling, consensus.voices);
  Court court{towns, std::max<std::int64_t>(evidence.witnesses, 1), evidence.parameters.colluding_percent};
  Pressure pressure{pressure_by_town(court, evidence.towns.centres), static_cast<std::uint32_t>(evidence.witnesses)};
  court.trusts_markets = doubts_many_markets(court, pressure.by_town);
  if (court.trusts_markets) pressure.by_town = pressure_by_town(court, evidence.towns.centres);
  for (std::size_t town = 0; town < towns.size(); ++town) {
    if (pressure.by_town[town] < kContestingPressure) pressure.outcasts += towns[town].outcasts;
  }
  return pressure;
}

}  // namespace driftway::scoring
