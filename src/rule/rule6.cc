#include "rule/rule6.h"

#include <algorithm>

#include "base/widest.h"
#include "rule/findings.h"
#include "rule/panels.h"

namespace driftway::rule6 {

// Each relay counts only by its own report, so nobody who is dead or silent takes another's away. Half of the roster is
// few enough that the colluders have no veto, and so many that they are under a third of those heard. Colluders have
// time to ask all their partners, so for that the honest must ask two fifths of theirs.
DRIFTWAY_WIDEST bool is_complete(const Schedule& schedule, const Measurements& measurements,
                                 std::span<const Subject> subjects) {
  const std::size_t relays = schedule.first.size() - 1;
  std::size_t expected = 0;
  std::size_t measured = 0;
  for (RelayIndex relay; relay.value < relays; ++relay.value) {
    if (!subjects.empty() && !subjects[relay.value].is_expected) continue;
    ++expected;
    const auto own = schedule.part_of(measurements, relay);
    const auto answers = std::ranges::count_if(own, [](RoundTrip time) { return time.answered(); });
    const auto asked = std::ranges::count_if(own, [](RoundTrip time) { return time.asked(); });
    measured += answers > 0 && 4 * answers >= std::ssize(own) && 5 * asked >= 2 * std::ssize(own) ? 1 : 0;
  }
  return relays == 1 || 2 * measured > expected;
}

Judge::Judge(LatencyModel model, const Weights& weights, std::vector<Subject> subjects, Draw drawn, Epoch epoch)
    : model_(std::move(model)),
      weights_(weights),
      subjects_(std::move(subjects)),
      draw_(std::move(drawn)),
      epoch_(epoch) {
  for (const Subject& subject : subjects_)
    proofs_left_.emplace_back(subject.standing.record.proof_left, subject.standing.repute.proof_left);
  age_proofs(subjects_, epoch);
  docket_ = std::make_shared<const Docket>(model_, subjects_, draw_);
}

Judgement Judge::operator()(const Measurements& measurements) const {
  Judgement judgement{.complete = is_complete(draw_.schedule, measurements, subjects_)};
  if (!judgement.complete) {
    for (auto left = proofs_left_.begin(); const Subject& subject : subjects_) {
      Standing& standing = judgement.standings.emplace_back(subject.standing);
      std::tie(standing.record.proof_left, standing.repute.proof_left) = *left++;
    }
    return judgement;
  }
  const Evidence evidence(docket_, measurements);
  const Hearing hearing(evidence, weights_);
  judgement.findings = findings_of(model_, hearing);
  judgement.standings = aged_standings(evidence);
  for (std::uint32_t relay = 0; relay < subjects_.size(); ++relay) {
    Finding& finding = judgement.findings[relay];
    Standing& standing = judgement.standings[relay];
    const bool is_verified = finding.status == Status::kVerified;
    standing.judged_in = epoch_;
    standing.record = hearing.records[relay];
    standing.repute = with_finding(hearing.reputes[relay], is_verified, epoch_);
    finding.since = standing.repute.verified_since;
    judgement.vouched.push_back(is_verified ? standing.repute.proved_on : 0);
  }
  judgement.notes = std::make_shared<const Notes>(hearing.notes());
  return judgement;
}

Judgement judge(const LatencyModel& model, const Weights& weights, std::span<const Subject> subjects, const Draw& drawn,
                const Measurements& measurements, Epoch epoch) {
  return Judge(model, weights, {subjects.begin(), subjects.end()}, drawn, epoch)(measurements);
}

}  // namespace driftway::rule6
