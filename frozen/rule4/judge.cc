#include "frozen/rule4/findings.h"
#include "frozen/rule4/record.h"
#include "frozen/rule4/rule4.h"

namespace driftway::rule4 {
namespace {

// Each relay counts alike, and only by its own report, so nobody who is dead or silent takes another's away. Half of
// the roster is few enough that the colluders have no veto, and so many that they are under a third of those heard.
bool is_complete(std::span<const Subject> subjects, const Schedule& schedule, const Measurements& measurements) {
  const std::size_t relays = schedule.first.size() - 1;
  std::size_t paired = 0;
  std::size_t measured = 0;
  for (RelayIndex relay; relay.value < relays; ++relay.value) {
    if (subjects[relay.value].is_replaced) continue;
    const auto own = schedule.part_of(measurements, relay);
    const auto answers = std::ranges::count_if(own, &RoundTrip::answered);
    paired += own.empty() ? 0 : 1;  // A few witnesses cannot serve a crowd of newcomers at once.
    measured += answers > 0 && 4 * answers >= std::ssize(own) ? 1 : 0;
  }
  return relays == 1 || 2 * measured > paired;
}

}  // namespace

Judgement judgement_of(const LatencyModel& model, const Hearing& hearing, const Draw& draw,
                       const Measurements& measurements, Epoch epoch) {
  const Proofs proofs(hearing.evidence, draw);
  Judgement judgement{.complete = true};
  judgement.findings = findings_of(model, hearing, proofs);
  judgement.standings = record(hearing, draw, measurements, judgement.findings, epoch);
  for (std::uint32_t relay = 0; relay < hearing.evidence.size(); ++relay) {
    Finding& finding = judgement.findings[relay];
    const bool verified = finding.status == Status::kVerified;
    finding.since = judgement.standings[relay].verified_since;
    judgement.proven.push_back(finding.basis != Basis::kNone && proofs.is_proven(relay));
    if (judgement.proven.back()) finding.basis = Basis::kProven;
    // Liars who hold a town place each other there. Whoever brings times that nobody drew has chosen the witnesses.
    if (verified && finding.basis < Basis::kOtherPlaces && !draw.panels.empty()) finding.countries.clear();
    judgement.vouched.push_back(verified ? vouched_families(hearing, relay) : 0);
  }
  return judgement;
}

Judgement judge(const LatencyModel& model, std::span<const Subject> subjects, const Draw& draw,
                const Measurements& measurements, Epoch epoch) {
  if (!draw.panels.empty() && !is_complete(subjects, draw.schedule, measurements)) {
    Judgement judgement;
    for (const Subject& subject : subjects) judgement.standings.push_back(subject.standing);
    return judgement;
  }
  return judgement_of(model, Hearing(model, subjects, draw, measurements), draw, measurements, epoch);
}

}  // namespace driftway::rule4
