// Step 5: whoever does not stand with a cohort needs the vote of the believed witnesses against every rival.
#include "frozen/rule4/hearing.h"

#include "base/parallel.h"
#include "frozen/rule4/other_towns.h"
#include "frozen/rule4/suspicion.h"

namespace driftway::rule4 {
namespace {

bool is_stray_witness(const Hearing& hearing, std::uint32_t relay) {
  return hearing.evidence.standing(relay).witness && hearing.cohorts.cohort_of[relay] == Cohorts::kNone;
}

// Bad routes to other towns can drown the word of a newcomer's own, so that also counts alone, at two thirds.
Share vote_on(const Hearing& hearing, std::uint32_t relay, Share slack) {
  const Evidence& evidence = hearing.evidence;
  const bool must_win = evidence.standing(relay).seated ? hearing.changes.has_left[relay] : hearing.has_arrived(relay);
  if (hearing.charges.believed[relay] != 0 && !must_win) return kWhole;
  const std::uint32_t side = hearing.cohorts.side_of[relay];
  if (side != Cohorts::kNone && hearing.charges.of_side[side].refuses()) return 0;  // Its own cohort would vote it in.
  if (side != Cohorts::kNone && hearing.charges.believed[relay] == 0 && !evidence.standing(relay).seated)
    return 0;  // So would the friends whose proof of its cohort was barred.
  scoring::Tally all(evidence.rivals);
  scoring::Tally town(evidence.rivals);
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!hearing.has_vote(relay, timing)) continue;
    const auto time = static_cast<Ticks>(share_of(slack < kWhole ? timing.said : evidence.testimony(timing), slack));
    all.add(timing.offset, time, kVoice);
    if (timing.km < kNextKm) town.add(timing.offset, time, kVoice);
  }
  return std::max(all.proof(), evidence.standing(relay).witness ? 0 : town.proof() * 2 / 3);
}

// A slow home and a good host just over kFalseKm away give the same times. Such homes are few and scattered. So stray
// witnesses get slack for their lines, but only if few in their town need it.
void allow_for_lines(const Hearing& hearing, Share bar, std::vector<Share>& votes) {
  for (const std::vector<std::uint32_t>& town : hearing.evidence.towns.relays) {
    std::int64_t believed = 0;
    std::array<std::vector<std::pair<std::uint32_t, Share>>, 2> marginal;  // Without a seat, and with one.
    for (const std::uint32_t relay : town) {
      believed += hearing.charges.believed[relay];
      if (votes[relay] >= bar || !is_stray_witness(hearing, relay)) continue;
      const Share vote = vote_on(hearing, relay, kSlack);
      if (vote >= bar) marginal[hearing.evidence.standing(relay).seated ? 1 : 0].emplace_back(relay, vote);
    }
    for (const bool seated : {false, true}) {
      if (std::ssize(marginal[seated]) > kChance + believed / (seated ? 2 : 2 * kGrowth)) continue;
      for (const auto& [relay, vote] : marginal[seated]) votes[relay] = vote;
    }
  }
}

// For the same reason, a town's newcomers who only just pass are held to less time if they are many, with no
// allowance for a witness's line.
void ration_newcomers(const Hearing& hearing, Share bar, std::vector<Share>& votes) {
  for (const std::vector<std::uint32_t>& town : hearing.evidence.towns.relays) {
    std::int64_t others = 0;
    std::vector<std::pair<std::uint32_t, Share>> marginal;
    for (const std::uint32_t relay : town) {
      if (votes[relay] < bar) continue;
      const Share vote =
          hearing.evidence.standing(relay).witness ? kWhole : vote_on(hearing, relay, share_of(kWhole, kSlack));
      if (vote < bar) marginal.emplace_back(relay, vote);
      others += vote < bar ? 0 : 1;
    }
    if (std::ssize(marginal) <= kChance + 2 * others / kGrowth) continue;
    for (const auto& [relay, vote] : marginal) votes[relay] = vote;
  }
}

// Colluders in many small towns can be most of a relay's rings, but not of its jurors. So those refuse it if many are
// placed to tell it from some rival, and few do, with its line taken off. If much of its own town finds it slow,
// and it has no past to speak for it, it needs half of them.
bool jury_refuses(const Hearing& hearing, std::uint32_t relay) {
  const Evidence& evidence = hearing.evidence;
  scoring::Tally tally(evidence.rivals);
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!timing.juror || !hearing.may_vote(relay, timing)) continue;
    tally.add(timing.offset, evidence.testimony(timing) - evidence.relays[relay].line, kVoice);
  }
  const Share bar = hearing.is_slow_at_home(relay) ? kWhole / 2 : kQuick;
  return std::ranges::any_of(scoring::kFarRivals, [&](scoring::Tally::Rival rival) {
    return tally.weight(rival) >= 3 * kFew / 2 * scoring::Tally::kOneWitness && tally.share(rival) < bar;
  });
}

