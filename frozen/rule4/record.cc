#include "frozen/rule4/record.h"

#include <boost/container/flat_set.hpp>
#include <map>
#include <ranges>

#include "audit/quantile.h"
#include "base/parallel.h"
#include "frozen/rule4/rifts.h"

namespace driftway::rule4 {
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
// It is at most kRift over the middle one, so that a few late answers cannot blind it.
std::uint8_t usual_ms_of(const Hearing& hearing, std::uint32_t relay) {
  const Evidence& evidence = hearing.evidence;
  std::vector<Ticks> leads;
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (timing.km >= kNextKm || timing.told == kSilence || !hearing.passes[timing.partner] ||
        hearing.objected[timing.partner])
      continue;
    leads.push_back(evidence.fastest(timing.km) + evidence.relays[timing.partner].line / 2 - timing.told);
  }
  const Ticks most = kRift - scoring::quantile(leads, 2).value_or(0);
  return std::clamp(std::min(-scoring::quantile(leads, 2 * kFew).value_or(0), most) / kMs, 0, UINT8_MAX);
}

// Its cohort is refused only for having been refused, in an epoch that would have shown any other cause.
bool is_refused_on_record(const Hearing& hearing, std::uint32_t relay) {
  const std::uint32_t cohort = hearing.cohorts.cohort_of[relay];
  if (cohort == Cohorts::kNone || hearing.evidence.is_thin() || hearing.changes.is_congested() ||
      hearing.changes.in_fault[relay] || hearing.changes.in_outage[hearing.evidence.towns.town_of[relay]])
    return false;
  const std::uint32_t side = hearing.cohorts.side_of[relay];
  const std::int64_t against = std::ssize(hearing.charges.dissenters[side]) + std::ssize(hearing.charges.unmet[side]);
  if (kWhole * against >= least_allowance(kWhole * std::ssize(hearing.cohorts.sides[side].relays))) return false;
  const Charge& charge = hearing.charges.of_cohort[cohort];
  return charge.refuses() && charge.gross() - std::min(charge.record, kDoubt) - charge.proof < kWhole;
}

// A thin epoch gives no seats, since those who are missing could not dissent from them on their return.
Standing after(const Hearing& hearing, std::uint32_t relay, bool verified, Epoch epoch) {
  Standing standing = hearing.evidence.standing(relay);
  standing.verified_since = verified ? standing.verified_since.value_or(epoch) : std::optional<Epoch>();
  standing.absences = hearing.evidence.relays[relay].up ? 0 : one_more(standing.absences);
  standing.lapse = verified ? 0 : one_more(standing.lapse);
  standing.unheard = hearing.evidence.relays[relay].filed ? 0 : one_more(standing.unheard);
  standing.renumbered &= !verified;
  if (standing.absences > 0 || hearing.must_wait(relay)) {  // An epoch without evidence costs a witness nothing else.
    if (!standing.witness) standing.streak = 0;
    return standing;
  }

  const bool moved = hearing.changes.kinds[relay] == Kind::kMoved ||
                     (standing.seated && hearing.changes.in_fault[relay]) || (standing.moved && !verified);
  if (!verified || standing.moved != moved) standing.streak = 0;
  standing.moved = moved;
  standing.unopposed = !verified && is_refused_on_record(hearing, relay) ? one_more(standing.unopposed) : 0;
  if (verified) {
    standing.streak = one_more(standing.streak);
    standing.misses = standing.haste = standing.dispute = standing.mean_vote = 0;
    standing.seated |= standing.witness && (!hearing.evidence.is_thin() || standing.streak >= kMemory);
  } else {
    standing.mean_vote = standing.mean_vote_with(hearing.votes[relay]);
    standing.misses = one_more(standing.misses);
    const std::uint32_t cohort = hearing.cohorts.cohort_of[relay];
    if (cohort != Cohorts::kNone) {
      standing.dispute = hearing.charges.dissent[hearing.cohorts.side_of[relay]] / kFading;
      standing.haste = std::min<Share>(hearing.charges.of_cohort[cohort].early / kFading, kMemory);
    }
    for (std::uint8_t* left : {&standing.dispute, &standing.haste}) *left -= *left > 0 ? 1 : 0;
  }
  return standing;
}

