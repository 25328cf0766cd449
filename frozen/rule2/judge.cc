// The verdict: a hearing of this epoch's times (hearing.h), and then what it does to each relay's standing.
// Release 0.3.0's docs/verdict.md states the rule and argues its bounds.
#include "frozen/rule2/judge.h"

#include <algorithm>
#include <ranges>

#include "base/parallel.h"
#include "frozen/rule2/by_town.h"
#include "frozen/rule2/record.h"

namespace driftway::rule2 {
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

// A slow home and the luckiest host just over kFalse away give the same times. Such homes are few and scattered, so a
// town may have only a few marginal strays, the longest verified. A witness can choose to be a stray, by filing
// nothing. Returns them all, by relay.
std::vector<int> ration_marginal(const Hearing& hearing, std::vector<Finding>& findings) {
  const Evidence& evidence = hearing.evidence;
  std::vector<int> marginal = map_indices(evidence.size(), [&](std::uint32_t relay) {
    const bool is_stray = hearing.cohorts.kind_of(relay) == Cohort::Kind::kStray;
    return is_stray && findings[relay].status == Status::kVerified && hearing.is_marginal(relay) ? 1 : 0;
  });
  for (const std::vector<std::uint32_t>& town : evidence.towns.relays) {
    const auto witnesses = std::ranges::count_if(town, [&](std::uint32_t relay) { return hearing.believed[relay]; });
    std::vector<std::uint32_t> waiting;
    std::ranges::copy_if(town, std::back_inserter(waiting), [&](std::uint32_t relay) { return marginal[relay] != 0; });
    std::ranges::sort(waiting, {},
                      [&](std::uint32_t relay) { return std::pair(-evidence.subjects[relay].standing.streak, relay); });
    for (const std::uint32_t relay : waiting | std::views::drop(1 + witnesses / kSlowHomes)) {
      Finding& finding = findings[relay];
      finding.status = Status::kUnverified;
      finding.reason = Reason::kInconclusive;
      finding.within_km = finding.margin = 0;
      finding.basis = Basis::kNone;
    }
  }
  return marginal;
}

// A congested line makes a relay slow with everybody for an hour, and so does a move. The first is rare and the
// second pays only in numbers, so steady relays keep their verdict for that hour if they are few.
void carry_over(std::span<const Subject> subjects, Epoch epoch, std::vector<Finding>& findings) {
  std::vector<Finding*> lapsed;
  for (std::size_t relay = 0; relay < subjects.size(); ++relay) {
    Finding& finding = findings[relay];
    if (finding.reason != Reason::kInconclusive || !is_steady(subjects[relay].standing, epoch)) continue;
    // Congestion only widens a region, so it cannot explain one that leaves out the claim.
    const Claim& claim = subjects[relay].claim;
    if (finding.estimate && distance(finding.estimate->position, claim.position).value > finding.estimate->radius_km)
      continue;
    if (leaves_possible(finding.countries, claim.country)) lapsed.push_back(&finding);
  }
  if (kWhole * std::ssize(lapsed) > kMostCarried * std::ssize(subjects)) return;
  for (Finding* finding : lapsed) {
    finding->status = Status::kVerified;
    finding->reason = Reason::kCarriedOver;
  }
}

// The longest verified first, and only so fast in each town that a crowd of newcomers cannot soon outvote it. The
// marginal wait, or each would make room for the next. A town's first witness must be surrounded, or newcomers on one
// machine could vouch for each other from town to town, to any distance.
void admit_witnesses(const AuditParameters& parameters, const Hearing& hearing, const std::vector<int>& marginal,
                     std::vector<Standing>& standings) {
  for (const std::vector<std::uint32_t>& town : hearing.evidence.towns.relays) {
    std::vector<std::uint32_t> waiting;
    std::size_t witnesses = 0;
    for (const std::uint32_t relay : town) {
      const Standing& standing = standings[relay];
      witnesses += standing.witness ? 1 : 0;
      if (!standing.witness && marginal[relay] == 0 && standing.streak >= parameters.epochs_to_standing)
        waiting.push_back(relay);
    }
    if (witnesses == 0) std::erase_if(waiting, [&](std::uint32_t relay) { return !hearing.is_surrounded(relay); });
    std::ranges::sort(waiting, {}, [&](std::uint32_t relay) { return std::pair(-standings[relay].streak, relay); });
    waiting.resize(std::min<std::size_t>(waiting.size(), 1 + witnesses / kGrowth));
    for (const std::uint32_t relay : waiting) admit(standings[relay]);
  }
}

// A town whose routes abroad are slow for a day loses all its witnesses, and then nobody can prove it. So they return,
// in credit, when other towns find them punctual. Only a proven witness there makes that needless, since any
// other may be a liar who waited. A liar gains nothing by this that it could not have kept by being offline.
void reinstate_witnesses(const Hearing& hearing, Judgement& judgement) {
  const Evidence& evidence = hearing.evidence;
  const auto is_proven = [&](std::uint32_t relay) {
    return hearing.believed[relay] && hearing.charges.proven[hearing.cohorts.cohort_of[relay]];
  };
  const auto is_punctual = [&](std::uint32_t relay) {
    std::int64_t lead = 0;
    for (const Timing& timing : evidence.timings_of(relay)) {
      if (hearing.believed[timing.witness] && timing.from_other_town())
        lead += kLateShare / 2 - (timing.late ? kWhole : 0);
    }
    return lead > 0;
  };
  for (const std::vector<std::uint32_t>& town : evidence.towns.relays) {
    if (std::ranges::any_of(town, is_proven)) continue;
    for (const std::uint32_t relay : town) {
      if (held_its_town(evidence.subjects[relay].standing) && is_punctual(relay)) reinstate(judgement.standings[relay]);
    }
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
  const std::vector<int> marginal = ration_marginal(hearing, judgement.findings);
  carry_over(evidence.subjects, epoch, judgement.findings);
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    Finding& finding = judgement.findings[relay];
    Standing& standing = judgement.standings.emplace_back(evidence.subjects[relay].standing);
    record_dissent(hearing.dissent.to_record(relay), epoch, standing);
    record(parameters, finding.reason, epoch, standing);
    finding.since = standing.verified_since;
    // Programs compare a verified relay's distance with their limit, so it must be true without a proof too.
    if (finding.status == Status::kVerified && finding.basis == Basis::kNone) finding.within_km = kFarthest.value;
    judgement.vouched.push_back(finding.status == Status::kVerified ? hearing.vouched_families(relay) : 0);
  }
  admit_witnesses(parameters, hearing, marginal, judgement.standings);
  reinstate_witnesses(hearing, judgement);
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

}  // namespace driftway::rule2
