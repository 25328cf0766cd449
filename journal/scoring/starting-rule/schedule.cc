// Each relay draws witnesses from widening rings around its claim, since only a near witness can expose a lie.
#include <algorithm>
#include <array>

#include "audit/audit.h"
#include "audit/pairs.h"
#include "audit/towns.h"
#include "base/random.h"

namespace driftway {
namespace {

constexpr std::array kRingEndsKm = {100, 300, 600, 1200, 2500, 5000, 10000};
constexpr std::size_t kRings = kRingEndsKm.size() + 1;
constexpr std::array<std::size_t, kRings> kPicksByRing = {11, 10, 8, 6, 4, 3, 1, 1};
constexpr std::size_t kMostPicks = 44;
constexpr std::size_t kMostPicked = kMostPartners - kMostPicks;
constexpr std::size_t kDrawsPerPick = 8;

// The witnesses of one town that have the same address families.
struct Group {
  Point centre;
  Families families = 0;
  std::vector<std::uint32_t> witnesses;
  std::uint64_t odds = 0;
};

struct Ring {
  std::vector<const Group*> groups;
  std::vector<std::uint64_t> odds_so_far;
  std::size_t witnesses = 0;

  void add(const Group& group) {
    odds_so_far.push_back((groups.empty() ? 0 : odds_so_far.back()) + group.odds);
    groups.push_back(&group);
    witnesses += group.witnesses.size();
  }

  std::uint32_t draw(Random& random) const {
    const auto drawn = std::ranges::upper_bound(odds_so_far, random.below(odds_so_far.back()));
    const Group& group = *groups[drawn - odds_so_far.begin()];
    return group.witnesses[random.below(group.witnesses.size())];
  }
};

// A witness among k within the first ring's radius is drawn with odds of 1 / sqrt(k).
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
    group.odds = (group.witnesses.size() << 24) / square_root(crowd << 16);
  }
  return groups;
}

std::array<Ring, kRings> rings_around(const Point& centre, Families families, const std::vector<Group>& groups) {
  std::array<std::int64_t, kRings - 1> ends{};
  std::ranges::transform(kRingEndsKm, ends.begin(), [](std::int32_t km) { return chord_squared(Kilometres{km}); });
  std::array<Ring, kRings> rings;
  for (const Group& group : groups) {
    if ((group.families & families) == 0) continue;
    rings[std::ranges::upper_bound(ends, chord_squared(centre, group.centre)) - ends.begin()].add(group);
  }
  return rings;
}

// What a thin ring cannot supply is drawn from the next.
void pick_witnesses(std::uint32_t relay, const std::array<Ring, kRings>& rings, Random& random,
                    std::vector<Pair>& picks) {
  const std::size_t start = picks.size();
  const auto pick = [&](std::uint32_t witness) {
    const auto own = std::span(picks).subspan(start);
    if (witness != relay && std::ranges::find(own, witness, &Pair::b) == own.end()) picks.push_back({relay, witness});
  };
  std::size_t end = start;
  for (std::size_t index = 0; index < kRings; ++index) {
    const Ring& ring = rings[index];
    end += kPicksByRing[index];
    const std::size_t wanted = end - picks.size();
    if (ring.witnesses <= wanted) {
      for (const Group* group : ring.groups) std::ranges::for_each(group->witnesses, pick);
      continue;
    }
    for (std::size_t draw = 0; draw < wanted * kDrawsPerPick && picks.size() < end; ++draw) pick(ring.draw(random));
  }
}

}  // namespace

Schedule draw_schedule(const AuditParameters& /*parameters*/, std::span<const Subject> subjects, const Digest& beacon) {
  const Towns towns(subjects);
  const std::vector<Group> groups = group_witnesses(subjects, towns);
  Random random(beacon, "schedule");
  std::vector<Pair> picks;
  for (std::size_t town = 0; town < towns.centres.size(); ++town) {
    std::array<std::optional<std::array<Ring, kRings>>, (kIpv4 | kIpv6) + 1> rings_by_families;
    for (const std::uint32_t relay : towns.relays[town]) {
      const Families families = subjects[relay].families & (kIpv4 | kIpv6);
      auto& rings = rings_by_families[families];
      if (!rings) rings = rings_around(towns.centres[town], families, groups);
      pick_witnesses(relay, *rings, random, picks);
    }
  }

  random.shuffle(picks);
  std::vector<std::size_t> times_picked(subjects.size());
  std::vector<Pair> kept;
  for (const Pair& pick : picks) {
    if (++times_picked[pick.b] <= kMostPicked) kept.push_back(pick);
  }
  return schedule_of(subjects.size(), kept);
}

}  // namespace driftway
