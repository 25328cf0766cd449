#include "audit/pressure.h"

#include <algorithm>

#include "audit/census.h"

namespace driftway::scoring {
namespace {

constexpr std::int64_t kWhole = 10000;  // Shares are in hundredths of a percent.

// Objectors needed, as a share of the accused.
constexpr std::int64_t kAgainstProven = 3000;
constexpr std::int64_t kAgainstUnproven = 1200;          // Up to kCommonLag. It then falls with the square of the lag,
constexpr std::int64_t kAgainstUnprovenAtLongLag = 300;  // down to this.
constexpr std::int64_t kFloodFactor = 20;                // A flood needs up to this many times fewer.
constexpr std::int64_t kAtMost = 6000;
constexpr std::int64_t kAtMostInSmallPlace = 4000;  // Where refusing costs little, and chance makes liars a majority.
constexpr Microseconds kCommonLag = Milliseconds{25};

// Numbers of relays.
constexpr std::int64_t kSmallPlace = 45;
constexpr std::int64_t kFewestObjectors = 2;

// Sizes of a crowd that no market accounts for, as shares of all witnesses.
constexpr Kilometres kCrowdRadius{1000};
constexpr std::int64_t kOrdinaryCrowd =
    300;                                     // Beyond this, the benefit of the doubt falls with the square of its size.
constexpr std::int64_t kSuspectCrowd = 800;  // Even poor hosts are heard against it.
constexpr std::int64_t kFlood = 1200;
constexpr std::int64_t kWholeBudgetFlood = 1450;
constexpr std::int64_t kBudgetSlack = 300;  // A story's reach takes in some bystanders.

// Beyond this share of all witnesses within this distance, a crowd may be a flood even in a market.
constexpr std::int64_t kPackedCrowd = 1000;
constexpr Kilometres kPackedRadius{400};
constexpr std::int64_t kMostCreditLostPercent = 70;  // The honest core is packed too, and must not fall to a handful.

// The markets are often wrong about one place, and seldom about many. So they count half, unless the towns then in
// doubt are expected to hold this share of all witnesses.
constexpr std::int64_t kManyMarkets = 200;

// Outcasts elsewhere, as shares of all witnesses.
constexpr std::int32_t kElsewhereKm = 500;         // Beyond a story's reach.
constexpr std::int64_t kMostHonestOutcasts = 150;  // What bad routes alone can make,
constexpr std::int64_t kMostHonestScattered = 40;  // and how many of those look scattered.
constexpr std::int64_t kManyLiars = 200;
constexpr std::int64_t kUnevenness = 4;  // A place can have this many times its share of scattered liars,
constexpr std::int64_t kDeviations = 2;  // and by chance this many standard deviations more.

// To refuse this share of all witnesses is never cheap, however few relays that is: in a small roster, a small place
// is a continent. So such a story gets a wider allowance for chance, up to as many objectors as accused.
constexpr std::int64_t kCostly = 200;
constexpr std::int64_t kDeviationsIfCostly = 3;

constexpr Kilometres kReachOfPoorHost{400};
constexpr int kPoorHostDiscount = 2;

// What an objection asks us to believe, in relays.
struct Story {
  Microseconds lag{};
  std::int64_t accused = 0;
  std::int64_t unproven = 0;  // Of the accused.
  std::int64_t expected = 0;  // Of the accused, those that the markets account for.
  std::int64_t crowd = 0;     // Of the unproven, those near the objector that the markets do not account for.
  std::int64_t outcasts_elsewhere = 0;
  std::int64_t scattered_elsewhere = 0;
};

// From 0 at `low` to kWhole at `high`.
std::int64_t ramp(std::int64_t value, std::int64_t low, std::int64_t high) {
  return (std::clamp(value, low, high) - low) * kWhole / (high - low);
}

// `value` up to `knee`, and less with the square of `size` beyond it.
std::int64_t falling(std::int64_t value, std::int64_t size, std::int64_t knee) {
  return value * square(knee) / square(std::max(size, knee));
}

class Hearing {
 public:
  Hearing(const Evidence& evidence, std::span<const Census> towns, std::int64_t witnesses)
      : centres_(evidence.towns.centres),
        towns_(towns),
        witnesses_(witnesses),
        budget_(evidence.parameters.colluding_percent * kWhole / 100),
        away_(towns.size()),
        pushes_(towns.size()) {}

