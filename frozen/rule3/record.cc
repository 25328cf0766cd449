#include "frozen/rule3/record.h"

#include <boost/container/flat_set.hpp>
#include <map>
#include <ranges>

#include "audit/quantile.h"
#include "base/parallel.h"

namespace driftway::rule3 {
namespace {

std::uint8_t one_more(std::uint8_t count) { return count == UINT8_MAX ? count : count + 1; }

// Tags are handed out in turn, so that one is not soon used again.
void give_tags(std::vector<Standing>& standings) {
  std::vector<bool> taken(Slot::kTags);
  taken[0] = true;
  std::uint32_t next = 0;
  std::vector<Standing*> untagged;
  for (Standing& standing : standings) {
    if (standing.tag >= Slot::kTags || taken[standing.tag]) {
      untagged.push_back(&standing);
    } else {
      taken[standing.tag] = true;
      next = std::max(next, standing.tag);
    }
  }
  require(standings.size() < Slot::kTags, "the roster is too large");
  for (Standing* standing : untagged) {
    while (taken[next]) next = (next + 1) % Slot::kTags;
    taken[next] = true;
    standing->tag = next;
  }
}

// What all but a twentieth of its verified neighbours answer within, beyond the fastest curve and half of their lines.
std::uint8_t usual_ms_of(const Hearing& hearing, std::uint32_t relay) {
  const Evidence& evidence = hearing.evidence;
  std::vector<Ticks> leads;
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (timing.km >= kNextKm || timing.told == kSilence || !hearing.passes[timing.partner] ||
        hearing.objected[timing.partner])
      continue;
    leads.push_back(evidence.fastest(timing.km) + evidence.relays[timing.partner].line / 2 - timing.told);
  }
  return std::clamp(-scoring::quantile(leads, 2 * kFew).value_or(0) / kMs, 0, UINT8_MAX);
}

// A thin epoch gives no seats, since those who are missing could not dissent from them on their return.
Standing after(const Hearing& hearing, std::uint32_t relay, bool verified, Epoch epoch) {
  Standing standing = hearing.evidence.standing(relay);
  standing.verified_since = verified ? standing.verified_since.value_or(epoch) : std::optional<Epoch>();
  standing.absences = hearing.evidence.relays[relay].up ? 0 : one_more(standing.absences);
  standing.lapse = verified ? 0 : one_more(standing.lapse);
  if (standing.absences > 0) return standing;  // An epoch without evidence costs nothing else.

  const bool moved = hearing.changes.kinds[relay] == Kind::kMoved ||
                     (standing.seated && hearing.changes.in_fault[relay]) || (standing.moved && !verified);
  if (!verified || standing.moved != moved) standing.streak = 0;
  standing.moved = moved;
  if (verified) {
    standing.streak = one_more(standing.streak);
    standing.misses = standing.dispute = standing.mean_vote = 0;
    standing.seated |= standing.witness && (!hearing.evidence.is_thin() || standing.streak >= kMemory);
  } else {
    standing.mean_vote = standing.mean_vote_with(hearing.votes[relay]);
    standing.misses = one_more(standing.misses);
    const std::uint32_t side = hearing.cohorts.side_of[relay];
    const Share dissent = side == Cohorts::kNone ? standing.dispute : hearing.charges.dissent[side];
    standing.dispute = std::max<Share>(dissent - 2 * kWhole / kMemory, 0);
  }
  return standing;
}

// To the towns within reach, by more than a new route explains. So is a mover that no other town can time.
bool is_late(const Hearing& hearing, std::uint32_t relay) {
  Mean lateness;
  for (const Timing& timing : hearing.evidence.timings_of(relay)) {
    if (timing.km >= kNextKm && timing.km < kReachKm && hearing.may_vote(relay, timing))
      lateness.add(hearing.changes.lateness(relay, timing), kVoice);
  }
  const auto is_afar = [](const Timing& timing) { return timing.heard && timing.km >= kNextKm; };
  return lateness.share() > 2 * kLag ||
         (hearing.evidence.standing(relay).moved && std::ranges::none_of(hearing.evidence.timings_of(relay), is_afar));
}

// A witness that has long been refused is a newcomer again, if another seat has held its town meanwhile. Otherwise
// nobody could verify it, so it is tried as a founder. But it keeps its past for as long as other towns find it late.
void dismiss_witnesses(const Hearing& hearing, std::vector<Standing>& standings) {
  for (const std::vector<std::uint32_t>& town : hearing.evidence.towns.relays) {
    const bool is_held = std::ranges::any_of(town, [&](std::uint32_t relay) {
      return standings[relay].seated && standings[relay].verified_since && standings[relay].streak >= kProbation;
    });
    for (const std::uint32_t relay : town) {
      Standing& standing = standings[relay];
      if (!standing.witness || standing.misses < kMemory || standing.absences > 0 ||
          (!is_held && is_late(hearing, relay)))
        continue;
      standing.seated = standing.moved = false;
      standing.witness = !is_held;
    }
  }
}

// It lies among the witnesses who can place it, and not beyond them all. Those with a root place nobody.
bool is_surrounded(const Hearing& hearing, std::uint32_t relay) {
  constexpr std::size_t kWays = scoring::kDirections;
  std::uint32_t ways = 0;  // Twice round.
  for (const Timing& timing : hearing.evidence.timings_of(relay)) {
    if (!hearing.is_believed(timing) || timing.km >= kRegionKm || hearing.evidence.standing(timing.partner).root)
      continue;
    const auto aside = static_cast<std::int32_t>(square_root(square(timing.km) + square(kFalseKm)));
    if (hearing.evidence.testimony(timing) < hearing.evidence.fastest(aside))
      ways |= (1U << kWays | 1U) << timing.offset.direction;
  }
  for (std::size_t first = 0; first < kWays; ++first) {
    if ((ways >> first) % (1U << (kWays / 2 - 1)) == 0) return false;
  }
  return true;
}

// The longest verified first, and only so fast that a crowd of newcomers cannot soon outvote a town. One that is not
// surrounded must be near the root of a seat of its town, or newcomers on one machine could hand seats on across the
// map.
void admit_witnesses(const Hearing& hearing, std::vector<Standing>& standings) {
  const auto claimed = [&](std::uint32_t relay) { return hearing.evidence.subjects[relay].claim.position; };
  for (const std::vector<std::uint32_t>& town : hearing.evidence.towns.relays) {
    std::int64_t seats = 0;
    boost::container::flat_set<Position> roots;
    std::multimap<int, std::uint32_t, std::greater<>> waiting;  // By streak.
    for (const std::uint32_t relay : town) {
      const Standing& standing = standings[relay];
      seats += standing.seated ? 1 : 0;
      if (standing.seated) roots.insert(standing.root.value_or(claimed(relay)));
      if (!standing.witness && standing.verified_since && standing.streak >= kProbation)
        waiting.emplace(standing.streak, relay);
    }
    for (std::int64_t room = 1 + seats / kGrowth; const std::uint32_t relay : std::views::values(waiting)) {
      const auto root =
          std::ranges::find_if(roots, [&](Position each) { return distance(each, claimed(relay)).value < kNextKm; });
      const bool surrounded = is_surrounded(hearing, relay);
      if (!surrounded && root == roots.end()) continue;
      standings[relay].root = surrounded ? std::optional<Position>() : *root;
      standings[relay].witness = standings[relay].seated = true;
      if (--room == 0) break;
    }
  }
}

// Each pair keeps the least time that either end reports, so neither can make its past look slow. While an end is in
// doubt, its times are no standard. Once a relay has stayed verified for long after a move, its new times are.
void keep_times(const Hearing& hearing, const Draw& draw, const Measurements& least, std::uint32_t relay,
                std::span<const std::uint32_t> tags, std::span<const std::uint8_t> in_doubt, Standing& standing) {
  if (!standing.seated && !standing.verified_since && standing.absences == 0) {
    standing.panel = {};  // It will get a new one.
    return;
  }
  const bool settles = standing.moved && standing.streak >= kMemory;
  for (std::size_t place = 0; place < kSlots; ++place) {
    const std::uint32_t witness = draw.panels[relay][place];
    Slot& slot = standing.panel[place];
    if (witness == Draw::kNobody) {
      if (settles || !standing.moved) slot = {};  // A mover must not lose its past by a change of address family.
      continue;
    }
    const bool is_kept = !settles && hearing.evidence.holds(slot, witness);
    std::uint32_t steps = is_kept ? slot.steps() : Slot::kUntimed;
    const bool is_set_aside = hearing.evidence.is_abroad(relay, witness) &&
                              (hearing.changes.in_fault[relay] || hearing.changes.in_fault[witness]);
    if (in_doubt[relay] == 0 && in_doubt[witness] == 0 && !is_set_aside) {
      const RoundTrip trip = least[entry_of(draw.schedule, {relay}, {witness}).value()];
      steps = std::min<std::uint32_t>(steps, trip.units / Slot::kStep);
    }
    slot = Slot::of(tags[witness], steps);
  }
  if (settles) standing.moved = false;
}

}  // namespace