// Each party to a dispute accuses the other. Its word stands for a day while it is silenced, or the refused hide
// offline. Those whom a town has lost count as accusers too, so that they are still missed once they are unlisted.
void note_accusers(const Hearing& hearing, std::vector<Standing>& standings) {
  for (const std::vector<std::uint32_t>& town : hearing.evidence.towns.relays) {
    std::int64_t hiding_lead = 0;  // Among the refused.
    for (const std::uint32_t relay : town) {
      if (standings[relay].misses > 0 && standings[relay].absences < kMemory)
        hiding_lead += standings[relay].absences > 0 ? 2 : -1;
    }
    for (const std::uint32_t relay : town) {
      std::uint8_t& left = standings[relay].accuses;
      left = left > 0 && (hiding_lead > 0 || hearing.changes.is_silenced(relay)) ? left - 1 : 0;
      if (hearing.changes.is_bereft[hearing.evidence.towns.town_of[relay]] && hearing.evidence.is_missed(relay))
        left = std::max<std::uint8_t>(left, kMemory - standings[relay].unheard);
    }
  }
  const auto note = [&](std::span<const RelayIndex> witnesses, std::span<const std::uint32_t> accused) {
    if (witnesses.empty() ||
        std::ranges::none_of(accused, [&](std::uint32_t relay) { return standings[relay].misses > 0; }))
      return;
    for (const auto [witness] : witnesses) {
      const bool is_long_gone = standings[witness].moved && standings[witness].misses >= kMemory;
      if (!hearing.changes.has_queue(witness) && !is_long_gone) standings[witness].accuses = kMemory - 1;
    }
  };
  for (std::size_t side = 0; side < hearing.cohorts.sides.size(); ++side) {
    note(hearing.charges.dissenters[side], hearing.cohorts.sides[side].relays);
    note(hearing.charges.unmet[side], hearing.cohorts.sides[side].relays);
  }
  for (std::uint32_t town = 0; town < hearing.evidence.towns.size(); ++town)
    note(hearing.upheld[town], hearing.evidence.towns.relays[town]);
}

// So is a mover that no other town can time.
bool is_late(const Hearing& hearing, std::uint32_t relay) {
  const auto is_afar = [](const Timing& timing) { return timing.heard && timing.km >= kNextKm; };
  return hearing.is_late(relay) ||
         (hearing.evidence.standing(relay).moved && std::ranges::none_of(hearing.evidence.timings_of(relay), is_afar));
}

// It is quick with nobody, or is slower toward most of its panel beyond its region, which is drawn evenly.
bool has_own_trouble(const Hearing& hearing, std::uint32_t relay) {
  if (std::ranges::none_of(hearing.evidence.timings_of(relay), [](const Timing& timing) { return timing.quick; }))
    return true;
  Mean slower;
  for (const Timing& timing : hearing.evidence.timings_of(relay)) {
    if (timing.heard && timing.has_past() && timing.km >= kFarKm)
      slower.add(hearing.changes.is_slower(timing.slower(), timing) ? kWhole : 0, kVoice);
  }
  return 2 * slower.share() > kWhole;
}