Share vote_elsewhere(const Hearing& hearing, std::uint32_t relay, const std::vector<bool>& barred, Ticks grace) {
  scoring::Tally tally(hearing.evidence.faint_rivals);
  for (const Timing& timing : hearing.evidence.timings_of(relay)) {
    if (!hearing.may_vote(relay, timing)) continue;
    const std::int64_t voice = times(kVoice, hearing.heed_elsewhere(timing, barred));
    if (voice > 0) tally.add(timing.offset, hearing.evidence.testimony(timing) - grace, voice);
  }
  return tally.proof();
}

// The fewer witnesses report, the larger a part of them the colluders can be.
Share bar_of(const Evidence& evidence) {
  return std::max(kBar, times(times(kColluders, kSlack), share_of(kWhole, evidence.turnout)));
}

std::vector<std::vector<std::uint32_t>> local_cohorts_of(const Evidence& evidence, const Cohorts& cohorts) {
  std::vector<std::vector<std::uint32_t>> by_town(evidence.towns.size());
  for (const auto& [cohort, relays] : cohorts.sides) {
    if (!cohorts.is_anchor(cohort)) by_town[evidence.towns.town_of[relays.front()]].push_back(cohort);
  }
  for (std::vector<std::uint32_t>& local : by_town) std::ranges::sort(local);
  return by_town;
}

// One relay has too few pairs with outsiders to be sure of their vote, but a town has hundreds. Congestion spares some
// routes, and a move spares none. Founders who try again keep their grace if they pass together, since that is no luck.
std::vector<bool> find_watched(const Hearing& hearing) {
  OtherTowns other_towns(hearing.evidence, hearing.changes, hearing.cohorts, hearing.charges.believed);
  std::vector<bool> watched(hearing.evidence.size());
  for (std::uint32_t town = 0; town < hearing.evidence.towns.size(); ++town) {
    for (const Kind kind : {Kind::kNew, Kind::kSteady, Kind::kMoved}) {
      std::vector<std::uint32_t> group = hearing.evidence.towns.relays[town];
      std::erase_if(group, [&](std::uint32_t relay) {
        return hearing.changes.kinds[relay] != kind || hearing.charges.believed[relay] == 0 ||
               (kind == Kind::kNew && hearing.evidence.standing(relay).misses == 0);
      });
      const auto heed = [&](const Timing& timing) { return hearing.is_outsider(town, timing) ? kWhole : 0; };
      if (other_towns.vote_on(group, heed, kind == Kind::kNew ? kShift : 0) < kColluders) continue;
      for (const std::uint32_t relay : group) watched[relay] = true;
    }
  }
  return watched;
}

std::vector<bool> find_untried(const Evidence& evidence, const Cohorts& cohorts) {
  const auto is_seated = [&](std::uint32_t relay) { return evidence.relays[relay].seated; };
  const auto is_present = [&](std::uint32_t relay) { return cohorts.cohort_of[relay] != Cohorts::kNone; };
  const auto is_missing = [&](std::uint32_t relay) {
    const Evidence::Relay& seen = evidence.relays[relay];
    return seen.witness && !seen.filed && !is_present(relay) && evidence.standing(relay).unheard < kMemory;
  };
  std::vector<bool> untried;
  for (const std::vector<std::uint32_t>& town : evidence.towns.relays) {
    untried.push_back(evidence.is_thin() && std::ranges::none_of(town, is_seated) &&
                      kWhole * std::ranges::count_if(town, is_missing) >=
                          least_allowance(kWhole * std::ranges::count_if(town, is_present)));
  }
  return untried;
}

}  // namespace

// A relay without a seat is also held to the mean of its last votes, so that it cannot wait for a lucky panel.
Hearing::Hearing(const LatencyModel& model, std::span<const Subject> subjects, const Draw& draw,
                 const Measurements& measurements)
    : evidence(model, subjects, draw, measurements),
      changes(evidence),
      cohorts(evidence, changes),
      charges(charge(evidence, changes, cohorts)),
      local_cohorts(local_cohorts_of(evidence, cohorts)),
      watched(find_watched(*this)),
      untried(find_untried(evidence, cohorts)) {
  votes = map_indices(evidence.size(), [&](std::uint32_t relay) { return vote_on(*this, relay, kWhole); });
  const Share bar = bar_of(evidence);
  allow_for_lines(*this, bar, votes);
  ration_newcomers(*this, bar + kBar, votes);
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const Standing& standing = evidence.standing(relay);
    const bool is_trusted = charges.believed[relay] != 0 || is_stray_witness(*this, relay);
    const Share vote = standing.seated || charges.believed[relay] != 0
                           ? votes[relay]
                           : std::min(votes[relay], standing.mean_vote_with(votes[relay]));
    const Share needed = bars.emplace_back(is_trusted ? bar : bar + kBar);
    const Explanation::Obstacle obstacle = obstacles.emplace_back([&] {
      using enum Explanation::Obstacle;
      const bool is_known = standing.seated && !standing.moved && evidence.subjects[relay].families != kIpv6 &&
                            !evidence.relays[relay].lost_ipv6;
      if (evidence.relays[relay].has_rare_family && !is_known) return kRareFamily;
      if (vote < needed) return votes[relay] < needed ? kNone : kPastVotes;
      return jury_refuses(*this, relay) ? kJury : kNone;
    }());
    passes.push_back(evidence.relays[relay].valid && vote >= needed && obstacle == Explanation::Obstacle::kNone);
  }
  Objections objections = find_objections(*this);
  objected = find_unproved(*this, objections);
  upheld = std::move(objections.upheld);
  objectors = std::move(objections.objectors);
}