std::int64_t Standing::mean_vote_with(std::int64_t vote) const {
  const std::int64_t tries = std::min<std::int64_t>(misses, kProbation);
  return (vote + tries * mean_vote) / (tries + 1);
}

std::vector<Standing> record(const Hearing& hearing, const Draw& draw, const Measurements& measurements,
                             std::span<const Finding> findings, Epoch epoch) {
  std::vector<Standing> standings = map_indices(findings.size(), [&](std::uint32_t relay) {
    return after(hearing, relay, findings[relay].status == Status::kVerified, epoch);
  });
  dismiss_witnesses(hearing, standings);
  admit_witnesses(hearing, standings);
  give_tags(standings);
  for_each_index(standings.size(), [&](std::uint32_t relay) {
    if (!hearing.evidence.standing(relay).seated) standings[relay].usual_ms = usual_ms_of(hearing, relay);
  });
  std::vector<std::uint32_t> tags;
  std::vector<std::uint8_t> in_doubt;
  for (const Standing& standing : standings) {
    tags.push_back(standing.tag);
    in_doubt.push_back(standing.moved || (standing.seated && standing.misses > 0) ? 1 : 0);
  }
  Measurements least = incoming(draw.schedule, measurements);
  std::ranges::transform(least, measurements, least.begin(), [](RoundTrip said, RoundTrip told) {
    return RoundTrip{std::min(said.unmarked().units, told.unmarked().units)};
  });
  for_each_index(draw.panels.size(), [&](std::uint32_t relay) {
    keep_times(hearing, draw, least, relay, tags, in_doubt, standings[relay]);
  });
  return standings;
}

}  // namespace driftway::rule3
