#include <algorithm>

#include "audit/audit.h"
#include "audit/locate.h"
#include "audit/pairs.h"
#include "audit/vote.h"
#include "geo/zone_map.h"

namespace driftway {
namespace {

constexpr int kMostRecounts = 2;

bool has_enough(const AuditParameters& parameters, const Measurements& measurements) {
  const auto reaches = [&](auto which, std::size_t percent) {
    return 100 * static_cast<std::size_t>(std::ranges::count_if(measurements, which)) >= percent * measurements.size();
  };
  return reaches(&RoundTrip::asked, parameters.least_asked_percent) &&
         reaches(&RoundTrip::answered, parameters.least_answered_percent);
}

// A witness that this epoch refutes does not vote in it, so it is struck from `believed`.
std::vector<Tally> count_without_refuted(const Vote& vote, std::vector<bool>& believed) {
  for (int recounts = 0;; ++recounts) {
    std::vector<Tally> tallies = vote.count(believed);
    const std::vector<bool> before = believed;
    for (std::size_t relay = 0; relay < believed.size(); ++relay) {
      if (tallies[relay].refuted) believed[relay] = false;
    }
    if (believed == before || recounts == kMostRecounts) return tallies;
  }
}

// Why a claim cannot be put to the vote, if it cannot.
std::optional<Reason> obstacle(const Claim& claim, std::span<const RoundTrip> heard) {
  if (!in_country(claim)) return Reason::kOutsideCountry;
  if (std::ranges::none_of(heard, &RoundTrip::asked)) return Reason::kTooFewWitnesses;
  if (std::ranges::none_of(heard, &RoundTrip::answered)) return Reason::kOffline;
  return std::nullopt;
}

Reason outcome(const AuditParameters& parameters, const Tally& tally, std::uint8_t pooled_percent) {
  if (tally.refuted) return Reason::kContradicted;
  if (tally.support_percent >= parameters.verify_now_percent && pooled_percent >= parameters.verify_pooled_percent) {
    return Reason::kSupported;
  }
  return tally.has_witnesses ? Reason::kInconclusive : Reason::kTooFewWitnesses;
}

Status status_of(Reason reason) {
  if (reason == Reason::kSupported) return Status::kVerified;
  return reason == Reason::kContradicted || reason == Reason::kOutsideCountry ? Status::kRejected : Status::kUnverified;
}

std::uint8_t pool(const AuditParameters& parameters, std::optional<std::uint8_t> before, std::uint8_t now) {
  const int memory = parameters.memory_percent;
  return static_cast<std::uint8_t>((before.value_or(now) * memory + now * (100 - memory) + 50) / 100);
}

void advance(const AuditParameters& parameters, Status status, Epoch epoch, Standing& standing) {
  if (status != Status::kVerified) {
    standing.streak = 0;
    standing.verified_since.reset();
    if (status == Status::kRejected) standing.witness = false;
    return;
  }
  if (!standing.verified_since) standing.verified_since = epoch;
  if (standing.streak < parameters.epochs_to_standing) ++standing.streak;
  if (standing.streak >= parameters.epochs_to_standing) standing.witness = true;
}

}  // namespace

Judgement judge(const AuditParameters& parameters, std::span<const Subject> subjects, const Schedule& schedule,
                const Measurements& measurements, Epoch epoch) {
  Judgement judgement{.complete = has_enough(parameters, measurements)};
  for (const Subject& subject : subjects) judgement.standings.push_back(subject.standing);
  if (!judgement.complete) return judgement;

  std::vector<bool> believed;
  for (const Subject& subject : subjects) believed.push_back(subject.standing.witness && in_country(subject.claim));
  const Measurements heard = incoming(schedule, measurements);
  const Towns towns(subjects);
  const std::vector<Tally> tallies = count_without_refuted(Vote(parameters, towns, schedule, heard), believed);
  std::vector<Location> locations = locate(parameters.model, subjects, schedule, heard, believed);

  for (std::uint32_t relay = 0; relay < subjects.size(); ++relay) {
    Standing& standing = judgement.standings[relay];
    Finding finding{.estimate = locations[relay].estimate, .countries = std::move(locations[relay].countries)};
    const auto about_it = std::span(heard).subspan(schedule.first[relay], schedule.partners_of({relay}).size());
    if (const std::optional<Reason> reason = obstacle(subjects[relay].claim, about_it)) {
      finding.reason = *reason;
    } else {
      finding.score_percent = tallies[relay].support_percent;
      standing.pooled_percent = pool(parameters, standing.pooled_percent, finding.score_percent);
      finding.reason = outcome(parameters, tallies[relay], *standing.pooled_percent);
    }
    finding.status = status_of(finding.reason);
    if (finding.status == Status::kVerified) finding.margin = tallies[relay].margin;
    advance(parameters, finding.status, epoch, standing);
    finding.since = standing.verified_since;
    judgement.findings.push_back(std::move(finding));
  }
  return judgement;
}

}  // namespace driftway