// Escorts would be in the town's own country or cohort, unless that is too large for them to be much of it.
bool Hearing::is_outsider(std::uint32_t town, const Timing& timing) const {
  return timing.km >= kNextKm && (timing.abroad || evidence.relays[timing.partner].in_large_country) &&
         !std::ranges::binary_search(local_cohorts[town], cohorts.cohort_of[timing.partner]);
}

// A relay could feign its line, so only half of it is allowed for. A seat counts only what is new to it.
Ticks Hearing::rift_of(std::uint32_t witness, std::uint32_t relay, Ticks time, const Timing& timing) const {
  if (changes.is_own_doing(witness, relay)) return 0;
  const Ticks rift =
      time - evidence.fastest(timing.km) - evidence.relays[witness].line - evidence.relays[relay].line / 2;
  return changes.kinds[witness] == Kind::kNew ? rift : std::min(rift, changes.news(witness, relay, time, timing));
}

bool Hearing::is_slow_at_home(std::uint32_t relay) const {
  if (changes.kinds[relay] == Kind::kSteady) return false;
  Mean slow;
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (timing.km < kTownKm && may_vote(relay, timing))
      slow.add(evidence.testimony(timing) - evidence.relays[relay].line > kSlowestLine + kShift ? kWhole : 0, kVoice);
  }
  return slow.share() > 2 * kBar;
}

bool Hearing::is_late(std::uint32_t relay) const {
  Mean lateness;
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (timing.km >= kNextKm && timing.km < kFalseKm && may_vote(relay, timing))
      lateness.add(changes.lateness(relay, timing), kVoice);
  }
  return lateness.share() > 2 * kLag;
}

// A relay's own country counts for less, since escorts would be there. Slander cannot bar an anchor abroad.
Share Hearing::heed_elsewhere(const Timing& timing, const std::vector<bool>& barred) const {
  if (timing.km < kNextKm) return 0;
  const bool is_barred = !barred.empty() && barred[timing.partner];
  if (!timing.abroad) return is_barred ? 0 : kFaint;
  return is_barred && !cohorts.is_anchor(cohorts.cohort_of[timing.partner]) ? 0 : kWhole;
}

// One that has just come, or is trying again, is not settled.
bool Hearing::is_proved_elsewhere(std::uint32_t relay, const std::vector<bool>& barred) const {
  const Standing& standing = evidence.standing(relay);
  const bool is_settled =
      watched[relay] || (standing.seated ? !changes.has_left[relay] : standing.witness && standing.misses == 0);
  return is_settled ? vote_elsewhere(*this, relay, barred, kShift) >= kColluders
                    : is_proved_without_grace(relay, barred);
}

bool Hearing::is_proved_without_grace(std::uint32_t relay, const std::vector<bool>& barred) const {
  return vote_elsewhere(*this, relay, barred, 0) >= 2 * kColluders;
}

// Near other countries it need not, since they would find most far hosts late.
bool Hearing::must_wait(std::uint32_t relay) const {
  if (!untried[evidence.towns.town_of[relay]] || !passes[relay] || objected[relay]) return false;
  const std::uint32_t cohort = cohorts.cohort_of[relay];
  const auto is_next_door = [&](const Timing& timing) {
    return is_believed(timing) && timing.abroad && timing.km < kRegionKm / 2;
  };
  return (cohort == Cohorts::kNone || !cohorts.is_anchor(cohort)) &&
         std::ranges::none_of(evidence.timings_of(relay), is_next_door) && !is_proved_elsewhere(relay);
}

bool Hearing::is_placed_by_jury(std::uint32_t relay) const {
  scoring::Tally tally(evidence.rivals);
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (timing.juror && timing.heard && timing.km >= kNextKm && timing.km < kRegionKm)
      tally.add(timing.offset, evidence.testimony(timing), kVoice);
  }
  return 2 * tally.proof() >= kWhole;
}

}  // namespace driftway::rule4