  std::vector<std::uint32_t> pressure_by_town() && {
    std::vector<std::uint32_t> pressure = hear_all();
    std::int64_t expected_in_doubt = 0;
    for (std::size_t town = 0; town < towns_.size(); ++town) {
      if (pressure[town] >= kContestingPressure) expected_in_doubt += towns_[town].expected;
    }
    if (share(expected_in_doubt) < kManyMarkets) return pressure;
    doubt_of_markets_ = 1;
    return hear_all();
  }

 private:
  static constexpr std::int64_t kFine = 1 << 16;
  static constexpr std::int64_t kMostForce = kFine * kMostPressure;

  struct Push {
    Kilometres reach;
    std::int64_t force = 0;  // Pressure, times kFine.
  };

  std::int64_t share(std::int64_t relays) const { return relays * kWhole / witnesses_; }

  // Against a flood, a few objections of a hundred are enough, and a few of a hundred always reach too far. So where
  // they are more than enough, they are scaled down, and a neighbour falls only if a fair share of them accuse it.
  std::vector<std::uint32_t> hear_all() {
    for (std::size_t home = 0; home < towns_.size(); ++home) hear_town(home);
    const std::vector<std::int64_t> unscaled = sum_pushes();
    for (std::size_t home = 0; home < towns_.size(); ++home) {
      for (Push& push : pushes_[home]) push.force = push.force * kMostForce / std::max(unscaled[home], kMostForce);
    }
    std::vector<std::uint32_t> pressure;
    for (const std::int64_t force : sum_pushes()) pressure.push_back(std::min(force, kMostForce) / kFine);
    return pressure;
  }

  void stand_in(std::size_t home) {
    std::ranges::transform(centres_, away_.begin(),
                           [&](const Point& centre) { return distance(centres_[home], centre); });
  }

  void hear_town(std::size_t home) {
    if (towns_[home].objections.empty()) return;
    stand_in(home);
    pushes_[home].clear();
    for (const Objection& objection : towns_[home].objections) {
      std::optional<Push> push = objection.good_host ? hear(objection, story_of(objection)) : std::nullopt;
      if (!push) push = hear_in_part(objection);
      if (push) pushes_[home].push_back(*push);
    }
  }

  std::vector<std::int64_t> sum_pushes() {
    std::vector<std::int64_t> forces(towns_.size());
    for (std::size_t home = 0; home < towns_.size(); ++home) {
      if (!pushes_[home].empty()) stand_in(home);
      for (const Push& push : pushes_[home]) {
        for (std::size_t town = 0; town < towns_.size(); ++town) {
          if (away_[town] <= push.reach) forces[town] += push.force;
        }
      }
    }
    return forces;
  }

  Story story_of(const Objection& objection) const {
    Story story{objection.lag};
    std::int64_t packed = 0;
    for (std::size_t town = 0; town < towns_.size(); ++town) {
      if (away_[town] > objection.reach + kElsewhereKm) {
        story.outcasts_elsewhere += towns_[town].outcasts;
        story.scattered_elsewhere += towns_[town].scattered;
      }
      if (away_[town] > objection.reach) continue;
      story.accused += towns_[town].believed;
      story.unproven += towns_[town].unproven;
      story.expected += towns_[town].expected;
      if (away_[town] <= kPackedRadius) packed += towns_[town].unproven;
      if (away_[town] <= kCrowdRadius)
        story.crowd += std::max<std::int64_t>(towns_[town].unproven - towns_[town].expected, 0);
    }
    // A flood next to a market would be credited with that market's share. So a packed crowd loses most of it.
    const std::int64_t lost = ramp(share(packed), kPackedCrowd, kFlood);
    story.expected = story.expected * (kWhole - lost * kMostCreditLostPercent / 100) / kWhole;
    story.crowd += std::max<std::int64_t>(packed - story.crowd, 0) * lost / kWhole;
    story.crowd = story.crowd * objection.quarrel_percent / 100;
    return story;
  }

  // The share of all witnesses that are colluders whether or not the story is true.
  std::int64_t liars_elsewhere(const Story& story) const {
    return std::max({share(story.scattered_elsewhere) - kMostHonestScattered,
                     share(story.outcasts_elsewhere) - kMostHonestOutcasts, std::int64_t{0}});
  }

