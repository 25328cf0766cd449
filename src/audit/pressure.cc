#include "audit/pressure.h"

#include <algorithm>

#include "audit/objection.h"

namespace driftway::scoring {
namespace {

constexpr std::int64_t kWhole = 10000;  // Shares are in hundredths of a percent.

// Objectors needed, as a share of the accused:
constexpr std::int64_t kAgainstProven = 3000;
constexpr std::int64_t kAgainstUnproven = 1200;  // At a lag that bad routes often have.
constexpr std::int64_t kAgainstUnprovenAtLongLag = 300;
constexpr std::int64_t kAgainstFlood = 30;
constexpr Microseconds kCommonLag = Milliseconds{25};
constexpr std::int64_t kFewestObjectors = 2;

// Shares of all witnesses:
constexpr std::int64_t kOrdinaryCrowd = 600;  // From here to a flood, a crowd gets ever less benefit of the doubt.
constexpr std::int64_t kFlood = 1200;
constexpr std::int64_t kBudgetSlack = 200;  // A story's reach takes in some bystanders.
constexpr std::int64_t kOrdinaryOutcasts = 60;
constexpr std::int64_t kManyOutcasts = 200;

constexpr std::int64_t kOutcastsFactor = 4;  // A place can have this many times its share of scattered liars.
constexpr Kilometres kCrowdRadius{1000};
constexpr std::int32_t kElsewhereKm = 500;  // Beyond a story's reach.

struct Census {
  std::int64_t believed = 0;
  std::int64_t unproven = 0;  // Of the believed.
  std::int64_t outcasts = 0;
  std::vector<Objection> objections;
};

// What an objection asks us to believe, in relays.
struct Story {
  std::int64_t accused = 0;
  std::int64_t unproven = 0;  // Of the accused.
  std::int64_t crowd = 0;     // Of the unproven, those near the objector.
  std::int64_t outcasts_elsewhere = 0;
};

// From 0 at `low` to kWhole at `high`.
std::int64_t ramp(std::int64_t value, std::int64_t low, std::int64_t high) {
  return (std::clamp(value, low, high) - low) * kWhole / (high - low);
}

std::vector<Census> take_census(const Evidence& evidence, const Voices& entitled, const Consensus& consensus) {
  std::vector<Census> towns(evidence.towns.centres.size());
  for (std::uint32_t relay = 0; relay < evidence.relays(); ++relay) {
    Census& town = towns[evidence.towns.town_of[relay]];
    if (consensus.voices[relay] > 0) {
      ++town.believed;
      if (evidence.unproven(relay)) ++town.unproven;
    } else if (evidence.estranged[relay]) {
      if (std::ranges::any_of(evidence.heard_of(relay), &RoundTrip::answered)) ++town.outcasts;
    } else if (entitled[relay] > 0) {
      if (const std::optional<Objection> objection = objection_of(evidence, consensus.voices, relay)) {
        town.objections.push_back(*objection);
        ++town.outcasts;
      }
    }
  }
  return towns;
}

Story story_of(const Objection& objection, std::span<const Census> towns, std::span<const Kilometres> away) {
  Story story;
  for (std::size_t town = 0; town < towns.size(); ++town) {
    if (away[town] > objection.reach + kElsewhereKm) story.outcasts_elsewhere += towns[town].outcasts;
    if (away[town] > objection.reach) continue;
    story.accused += towns[town].believed;
    story.unproven += towns[town].unproven;
    if (away[town] <= kCrowdRadius) story.crowd += towns[town].unproven;
  }
  return story;
}

// How many must tell the story before it is heard, times kWhole. Empty if it needs more colluders than there are.
std::optional<std::int64_t> objectors_needed(const Story& story, Microseconds lag, std::int64_t witnesses,
                                             std::int64_t colluding_percent) {
  const auto share = [&](std::int64_t relays) { return relays * kWhole / witnesses; };
  const std::int64_t scattered = std::max<std::int64_t>(share(story.outcasts_elsewhere) - kOrdinaryOutcasts, 0);
  if (share(story.accused) + scattered > colluding_percent * kWhole / 100 + kBudgetSlack) return std::nullopt;

  // A proven relay has had a machine at its claim. An unproven one may never have, and the less so if the lag is too
  // long for a bad route, or if it is one of a crowd that is about as large as the operator can afford.
  const std::int64_t by_lag =
      std::max(kAgainstUnproven * square(kCommonLag.count()) / square(std::max(lag, kCommonLag).count()),
               kAgainstUnprovenAtLongLag);
  const std::int64_t against_unproven =
      kAgainstFlood + by_lag * (kWhole - ramp(share(story.crowd), kOrdinaryCrowd, kFlood)) / kWhole;

  // Liars who are scattered elsewhere are scattered here too, and must not take a large region with them.
  const std::int64_t explained =
      kOutcastsFactor * scattered + share(story.accused) * ramp(scattered, kOrdinaryOutcasts, kManyOutcasts) / kWhole;

  const std::int64_t needed =
      story.unproven * against_unproven + (story.accused - story.unproven) * kAgainstProven + story.accused * explained;
  return std::max(std::min(needed, story.accused * kWhole), kFewestObjectors * kWhole);
}

}  // namespace

Pressure weigh_objections(const Evidence& evidence, const Voices& entitled, const Consensus& consensus) {
  constexpr std::int64_t kFine = 1 << 16;
  const std::vector<Point>& centres = evidence.towns.centres;
  const std::vector<Census> towns = take_census(evidence, entitled, consensus);
  Pressure pressure;
  for (const Subject& subject : evidence.subjects) pressure.witnesses += subject.standing.witness ? 1 : 0;

  std::vector<std::int64_t> fine(towns.size());
  std::vector<Kilometres> away(towns.size());
  for (std::size_t home = 0; home < towns.size(); ++home) {
    pressure.outcasts += towns[home].outcasts;
    if (towns[home].objections.empty()) continue;
    std::ranges::transform(centres, away.begin(), [&](const Point& centre) { return distance(centres[home], centre); });
    for (const Objection& objection : towns[home].objections) {
      const std::optional<std::int64_t> needed = objectors_needed(
          story_of(objection, towns, away), objection.lag, pressure.witnesses, evidence.parameters.colluding_percent);
      if (!needed) continue;
      const std::int64_t push = kFine * kContestingPressure * kWhole / *needed;
      for (std::size_t town = 0; town < towns.size(); ++town) fine[town] += away[town] <= objection.reach ? push : 0;
    }
  }
  for (const std::int64_t sum : fine) pressure.by_town.push_back(static_cast<std::uint32_t>(sum / kFine));
  return pressure;
}

}  // namespace driftway::scoring
