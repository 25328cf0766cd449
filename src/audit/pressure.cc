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
constexpr std::int64_t kFloodFactor = 10;  // A flood needs this many times fewer.
constexpr std::int64_t kAtMost = 6000;
constexpr std::int64_t kAtMostInSmallPlace = 4000;  // Where refusing costs little, and chance makes liars a majority.
constexpr std::int64_t kSmallPlace = 45;            // Relays.
constexpr Microseconds kCommonLag = Milliseconds{25};
constexpr std::int64_t kFewestObjectors = 2;

// Shares of all witnesses:
constexpr std::int64_t kOrdinaryCrowd = 600;  // From here to a flood, a crowd gets ever less benefit of the doubt.
constexpr std::int64_t kFlood = 1200;
constexpr std::int64_t kWholeBudgetFlood = 1450;
constexpr std::int64_t kBudgetSlack = 300;  // A story's reach takes in some bystanders.
constexpr std::int64_t kOrdinaryOutcasts = 40;
constexpr std::int64_t kManyOutcasts = 200;

constexpr std::int64_t kOutcastsFactor = 4;  // A place can have this many times its share of scattered liars.
constexpr std::int64_t kDeviations = 2;      // And by chance, this many standard deviations more.
constexpr std::int64_t kBelievedPerScattered = 5;
constexpr int kLoneSiteDiscount = 3;
constexpr Kilometres kCrowdRadius{1000};
constexpr std::int32_t kElsewhereKm = 500;  // Beyond a story's reach.

struct Census {
  std::int64_t believed = 0;
  std::int64_t unproven = 0;  // Of the believed.
  std::int64_t outcasts = 0;
  std::int64_t scattered = 0;  // Of the outcasts.
  std::vector<Objection> objections;
};

// What an objection asks us to believe, in relays.
struct Story {
  std::int64_t accused = 0;
  std::int64_t unproven = 0;  // Of the accused.
  std::int64_t crowd = 0;     // Of the unproven, those near the objector.
  std::int64_t scattered_elsewhere = 0;
};

// From 0 at `low` to kWhole at `high`.
std::int64_t ramp(std::int64_t value, std::int64_t low, std::int64_t high) {
  return (std::clamp(value, low, high) - low) * kWhole / (high - low);
}

// The believed, less those that are outvoted once their own reports are read too. Otherwise liars could disarm their
// honest neighbours by vouching for them.
Voices majority_of(const Evidence& evidence, const Voices& believed) {
  Poll poll(evidence, believed);
  Voices majority = believed;
  for (std::uint32_t relay = 0; relay < evidence.relays(); ++relay) {
    if (believed[relay] > 0 && poll.tally(relay, Poll::Reports::kBoth).score_percent <= kMuteScorePercent)
      majority[relay] = 0;
  }
  return majority;
}

// One badly routed provider makes outcasts of all the relays at one point, and is no sign of liars. So outcasts count
// as scattered, and object at full weight, only as far as relays of the majority claim their very point.
std::vector<Census> take_census(const Evidence& evidence, const Voices& entitled, const Voices& majority) {
  std::vector<Census> towns(evidence.towns.centres.size());
  std::vector<std::int64_t> believed_at(evidence.relays());
  for (std::uint32_t relay = 0; relay < evidence.relays(); ++relay) {
    if (majority[relay] == 0) continue;
    Census& town = towns[evidence.towns.town_of[relay]];
    ++town.believed;
    if (evidence.unproven(relay)) ++town.unproven;
    ++believed_at[evidence.towns.site_of[relay]];
  }
  std::vector<std::int64_t> outcasts_at(evidence.relays());
  for (std::uint32_t relay = 0; relay < evidence.relays(); ++relay) {
    if (majority[relay] > 0) continue;
    auto objection = entitled[relay] > 0 ? objection_of(evidence, majority, relay) : std::nullopt;
    if (!objection && !(evidence.estranged[relay] && may_be_lying(evidence, majority, relay))) continue;
    Census& town = towns[evidence.towns.town_of[relay]];
    const std::uint32_t site = evidence.towns.site_of[relay];
    const std::int64_t before = outcasts_at[site]++;
    ++town.outcasts;
    if (before <= believed_at[site] / kBelievedPerScattered) ++town.scattered;
    if (!objection) continue;
    if (before > believed_at[site] + 1) objection->weight_percent /= kLoneSiteDiscount;
    town.objections.push_back(*objection);
  }
  return towns;
}

Story story_of(const Objection& objection, std::span<const Census> towns, std::span<const Kilometres> away) {
  Story story;
  for (std::size_t town = 0; town < towns.size(); ++town) {
    if (away[town] > objection.reach + kElsewhereKm) story.scattered_elsewhere += towns[town].scattered;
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
  const std::int64_t scattered = std::max<std::int64_t>(share(story.scattered_elsewhere) - kOrdinaryOutcasts, 0);
  if (share(story.accused) + scattered > colluding_percent * kWhole / 100 + kBudgetSlack) return std::nullopt;

  // A proven relay has had a machine at its claim. An unproven one may never have, and the less so if the lag is too
  // long for a bad route, or if it is one of a crowd that is about as large as the operator can afford.
  const std::int64_t by_lag =
      std::max(kAgainstUnproven * square(kCommonLag.count()) / square(std::max(lag, kCommonLag).count()),
               kAgainstUnprovenAtLongLag);
  const std::int64_t against_unproven =
      by_lag - (by_lag - by_lag / kFloodFactor) * ramp(share(story.crowd), kOrdinaryCrowd, kFlood) / kWhole;

  // Liars who are scattered elsewhere are scattered here too, and must not take a large region with them.
  // That is no excuse for a crowd that takes the whole budget, or a few decoys would buy the largest flood.
  const std::int64_t expected =
      kOutcastsFactor * scattered + share(story.accused) * ramp(scattered, kOrdinaryOutcasts, kManyOutcasts) / kWhole;
  const std::int64_t explained = expected * (kWhole - ramp(share(story.crowd), kFlood, kWholeBudgetFlood)) / kWhole;

  const std::int64_t needed = story.unproven * against_unproven + (story.accused - story.unproven) * kAgainstProven +
                              story.accused * explained +
                              kDeviations * static_cast<std::int64_t>(square_root(story.accused * explained * kWhole));
  const std::int64_t at_most = story.accused <= kSmallPlace ? kAtMostInSmallPlace : kAtMost;
  const std::int64_t fewest = share(story.crowd) < kFlood ? kFewestObjectors : 1;
  return std::max(std::min(needed, story.accused * at_most), fewest * kWhole);
}

}  // namespace

Pressure weigh_objections(const Evidence& evidence, const Voices& entitled, const Consensus& consensus) {
  constexpr std::int64_t kFine = 1 << 16;
  const std::vector<Point>& centres = evidence.towns.centres;
  const std::vector<Census> towns = take_census(evidence, entitled, majority_of(evidence, consensus.voices));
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
      const std::int64_t push = kFine * kContestingPressure * (kWhole / 100) * objection.weight_percent / *needed;
      for (std::size_t town = 0; town < towns.size(); ++town) fine[town] += away[town] <= objection.reach ? push : 0;
    }
  }
  for (const std::int64_t sum : fine) pressure.by_town.push_back(static_cast<std::uint32_t>(sum / kFine));
  return pressure;
}

}  // namespace driftway::scoring