  // A proven relay has had a machine at its claim. An unproven one may never have, and the less so if the lag is too
  // long for a bad route, or if it is one of a crowd that is about as large as the operator can afford.
  std::int64_t share_against_unproven(const Story& story) const {
    const std::int64_t by_lag =
        std::max(falling(kAgainstUnproven, story.lag.count(), kCommonLag.count()), kAgainstUnprovenAtLongLag);
    return std::max(falling(by_lag, share(story.crowd), kOrdinaryCrowd), by_lag / kFloodFactor);
  }

  // Either the accused or the objectors are the place's honest relays. The number that is nearer to the expected one,
  // by ratio, is the likelier, so the objectors must reach expected^2 / accused. Times kWhole.
  static std::int64_t known_floor(const Story& story) {
    return std::min(kWhole * square(story.expected) / std::max<std::int64_t>(story.accused, 1),
                    kAgainstProven * story.accused);
  }

  // Liars who are scattered elsewhere are scattered here too, and must not take a large region with them.
  // That is no excuse for a crowd that takes the whole budget, or a few decoys would buy the largest flood.
  std::int64_t share_explained(const Story& story) const {
    const std::int64_t liars = liars_elsewhere(story);
    const std::int64_t expected =
        kUnevenness * liars + share(story.accused) * ramp(liars, kMostHonestScattered, kManyLiars) / kWhole;
    return expected * (kWhole - ramp(share(story.crowd), kFlood, kWholeBudgetFlood)) / kWhole;
  }

  // How many must tell the story to put the accused in doubt, times kWhole.
  std::int64_t objectors_needed(const Story& story) const {
    const std::int64_t explained = story.accused * share_explained(story);
    const bool is_costly = share(story.accused) > kCostly;
    const auto deviation = static_cast<std::int64_t>(square_root(explained * kWhole));
    std::int64_t needed = story.unproven * share_against_unproven(story) +
                          (story.accused - story.unproven) * kAgainstProven + explained +
                          (is_costly ? kDeviationsIfCostly : kDeviations) * deviation;
    const std::int64_t at_most = story.accused <= kSmallPlace ? kAtMostInSmallPlace : kAtMost;
    needed = std::min(needed, story.accused * (is_costly ? kWhole : at_most));
    const std::int64_t fewest = share(story.crowd) < kFlood ? kFewestObjectors : 1;
    return std::max({needed, known_floor(story) / doubt_of_markets_, fewest * kWhole});
  }

  // Empty if the story needs more colluders than there are.
  std::optional<Push> hear(const Objection& objection, const Story& story) const {
    if (share(story.accused) + liars_elsewhere(story) > budget_ + kBudgetSlack) return std::nullopt;
    return Push{objection.reach,
                kFine * kContestingPressure * (kWhole / 100) * objection.weight_percent / objectors_needed(story)};
  }

  // A story from a poor host, or one that accuses too many, is as a rule a bad route. But the honest of a flooded
  // country may all be poor hosts, so it still counts against a flood next door, if the network is otherwise quiet.
  std::optional<Push> hear_in_part(Objection objection) const {
    objection.reach = std::min(objection.reach, kReachOfPoorHost);
    objection.weight_percent /= kPoorHostDiscount;
    const Story story = story_of(objection);
    const bool is_quiet = story.outcasts_elsewhere * kWhole <= kMostHonestOutcasts * witnesses_;
    return is_quiet && share(story.crowd) >= kSuspectCrowd ? hear(objection, story) : std::nullopt;
  }

  std::span<const Point> centres_;
  std::span<const Census> towns_;
  std::int64_t witnesses_;
  std::int64_t budget_;
  std::int64_t doubt_of_markets_ = 2;
  std::vector<Kilometres> away_;           // By town, from the one that we stand in.
  std::vector<std::vector<Push>> pushes_;  // By the objector's town.
};

}  // namespace

Pressure weigh_objections(const Evidence& evidence, const Voices& entitled, const Ruling& ruling,
                          const Consensus& consensus) {
  Pressure pressure{.witnesses = static_cast<std::uint32_t>(evidence.witnesses)};
  const std::vector<Census> towns = take_census(evidence, entitled, ruling, consensus.voices);
  pressure.by_town = pressure.witnesses == 0 ? std::vector<std::uint32_t>(towns.size())
                                             : Hearing(evidence, towns, pressure.witnesses).pressure_by_town();
  for (std::size_t town = 0; town < towns.size(); ++town) {
    if (pressure.by_town[town] < kContestingPressure) pressure.outcasts += towns[town].outcasts;
  }
  return pressure;
}

}  // namespace driftway::scoring
