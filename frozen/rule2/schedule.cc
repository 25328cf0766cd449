// Each relay draws witnesses from widening rings around its claim, since only a near witness can expose a lie, and a
// few strangers from the whole roster, since they are the one sample that no choice of claims can stack.
#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "audit/bisect.h"
#include "audit/pairs.h"
#include "base/random.h"
#include "frozen/rule2/audit.h"
#include "frozen/rule2/constants.h"
#include "frozen/rule2/towns.h"

namespace driftway::rule2 {
namespace {

constexpr std::size_t kRings = kWitnessPicks.size();  // The last is the whole roster.
using PicksByRing = std::array<std::size_t, kRings>;
constexpr std::size_t kDrawsPerPick = 8;
constexpr std::size_t kKeptForNewcomers = 30;  // Of each witness's partners.
constexpr std::size_t kDecidingPicks = 20;     // A newcomer's nearest.
constexpr std::size_t kFarPicks = kWitnessPicks[kRings - 2] + kWitnessPicks[kRings - 1];

// The witnesses of one town that have the same address families.
struct Group {
  Point centre;
  Families families = 0;
  std::vector<std::uint32_t> witnesses;
  std::uint64_t odds = 0;
};

// Distinct witnesses for one relay, in the order of their drawing.
class Hand {
 public:
  explicit Hand(std::size_t relays) : is_held_(relays) {}

  std::size_t size() const { return picks_.size(); }

  void add(std::uint32_t witness) {
    if (std::exchange(is_held_[witness], 1) == 0) picks_.push_back(witness);
  }

  std::vector<std::uint32_t> take() {
    for (const std::uint32_t witness : picks_) is_held_[witness] = 0;
    std::vector<std::uint32_t> taken = picks_;
    picks_.clear();
    return taken;
  }

 private:
  std::vector<std::uint32_t> picks_;
  std::vector<std::uint8_t> is_held_;  // By relay.
};

struct Ring {
  std::vector<const Group*> groups;
  std::vector<std::uint64_t> odds_so_far;
  std::size_t witnesses = 0;

  void reserve(std::size_t most_groups) {
    groups.reserve(most_groups);
    odds_so_far.reserve(most_groups);
  }

  void add(const Group& group, std::uint64_t odds) {
    odds_so_far.push_back((groups.empty() ? 0 : odds_so_far.back()) + odds);
    groups.push_back(&group);
    witnesses += group.witnesses.size();
  }

  // Adds witnesses to `picks` until it holds `end`, or the ring has no more to give.
  void draw(std::uint32_t relay, std::size_t end, Random& random, Hand& picks) const {
    const auto pick = [&](std::uint32_t witness) {
      if (witness != relay) picks.add(witness);
    };
    const std::size_t wanted = end - picks.size();
    if (witnesses <= wanted) {
      for (const Group* group : groups) std::ranges::for_each(group->witnesses, pick);
      return;
    }
    for (std::size_t tries = 0; tries < wanted * kDrawsPerPick && picks.size() < end; ++tries) {
      const std::uint64_t drawn = random.below(odds_so_far.back());
      const Group& group = *groups[count_leading(odds_so_far, [drawn](std::uint64_t odds) { return odds <= drawn; })];
      pick(group.witnesses[random.below(group.witnesses.size())]);
    }
  }
};

using Rings = std::array<Ring, kRings>;

using Picks = std::vector<std::uint32_t>;  // From the nearest ring outward.

// A witness among k within the first ring's radius has odds of k^(-3/4), so that a ring's picks spread over its towns.
std::vector<Group> group_witnesses(std::span<const Subject> subjects, const Towns& towns) {
  std::vector<Group> groups;
  for (std::size_t town = 0; town < towns.centres.size(); ++town) {
    for (Families families = kIpv4; families <= (kIpv4 | kIpv6); ++families) {
      Group group{towns.centres[town], families};
      std::ranges::copy_if(towns.relays[town], std::back_inserter(group.witnesses), [&](std::uint32_t relay) {
        return subjects[relay].standing.witness && subjects[relay].families == families;
      });
      if (!group.witnesses.empty()) groups.push_back(std::move(group));
    }
  }
  const std::int64_t near = chord_squared(Kilometres{kRingEndsKm.front()});
  for (Group& group : groups) {
    std::uint64_t crowd = 0;
    for (const Group& other : groups) {
      if (chord_squared(group.centre, other.centre) < near) crowd += other.witnesses.size();
    }
    group.odds = (std::uint64_t{group.witnesses.size()} << 16) * square_root(square_root(crowd << 32)) / crowd;
  }
  return groups;
}

Ring ring_of_everyone(Families families, const std::vector<Group>& groups) {
  Ring everyone;
  for (const Group& group : groups) {
    if ((group.families & families) != 0) everyone.add(group, group.witnesses.size());
  }
  return everyone;
}

Rings rings_around(const Point& centre, const Ring& everyone) {
  std::array<std::int64_t, kRingEndsKm.size()> ends{};
  std::ranges::transform(kRingEndsKm, ends.begin(), [](std::int32_t km) { return chord_squared(Kilometres{km}); });
  Rings rings;
  for (Ring& ring : rings) ring.reserve(everyone.groups.size());
  for (const Group* group : everyone.groups) {
    const std::int64_t away = chord_squared(centre, group->centre);
    rings[std::ranges::count_if(ends, [away](std::int64_t end) { return end <= away; })].add(*group, group->odds);
  }
  rings.back() = everyone;
  return rings;
}

// What a thin ring cannot supply is drawn from the next.
Picks pick_ringed(std::uint32_t relay, const PicksByRing& quotas, const Rings& rings, Random& random, Hand& hand) {
  std::size_t end = 0;
  for (std::size_t ring = 0; ring < kRings; ++ring) {
    end += quotas[ring];
    rings[ring].draw(relay, end, random, hand);
  }
  return hand.take();
}

std::vector<Picks> pick_for_all(std::span<const Subject> subjects, Random& random) {
  const Towns towns(subjects);
  const std::vector<Group> groups = group_witnesses(subjects, towns);
  std::array<Ring, (kIpv4 | kIpv6) + 1> everyone;  // By the families of the relay that picks.
  for (std::size_t families = 0; families < everyone.size(); ++families) {
    everyone[families] = ring_of_everyone(families, groups);
  }
  std::vector<Picks> picks(subjects.size());
  Hand hand(subjects.size());
  for (std::size_t town = 0; town < towns.centres.size(); ++town) {
    std::array<std::optional<Rings>, everyone.size()> rings;
    for (const std::uint32_t relay : towns.relays[town]) {
      const Families families = subjects[relay].families & (kIpv4 | kIpv6);
      if (!rings[families]) rings[families] = rings_around(towns.centres[town], everyone[families]);
      const PicksByRing& quotas = subjects[relay].standing.witness ? kWitnessPicks : kNewcomerPicks;
      picks[relay] = pick_ringed(relay, quotas, *rings[families], random, hand);
    }
  }
  return picks;
}

// Turns picks into pairs while both ends have room.
class Pairing {
 public:
  explicit Pairing(std::size_t relays) : load_(relays) { pairs_.reserve(relays * kMostPartners / 2); }

