// Step 5: whoever does not stand with a cohort needs the vote of the believed witnesses against every rival.
#include "rule3/hearing.h"

#include "base/parallel.h"

namespace driftway::rule3 {
namespace {

constexpr std::uint16_t kVoice = scoring::Rivals::kFullVoice;

Share vote_on(const Hearing& hearing, std::uint32_t relay, Share slack) {
  const Evidence& evidence = hearing.evidence;
  scoring::Tally tally(evidence.rivals);
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!hearing.is_believed(timing) || timing.km >= kRegionKm || hearing.changes.is_set_aside(relay, timing)) continue;
    tally.add(timing.offset, static_cast<Ticks>(evidence.testimony(timing) * kWhole / slack), kVoice);
  }
  return tally.proof();
}

// Its own country counts for less, since escorts would be there.
}  // namespace
Share Hearing::vote_elsewhere(std::uint32_t relay, const std::vector<bool>* troubled) const {
  const Hearing& hearing = *this;
  const Ticks grace = evidence.standing(relay).witness ? kGrace : 0;
  scoring::Tally tally(evidence.faint_rivals);
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!hearing.is_believed(timing) || timing.km < kNextKm || timing.km >= kRegionKm) continue;
    if (hearing.changes.is_set_aside(relay, timing)) continue;
    if (troubled != nullptr && (*troubled)[evidence.towns.town_of[timing.partner]] &&
        (kTroubledAbroad != 0 || !timing.abroad))
      continue;
    tally.add(timing.offset, evidence.testimony(timing) - grace, timing.abroad ? kVoice : kVoice * kDomestic / kWhole);
  }
  return tally.proof();
}

Hearing::Hearing(const LatencyModel& model, std::span<const Subject> subjects, const Draw& draw,
                 const Measurements& measurements)
    : evidence(model, subjects, draw, measurements), changes(evidence), cohorts(evidence, changes) {
  decide();
}
void Hearing::decide() {
  if (kStage != 2 || passes.empty()) charges = charge(evidence, changes, cohorts);
  passes.assign(evidence.size(), false);
  const auto is_stray_witness = [&](std::uint32_t relay) {
    return evidence.standing(relay).witness && cohorts.cohort_of[relay] == Cohorts::kNone;
  };
  votes = map_indices(evidence.size(), [&](std::uint32_t relay) {
    if (kLocate == 0 && charges.believed[relay] && changes.kinds[relay] != Kind::kMoved) return kWhole;
    const bool is_calm = charges.usual_dissent < kCalm || changes.kinds[relay] == Kind::kSteady;
    return vote_on(*this, relay, is_stray_witness(relay) && is_calm ? kSlack : kWhole);
  });
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const Standing& standing = evidence.standing(relay);
    const bool moved = changes.kinds[relay] == Kind::kMoved;
    const Share bar = !is_stray_witness(relay) && !charges.believed[relay] ? kNewBar : moved ? kMovedBar : kBar;
    const std::int64_t tries = standing.seated ? 0 : std::min<std::int64_t>(standing.misses, kProbation);
    const Share mean = (votes[relay] + tries * standing.mean_vote * kWhole / 100) / (tries + 1);
    passes[relay] =
        evidence.relays[relay].valid && ((charges.believed[relay] && !moved) || std::min(votes[relay], mean) >= bar);
  }
  objected = kStage == 1 ? std::vector<bool>(evidence.size()) : find_objected(*this);
}

}  // namespace driftway::rule3