// A witness that has long been refused is a newcomer again, if another seat has held its town meanwhile. But no seat
// is lost on its town's word alone, or slanderers could outlast it: the trouble must be its own, or an anchor
// must prove a holder. If every seat has lapsed, nobody could verify it, so it is tried as a founder. All wait for the
// last that is due, or it would have a seat against founders. And each keeps its past for as long as other towns find
// it late.
void dismiss_witnesses(const Hearing& hearing, std::vector<Standing>& standings) {
  const std::vector<bool> all_barred(standings.size(), true);
  const auto is_due = [&](std::uint32_t relay) {
    return standings[relay].witness && standings[relay].misses >= kMemory && standings[relay].absences == 0;
  };
  const auto is_long_silent = [&](std::uint32_t relay) {  // Where an anchor proves its town, it can easily come back.
    return standings[relay].witness && standings[relay].absences >= kLongestAbsence;
  };
  const auto sits = [&](std::uint32_t relay) {
    const Standing& standing = standings[relay];
    return standing.seated && (standing.lapse < kMemory || (standing.absences < kMemory && !is_due(relay)));
  };
  const auto holds = [&](std::uint32_t relay) {
    return standings[relay].seated && standings[relay].verified_since && standings[relay].streak >= kProbation;
  };
  const auto holds_with_proof = [&](std::uint32_t relay) {
    return holds(relay) && hearing.is_proved_elsewhere(relay, all_barred);
  };
  for (const std::vector<std::uint32_t>& town : hearing.evidence.towns.relays) {
    if (std::ranges::none_of(town, is_due) && std::ranges::none_of(town, is_long_silent)) continue;
    const bool is_held = std::ranges::any_of(town, holds);
    const bool is_proved = std::ranges::any_of(town, holds_with_proof);
    const bool has_lapsed = std::ranges::none_of(town, sits);
    for (const std::uint32_t relay : town) {
      if (!is_due(relay) && !(is_proved && is_long_silent(relay))) continue;
      Standing& standing = standings[relay];
      const bool goes = is_held ? !standing.seated || is_proved || has_own_trouble(hearing, relay)
                                : has_lapsed && !is_late(hearing, relay);
      if (!goes) continue;
      standing.seated = standing.moved = false;
      standing.witness = !is_held;
    }
  }
}

// Witnesses that an older rule refused count as movers without seats. Those whom their town's seats find no slower than
// a bad route makes them go on as refused founders. They answer together, since one may have met only its escorts.
void release_older_refusals(const Hearing& hearing, std::vector<Standing>& standings) {
  const Evidence& evidence = hearing.evidence;
  for (std::uint32_t town = 0; town < evidence.towns.size(); ++town) {
    if (evidence.is_thin() || hearing.changes.in_outage[town]) continue;
    RiftCount count;
    std::vector<std::uint32_t> near;
    for (const std::uint32_t relay : evidence.towns.relays[town]) {
      if (standings[relay].seated || !standings[relay].moved || !hearing.passes[relay]) continue;
      const RiftCount before = count;
      for (const Timing& timing : evidence.timings_of(relay)) {
        if (timing.heard && timing.km < kNextKm && hearing.changes.has_stayed(timing.partner))
          count.add(timing.said - evidence.fastest(timing.km) - evidence.relays[timing.partner].line);
      }
      if (count.pairs - before.pairs >= kLeastMet && count.deeper[1] == before.deeper[1] && !is_late(hearing, relay))
        near.push_back(relay);
    }
    if (is_unusual(count.deeper[1], kLeastRate * count.pairs)) continue;
    for (const std::uint32_t relay : near) standings[relay].moved = false;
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
void admit_witnesses(const Hearing& hearing, const Draw& draw, std::vector<Standing>& standings) {
  const auto claimed = [&](std::uint32_t relay) { return hearing.evidence.subjects[relay].claim.position; };
  for (const std::vector<std::uint32_t>& town : hearing.evidence.towns.relays) {
    std::int64_t seats = 0;
    boost::container::flat_set<Position> roots;
    std::multimap<std::pair<int, std::uint32_t>, std::uint32_t, std::greater<>> waiting;  // By streak, and by lot.
    for (const std::uint32_t relay : town) {
      const Standing& standing = standings[relay];
      seats += standing.seated ? 1 : 0;
      if (standing.seated) roots.insert(standing.root.value_or(claimed(relay)));
      if (!standing.witness && standing.verified_since && standing.streak >= kProbation)
        waiting.emplace(std::pair(standing.streak, draw.lots.empty() ? 0 : draw.lots[relay]), relay);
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
      // IPv4 alone may be quicker than both families, whose return would then be a move.
      if (!trip.is_ipv4_only() || steps == Slot::kUntimed)
        steps = std::min<std::uint32_t>(steps, trip.unmarked().units / Slot::kStep);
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
  note_accusers(hearing, standings);
  release_older_refusals(hearing, standings);
  dismiss_witnesses(hearing, standings);
  admit_witnesses(hearing, draw, standings);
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
    return said.unmarked().units < told.unmarked().units ? said : told;
  });
  for_each_index(draw.panels.size(), [&](std::uint32_t relay) {
    keep_times(hearing, draw, least, relay, tags, in_doubt, standings[relay]);
  });
  return standings;
}

}  // namespace driftway::rule4
