// The verdict: a hearing of this epoch's times (hearing.h), and then what it does to each relay's standing.
#include "frozen/rule1/judge.h"

#include <algorithm>
#include <limits>

#include "base/parallel.h"
#include "frozen/rule1/rule1.h"
#include "frozen/rule2/by_town.h"

namespace driftway::rule1 {
namespace {

// Each relay counts alike, however many partners it has. Otherwise whoever holds the busiest witnesses could veto an
// epoch by withholding their reports.
bool reaches(const Schedule& schedule, const Measurements& measurements, auto which, std::uint64_t percent) {
  constexpr std::uint64_t kOneRelay = 1'000'000;
  std::uint64_t reached = 0;
  std::uint64_t possible = 0;
  for (RelayIndex relay; relay.value + 1 < schedule.first.size(); ++relay.value) {
    const auto own = schedule.part_of(measurements, relay);
    if (own.empty()) continue;
    reached += kOneRelay * static_cast<std::uint64_t>(std::ranges::count_if(own, which)) / own.size();
    possible += kOneRelay;
  }
  return 100 * reached >= percent * possible;
}

// A congested line makes a relay slow with everybody for an hour, and so does a move. The first is rare and the
// second pays only in numbers, so steady relays keep their verdict for that hour if they are few.
void carry_over(std::span<const Subject> subjects, std::vector<Finding>& findings) {
  std::vector<Finding*> lapsed;
  for (std::size_t relay = 0; relay < subjects.size(); ++relay) {
    const Standing& standing = subjects[relay].standing;
    const Reason reason = findings[relay].reason;
    if (standing.streak < kSteadyEpochs || !standing.verified_since) continue;
    if (reason == Reason::kInconclusive || reason == Reason::kTooFewWitnesses) lapsed.push_back(&findings[relay]);
  }
  if (kWhole * std::ssize(lapsed) > kMostCarried * std::ssize(subjects)) return;
  for (Finding* finding : lapsed) {
    finding->status = Status::kVerified;
    finding->reason = Reason::kCarriedOver;
    finding->within_km = kFalse.value;
    finding->basis = Basis::kOwnTown;
    finding->margin = 1;
  }
}

void increment(std::uint8_t& count) {
  if (count < std::numeric_limits<std::uint8_t>::max()) ++count;
}

// An epoch without evidence costs nothing but `since`, whether the relay was down or its witnesses were. Only a long
// run of contradictions costs a witness its standing.
void record(const AuditParameters& parameters, const Finding& finding, Epoch epoch, Standing& standing) {
  if (finding.status == Status::kVerified) {
    if (finding.reason == Reason::kCarriedOver) standing.streak = 0;
    // An outage may be all that lifted a refusal, so that epoch earns no benefit of the doubt in the next.
    if (standing.refusals == 0) increment(standing.streak);
    standing = {.witness = standing.witness,
                .verified_since = standing.verified_since.value_or(epoch),
                .streak = standing.streak};
    return;
  }
  standing.verified_since.reset();
  if (finding.reason == Reason::kOffline || finding.reason == Reason::kTooFewWitnesses) return;
  standing.streak = 0;
  increment(standing.refusals);
  if (finding.status == Status::kRejected || finding.reason == Reason::kInconclusive)
    increment(standing.contradictions);
  if (standing.contradictions >= parameters.epochs_to_dismissal) standing = {};
}

// The longest verified first, and only so fast in each town that a crowd of newcomers cannot soon outvote it.
void admit_witnesses(const AuditParameters& parameters, const Towns& towns, std::vector<Standing>& standings) {
  for (const std::vector<std::uint32_t>& town : towns.relays) {
    std::vector<std::uint32_t> waiting;
    std::size_t witnesses = 0;
    for (const std::uint32_t relay : town) {
      const Standing& standing = standings[relay];
      witnesses += standing.witness ? 1 : 0;
      if (!standing.witness && standing.streak >= parameters.epochs_to_standing) waiting.push_back(relay);
    }
    std::ranges::sort(waiting, {}, [&](std::uint32_t relay) { return std::pair(-standings[relay].streak, relay); });
    waiting.resize(std::min<std::size_t>(waiting.size(), 1 + witnesses / kGrowth));
    for (const std::uint32_t relay : waiting) standings[relay].witness = true;
  }
}

}  // namespace

bool has_enough(const AuditParameters& parameters, const Schedule& schedule, const Measurements& measurements) {
  return reaches(schedule, measurements, &RoundTrip::asked, parameters.least_asked_percent) &&
         reaches(schedule, measurements, &RoundTrip::answered, parameters.least_answered_percent);
}

Judgement judgement_of(const AuditParameters& parameters, const Hearing& hearing, Epoch epoch) {
  const Evidence& evidence = hearing.evidence;
  Judgement judgement{.complete = true};
  std::vector<Location> locations = locate(parameters.model, evidence, hearing.believed);
  judgement.findings = map_indices(
      evidence.size(), [&](std::uint32_t relay) { return hearing.finding_of(relay, std::move(locations[relay])); });
  carry_over(evidence.subjects, judgement.findings);
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    Finding& finding = judgement.findings[relay];
    Standing& standing = judgement.standings.emplace_back(evidence.subjects[relay].standing);
    record(parameters, finding, epoch, standing);
    finding.since = standing.verified_since;
    judgement.vouched.push_back(finding.status == Status::kVerified ? hearing.vouched_families(relay) : 0);
  }
  admit_witnesses(parameters, evidence.towns, judgement.standings);
  return judgement;
}

Judgement judge(const AuditParameters& parameters, std::span<const Subject> subjects, const Schedule& schedule,
                const Measurements& measurements, Epoch epoch) {
  if (!has_enough(parameters, schedule, measurements)) {
    Judgement unchanged;
    for (const Subject& subject : subjects) unchanged.standings.push_back(subject.standing);
    return unchanged;
  }
  const ByTown sorted(subjects, schedule, measurements);
  const Hearing hearing(parameters.model, sorted.subjects, sorted.schedule, sorted.measurements);
  return sorted.in_roster_order(judgement_of(parameters, hearing, epoch));
}

}  // namespace driftway::rule1
