#include "frozen/rule1/hearing.h"

#include <algorithm>

#include "frozen/rule1/veto.h"
#include "geo/zone_map.h"

namespace driftway::rule1 {
namespace {

std::vector<bool> find_believed(const Evidence& evidence, const Cohorts& cohorts, const Charges& charges) {
  std::vector<bool> believed(evidence.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    believed[relay] = evidence.relays[relay].testifies && charges.accepted[cohorts.cohort_of[relay]];
  }
  return believed;
}

std::uint16_t within_km(const Vote& vote) {
  std::size_t circle = kFalseCircle;
  while (circle > 0 && vote.rules_out(circle - 1, kHighBar)) --circle;
  return static_cast<std::uint16_t>(kCirclesKm.at(circle));
}

bool leaves_possible(const Location& location, Country claimed) {
  return !location.estimate ||
         std::ranges::any_of(location.countries, [claimed](Country place) { return counts_under(place, claimed); });
}

}  // namespace

Hearing::Hearing(const LatencyModel& model, std::span<const Subject> subjects, const Schedule& schedule,
                 const Measurements& measurements)
    : evidence(model, subjects, schedule, measurements),
      cohorts(evidence),
      dissent(evidence, cohorts),
      charges(bring_charges(model, evidence, cohorts, dissent)),
      rivals(model, Rivals::Subject::kRelay),
      believed(find_believed(evidence, cohorts, charges)),
      vetoed(find_vetoed(evidence, cohorts, believed)) {}

Ticks Hearing::testimony(std::uint32_t relay, const Timing& timing) const {
  return believed[timing.witness] ? evidence.testimony(timing, evidence.subjects[relay].standing.has_voice())
                                  : Timing::kSilence;
}

std::uint16_t Hearing::voice_of(std::uint32_t witness) const {
  return static_cast<std::uint16_t>(Rivals::kFullVoice * (believed[witness] ? kWhole : kDisbelievedVoice) / kWhole);
}

Vote Hearing::count(std::uint32_t relay, std::size_t first_circle, const auto& time_of) const {
  Tally tally(rivals, first_circle);
  const auto add = [&](bool near) {
    for (const Timing& timing : evidence.timings_of(relay)) {
      if (!timing.votes() || timing.within(kNear) != near) continue;
      tally.add(timing.offset, time_of(timing), voice_of(timing.witness));
    }
  };
  std::int64_t late_lead = 0;
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (believed[timing.witness] && timing.from_other_town()) late_lead += timing.late ? 1 : -1;
  }
  add(true);
  const std::optional<Tally> near = late_lead <= 0 ? std::optional(tally) : std::nullopt;
  add(false);
  return {tally, near};
}

Vote Hearing::vote_on(std::uint32_t relay) const {
  return count(relay, 0, [&](const Timing& timing) { return testimony(relay, timing); });
}

std::int64_t Hearing::bar_for(std::uint32_t relay) const {
  const Standing& standing = evidence.subjects[relay].standing;
  return standing.has_voice() && standing.refusals == 0 ? kLowBar : kHighBar;
}

// A dead address answers only its friends, who can be most of its witnesses but not of the believed ones.
bool Hearing::is_unreachable(std::uint32_t relay) const {
  std::int64_t lead = 0;
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!believed[timing.witness] || !timing.asked || timing.within(kTown)) continue;
    lead += (timing.time == Timing::kSilence ? 0 : kWhole) - kLeastReach;
  }
  return lead < 0;
}

// Why a relay is not verified, from the believed witnesses who really asked it. It is contradicted if several find it
// too slow, even if all that it is ever late by is its access line.
Reason Hearing::reason_against(std::uint32_t relay) const {
  constexpr std::uint32_t kSeveral = 3 * Tally::kOneWitness;
  const Ticks line = std::min(evidence.relays[relay].line, ticks_of(kCongested));
  Tally tally(rivals);
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!believed[timing.witness] || !timing.asked || !timing.votes()) continue;
    tally.add(timing.offset, evidence.testimony(timing, true, line), Rivals::kFullVoice);
  }
  const auto is_likelier = [&](Tally::Rival rival) {
    return tally.weight(rival) >= kSeveral && tally.share(rival) < kLowBar;
  };
  if (std::ranges::any_of(kFarRivals, is_likelier)) return Reason::kContradicted;
  if (cohorts.kind_of(relay) != Cohort::Kind::kStray) return Reason::kContested;
  const auto is_unwatched = [&](Tally::Rival rival) { return tally.weight(rival) < Tally::kOneWitness; };
  return std::ranges::any_of(kFarRivals, is_unwatched) ? Reason::kTooFewWitnesses : Reason::kInconclusive;
}