  // Everybody's first pick comes before anybody's second, so a popular witness serves its neighbours first. Before
  // those come the farthest picks, so that no crowd nearby can take all of a witness's partners.
  void pair_witnesses(std::span<const std::uint32_t> witnesses, const std::vector<Picks>& picks) {
    constexpr std::size_t kMost = kMostPartners - kKeptForNewcomers;
    // Sorted out first, since going through all the relays' picks for each rank would miss the cache every time.
    std::vector<std::vector<Pair>> by_rank(std::reduce(kWitnessPicks.begin(), kWitnessPicks.end()));
    for (std::vector<Pair>& pairs : by_rank) pairs.reserve(witnesses.size());
    for (const std::uint32_t relay : witnesses) {
      for (std::size_t rank = kFarPicks; const std::uint32_t witness : picks[relay]) {
        by_rank[rank++ % by_rank.size()].push_back({relay, witness});
      }
    }
    for (std::vector<Pair>& pairs : by_rank) {
      for (const auto [relay, witness] : std::exchange(pairs, {})) add(relay, witness, kMost);
    }
  }

  // A newcomer gets most of its nearest picks or none: in a crowd of newcomers, none is judged by a lucky few.
  void pair_newcomers(std::span<const std::uint32_t> newcomers, const std::vector<Picks>& picks) {
    std::vector<std::uint32_t> admitted;
    for (const std::uint32_t relay : newcomers) {
      const auto deciding = std::span(picks[relay]).first(std::min(kDecidingPicks, picks[relay].size()));
      const auto has_room = [&](std::uint32_t witness) { return load_[witness] < kMostPartners; };
      if (3 * static_cast<std::size_t>(std::ranges::count_if(deciding, has_room)) < 2 * deciding.size()) continue;
      for (const std::uint32_t witness : deciding) add(relay, witness, kMostPartners);
      admitted.push_back(relay);
    }
    for (const std::uint32_t relay : admitted) {
      const std::vector<std::uint32_t>& ringed = picks[relay];
      for (std::size_t rank = kDecidingPicks; rank < ringed.size(); ++rank) add(relay, ringed[rank], kMostPartners);
    }
  }

  Schedule schedule() const { return schedule_of(load_.size(), pairs_); }

 private:
  void add(std::uint32_t relay, std::uint32_t witness, std::size_t most) {
    if (load_[relay] >= most || load_[witness] >= most) return;
    ++load_[relay];
    ++load_[witness];
    pairs_.push_back({relay, witness});
  }

  std::vector<std::uint16_t> load_;  // By relay. A pair picked from both ends counts twice.
  std::vector<Pair> pairs_;
};

Pairing pair_all(std::span<const Subject> subjects, const Digest& beacon) {
  Random random(beacon, "schedule");
  const std::vector<Picks> picks = pick_for_all(subjects, random);
  std::vector<std::uint32_t> witnesses;
  std::vector<std::uint32_t> newcomers;
  for (const std::uint32_t relay : random.permutation(subjects.size())) {
    (subjects[relay].standing.witness ? witnesses : newcomers).push_back(relay);
  }
  Pairing pairing(subjects.size());
  pairing.pair_witnesses(witnesses, picks);
  pairing.pair_newcomers(newcomers, picks);
  return pairing;
}

}  // namespace

Schedule draw_schedule(const AuditParameters& /*parameters*/, std::span<const Subject> subjects, const Digest& beacon) {
  return pair_all(subjects, beacon).schedule();
}

}  // namespace driftway::rule2
