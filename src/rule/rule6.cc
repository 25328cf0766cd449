#include "rule/rule6.h"

#include <algorithm>

#include "rule/findings.h"
#include "rule/panels.h"

namespace driftway::rule6 {

// Each relay counts only by its own report, so nobody who is dead or silent takes another's away. Half of the roster is
// few enough that the colluders have no veto, and so many that they are under a third of those heard. Colluders have
// time to ask all their partners, so for that the honest must ask two fifths of theirs.
bool is_complete(const Schedule& schedule, const Measurements& measurements, std::span<const Subject> subjects) {
  const std::size_t relays = schedule.first.size() - 1;
  std::size_t expected = 0;
  std::size_t measured = 0;
  for (RelayIndex relay; relay.value < relays; ++relay.value) {
    if (!subjects.empty() && !subjects[relay.value].is_expected) continue;
    ++expected;
    const auto own = schedule.part_of(measurements, relay);
    const auto answers = std::ranges::count_if(own, &RoundTrip::answered);
    const auto asked = std::ranges::count_if(own, &RoundTrip::asked);
    measured += answers > 0 && 4 * answers >= std::ssize(own) && 5 * asked >= 2 * std::ssize(own) ? 1 : 0;
  }
  return relays == 1 || 2 * measured > expected;
}

Judgement judge(const LatencyModel& model, const Weights& weights, std::span<const Subject> subjects, const Draw& drawn,
                const Measurements& measurements, Epoch epoch) {
  Judgement judgement{.complete = is_complete(drawn.schedule, measurements, subjects)};
  if (!judgement.complete) {
    for (const Subject& subject : subjects) judgement.standings.push_back(subject.standing);
    return judgement;
  }
  std::vector<Subject> aged(subjects.begin(), subjects.end());
  age_proofs(aged, epoch);
  const Evidence evidence(model, aged, drawn, measurements);
  const Hearing hearing(evidence, weights);
  judgement.findings = findings_of(model, hearing);
  judgement.standings = aged_standings(evidence);
  for (std::uint32_t relay = 0; relay < subjects.size(); ++relay) {
    Finding& finding = judgement.findings[relay];
    Standing& standing = judgement.standings[relay];
    const bool is_verified = finding.status == Status::kVerified;
    standing.judged_in = epoch;
    standing.record = hearing.records[relay];
    standing.repute = with_finding(hearing.reputes[relay], is_verified, epoch);
    finding.since = standing.repute.verified_since;
    judgement.vouched.push_back(is_verified ? standing.repute.proved_on : 0);
  }
  judgement.notes = std::make_shared<const Notes>(hearing.notes());
  return judgement;
}

}  // namespace driftway::rule6