Reason Hearing::reason_of(std::uint32_t relay, const Vote& vote) const {
  if (is_unreachable(relay)) return Reason::kOffline;
  if (charges.accepted[cohorts.cohort_of[relay]]) return vetoed[relay] ? Reason::kContested : Reason::kSupported;
  if (cohorts.kind_of(relay) == Cohort::Kind::kStray && vote.proves(bar_for(relay))) return Reason::kSupported;
  return reason_against(relay);
}

Basis Hearing::basis_of(std::uint32_t relay) const {
  if (charges.proven[cohorts.cohort_of[relay]]) return Basis::kOtherPlaces;
  const Vote vote = count(relay, kFalseCircle, [&](const Timing& timing) {
    return charges.proven[cohorts.cohort_of[timing.witness]] ? testimony(relay, timing) : Timing::kSilence;
  });
  return vote.proves(bar_for(relay)) ? Basis::kOtherPlaces : Basis::kOwnTown;
}

// The believed witnesses near it that found it quick.
std::int64_t Hearing::backers_of(std::uint32_t relay) const {
  return std::ranges::count_if(evidence.timings_of(relay), [this](const Timing& timing) {
    return timing.quick && timing.within(kNear) && believed[timing.witness];
  });
}

// The lowest bar's share of its backers.
std::uint16_t Hearing::margin_of(std::uint32_t relay) const {
  return static_cast<std::uint16_t>(std::clamp<std::int64_t>(backers_of(relay) * kLowBar / kWhole, 1, kMostPartners));
}

Finding Hearing::finding_of(std::uint32_t relay, Location location) const {
  const Evidence::Relay& seen = evidence.relays[relay];
  Finding finding;
  if (!seen.in_country) {
    finding.reason = Reason::kOutsideCountry;
  } else if (!seen.up) {
    finding.reason = seen.asked ? Reason::kOffline : Reason::kTooFewWitnesses;
  } else {
    const Vote vote = vote_on(relay);
    finding.score_percent = static_cast<std::uint8_t>(100 * vote.all.proof() / kWhole);
    finding.reason = reason_of(relay, vote);
    if (finding.reason == Reason::kSupported && !leaves_possible(location, evidence.subjects[relay].claim.country)) {
      finding.reason = Reason::kOtherCountry;
    }
    if (finding.reason == Reason::kSupported) {
      finding.within_km = within_km(vote);
      finding.basis = basis_of(relay);
      finding.margin = margin_of(relay);
    }
  }
  finding.status = status_of(finding.reason);
  finding.estimate = location.estimate;
  finding.countries = std::move(location.countries);
  return finding;
}

// The family that most of its backers share is always vouched for. The other needs twice the colluders' share of them,
// or colluders who alone have it would vouch for each other, and its own witnesses must not be the ones who object.
Families Hearing::vouched_families(std::uint32_t relay) const {
  const Families own = evidence.subjects[relay].families;
  if (own != (kIpv4 | kIpv6)) return own;
  const auto timings = evidence.timings_of(relay);
  const bool has_near_backer = backers_of(relay) > 0;
  struct Count {
    std::int64_t witnesses = 0;
    std::int64_t backers = 0;
  };
  const auto among = [&](Families families) {
    Count counted;
    for (const Timing& timing : timings) {
      if (!believed[timing.witness] || (evidence.subjects[timing.witness].families & families) == 0) continue;
      if (has_near_backer && !timing.within(kNear)) continue;
      ++counted.witnesses;
      counted.backers += (has_near_backer ? timing.quick : !timing.late) ? 1 : 0;
    }
    return counted;
  };
  const Count all = among(own);
  const Families first = among(kIpv4).backers >= among(kIpv6).backers ? kIpv4 : kIpv6;
  const Count other = among(own ^ first);
  const bool stands = other.backers > 0 && 3 * other.backers >= all.backers &&
                      4 * other.backers * all.witnesses >= 3 * all.backers * other.witnesses;
  return stands ? own : first;
}

}  // namespace driftway::rule1
