// Step 5: whoever does not stand with a cohort needs the vote of the believed witnesses against every rival.
#include "frozen/rule3/hearing.h"

#include "base/parallel.h"

namespace driftway::rule3 {
namespace {

bool is_stray_witness(const Hearing& hearing, std::uint32_t relay) {
  return hearing.evidence.standing(relay).witness && hearing.cohorts.cohort_of[relay] == Cohorts::kNone;
}

// Bad routes to other towns can drown the word of a newcomer's own, so that also counts alone, at two thirds.
Share vote_on(const Hearing& hearing, std::uint32_t relay, Share slack) {
  const Evidence& evidence = hearing.evidence;
  if (hearing.charges.believed[relay] != 0 && !hearing.has_arrived(relay)) return kWhole;
  const std::uint32_t side = hearing.cohorts.side_of[relay];
  if (side != Cohorts::kNone && hearing.charges.of_side[side].refuses()) return 0;  // Its own cohort would vote it in.
  scoring::Tally all(evidence.rivals);
  scoring::Tally town(evidence.rivals);
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!hearing.may_vote(relay, timing) || hearing.changes.kinds[timing.partner] == Kind::kMoved) continue;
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
      if (std::ssize(marginal[seated]) > kChance + believed / (seated ? 2 : kGrowth)) continue;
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
// placed to tell it from some rival, and few do, with its line taken off.
bool jury_refuses(const Hearing& hearing, std::uint32_t relay) {
  const Evidence& evidence = hearing.evidence;
  scoring::Tally tally(evidence.rivals);
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!timing.juror || !hearing.may_vote(relay, timing)) continue;
    tally.add(timing.offset, evidence.testimony(timing) - evidence.relays[relay].line, kVoice);
  }
  return std::ranges::any_of(scoring::kFarRivals, [&](scoring::Tally::Rival rival) {
    return tally.weight(rival) >= 3 * kFew / 2 * scoring::Tally::kOneWitness && tally.share(rival) < kQuick;
  });
}

// By town: the families that a good part of the witnesses in it and near it have. With any other, a relay could choose
// an address that only its friends can time.
std::vector<Families> common_families(const Evidence& evidence) {
  const Towns& towns = evidence.towns;
  const std::int64_t reach = chord_squared(Kilometres{kNearKm});
  std::vector<Families> common(towns.size());
  for (const Families family : {kIpv4, kIpv6}) {
    std::vector<Share> leads(towns.size());
    for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
      if (evidence.standing(relay).witness)
        leads[towns.town_of[relay]] += (evidence.subjects[relay].families & family) != 0 ? kWhole - kBar : -kBar;
    }
    for (std::uint32_t town = 0; town < towns.size(); ++town) {
      Share near = 0;
      for (std::uint32_t other = 0; other < towns.size(); ++other)
        near += chord_squared(towns.centres[town], towns.centres[other]) < reach ? leads[other] : 0;
      if (std::min(leads[town], near) >= 0) common[town] |= family;
    }
  }
  return common;
}

// The fewer witnesses report, the larger a part of them the colluders can be.
Share bar_of(const Evidence& evidence) {
  return std::max(kBar, times(times(kColluders, kSlack), share_of(kWhole, evidence.turnout)));
}

}  // namespace

// A relay without a seat is also held to the mean of its last votes, so that it cannot wait for a lucky panel.
Hearing::Hearing(const LatencyModel& model, std::span<const Subject> subjects, const Draw& draw,
                 const Measurements& measurements)
    : evidence(model, subjects, draw, measurements),
      changes(evidence),
      cohorts(evidence, changes),
      charges(charge(evidence, changes, cohorts)) {
  votes = map_indices(evidence.size(), [&](std::uint32_t relay) { return vote_on(*this, relay, kWhole); });
  const Share bar = bar_of(evidence);
  allow_for_lines(*this, bar, votes);
  ration_newcomers(*this, bar + kBar, votes);
  const std::vector<Families> common = common_families(evidence);
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const Standing& standing = evidence.standing(relay);
    const bool is_trusted = charges.believed[relay] != 0 || is_stray_witness(*this, relay);
    const Share vote = standing.seated || charges.believed[relay] != 0
                           ? votes[relay]
                           : std::min(votes[relay], standing.mean_vote_with(votes[relay]));
    const bool has_common_family = (evidence.subjects[relay].families & common[evidence.towns.town_of[relay]]) != 0;
    const Share needed = bars.emplace_back(is_trusted ? bar : bar + kBar);
    const Explanation::Obstacle obstacle = obstacles.emplace_back([&] {
      using enum Explanation::Obstacle;
      if (!has_common_family && (!standing.seated || standing.moved)) return kRareFamily;
      if (vote < needed) return votes[relay] < needed ? kNone : kPastVotes;
      return jury_refuses(*this, relay) ? kJury : kNone;
    }());
    passes.push_back(evidence.relays[relay].valid && vote >= needed && obstacle == Explanation::Obstacle::kNone);
  }
  Objections objections = find_objections(*this);
  objected = std::move(objections.objected);
  objectors = std::move(objections.objectors);
}

// A relay's own country counts for less, since escorts would be there. Slander cannot bar an anchor abroad.
Share Hearing::heed_elsewhere(const Timing& timing, const std::vector<bool>& barred) const {
  if (timing.km < kNextKm) return 0;
  const bool is_barred = !barred.empty() && barred[timing.partner];
  if (!timing.abroad) return is_barred ? 0 : kFaint;
  return is_barred && !cohorts.is_anchor(cohorts.cohort_of[timing.partner]) ? 0 : kWhole;
}

// One that has just come, or is trying again, gets no grace and needs more.
Share Hearing::proof_elsewhere(std::uint32_t relay, const std::vector<bool>& barred) const {
  const Standing& standing = evidence.standing(relay);
  const bool is_settled =
      standing.seated ? changes.kinds[relay] == Kind::kSteady : standing.witness && standing.misses == 0;
  scoring::Tally tally(evidence.faint_rivals);
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!may_vote(relay, timing)) continue;
    const std::int64_t voice = times(kVoice, heed_elsewhere(timing, barred));
    if (voice > 0) tally.add(timing.offset, evidence.testimony(timing) - (is_settled ? kShift : 0), voice);
  }
  return ramp(tally.proof(), (is_settled ? 1 : 2) * kColluders);
}

}  // namespace driftway::rule3
