#include "frozen/rule2/hearing.h"

#include <algorithm>
#include <ranges>

#include "base/parallel.h"
#include "frozen/rule2/record.h"
#include "frozen/rule2/veto.h"
#include "geo/zone_map.h"

namespace driftway::rule2 {
namespace {

std::vector<bool> find_believed(const Evidence& evidence, const Cohorts& cohorts, const Charges& charges,
                                const std::vector<bool>& vetoed) {
  std::vector<bool> believed(evidence.size());
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    believed[relay] = evidence.relays[relay].vouches && charges.accepted[cohorts.cohort_of[relay]] && !vetoed[relay];
  }
  return believed;
}

// By town: the address families that kQuickShare of the believed witnesses around it have, at each distance that votes
// count from. A newcomer with none of them would have picked its witnesses, and one colluder could be all of those.
std::vector<Families> find_common(const Evidence& evidence, const std::vector<bool>& believed) {
  const Towns& towns = evidence.towns;
  std::vector<Families> common(towns.centres.size());
  for (const Families family : {kIpv4, kIpv6}) {
    std::vector<std::int64_t> leads(towns.centres.size());
    for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
      const bool has_it = (evidence.subjects[relay].families & family) != 0;
      if (believed[relay]) leads[towns.town_of[relay]] += (has_it ? kWhole : 0) - kQuickShare;
    }
    for (std::size_t town = 0; town < leads.size(); ++town) {
      const auto is_common_within = [&](Kilometres reach) {
        const std::int64_t most = chord_squared(reach);
        std::int64_t lead = 0;
        for (std::size_t other = 0; other < leads.size(); ++other) {
          lead += chord_squared(towns.centres[town], towns.centres[other]) < most ? leads[other] : 0;
        }
        return lead >= 0;
      };
      if (std::ranges::all_of(std::array{kNextTown, kNear, kFalse}, is_common_within)) common[town] |= family;
    }
  }
  return common;
}

bool everybody(const Timing& /*timing*/) { return true; }

std::uint16_t within_km(const Vote& vote) {
  std::size_t circle = kFalseCircle;
  while (circle > 0 && vote.rules_out(circle - 1, kHighBar)) --circle;
  return static_cast<std::uint16_t>(kCirclesKm.at(circle));
}

}  // namespace

Hearing::Hearing(const LatencyModel& model, std::span<const Subject> subjects, const Schedule& schedule,
                 const Measurements& measurements)
    : evidence(model, subjects, schedule, measurements),
      cohorts(evidence),
      dissent(evidence, cohorts),
      charges(bring_charges(model, evidence, cohorts, dissent)),
      rivals(model, Rivals::Subject::kRelay),
      vetoed(find_vetoed(evidence, cohorts, dissent, charges, rivals)),
      believed(find_believed(evidence, cohorts, charges, vetoed)),
      common(find_common(evidence, believed)) {}

Ticks Hearing::testimony(std::uint32_t relay, const Timing& timing) const {
  return believed[timing.witness] ? evidence.testimony(timing, evidence.subjects[relay].standing.has_voice())
                                  : Timing::kSilence;
}

std::uint16_t Hearing::voice_of(std::uint32_t witness) const {
  return static_cast<std::uint16_t>(Rivals::kFullVoice * (believed[witness] ? kWhole : kDisbelievedVoice) / kWhole);
}

Vote Hearing::count(std::uint32_t relay, std::size_t first_circle, const auto& time_of, const auto& takes_part) const {
  Tally tally(rivals, first_circle);
  const auto add = [&](bool near) {
    for (const Timing& timing : evidence.timings_of(relay)) {
      if (!timing.votes() || timing.within(kNear) != near || !takes_part(timing)) continue;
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
  return count(relay, 0, [&](const Timing& timing) { return testimony(relay, timing); }, everybody);
}

std::int64_t Hearing::bar_for(std::uint32_t relay) const {
  const Standing& standing = evidence.subjects[relay].standing;
  return standing.has_voice() && !has_debt(standing) && !was_too_slow(standing) ? kLowBar : kHighBar;
}

bool Hearing::is_marginal(std::uint32_t relay) const {
  const auto time_of = [&](const Timing& timing) {
    return static_cast<Ticks>(testimony(relay, timing) * (kWhole + kLuck) / kWhole);
  };
  return !count(relay, kFalseCircle, time_of, everybody).proves(bar_for(relay));
}

bool Hearing::is_surrounded(std::uint32_t relay) const {
  std::uint32_t directions = 0;  // Twice round.
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!believed[timing.witness] || !timing.votes()) continue;
    const Kilometres aside{static_cast<std::int32_t>(square_root(square(timing.km) + square(kFalse.value)))};
    if (testimony(relay, timing) < evidence.fastest(aside))
      directions |= (1U << kDirections | 1U) << timing.offset.direction;
  }
  constexpr std::uint32_t kHalfTurn = (1U << (kDirections / 2 - 1)) - 1;  // Those strictly between two opposite ones.
  return std::ranges::all_of(std::views::iota(std::size_t{0}, kDirections),
                             [&](std::size_t first) { return (directions >> first & kHalfTurn) != 0; });
}

// A dead address answers only its friends, who can be most of its witnesses but not of the believed ones. Its own town
// decides only where no other asked.
bool Hearing::is_unreachable(std::uint32_t relay) const {
  std::array<std::optional<std::int64_t>, 2> leads;  // Of other towns, and of its own.
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!believed[timing.witness] || !timing.asked) continue;
    std::optional<std::int64_t>& lead = leads[timing.within(kTown) ? 1 : 0];
    lead = lead.value_or(0) + (timing.time == Timing::kSilence ? 0 : kWhole) - kLeastReach;
  }
  return leads[0].value_or(leads[1].value_or(0)) < 0;
}

// Why a relay is not verified, from the believed witnesses who really asked it. It is contradicted if several got an
// answer that is too slow, even if all that it is ever late by is its access line. A cohort's member is a party to a
// dispute, which only the proven can settle.
Reason Hearing::reason_against(std::uint32_t relay) const {
  constexpr std::uint32_t kSeveral = 3 * Tally::kOneWitness;
  const bool is_stray = cohorts.kind_of(relay) == Cohort::Kind::kStray;
  const auto counts = [&](const Timing& timing) { return believed[timing.witness] && timing.asked; };
  Ticks line = ticks_of(kCongested);
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (counts(timing) && !timing.impossible) line = std::clamp(timing.time - evidence.fastest({timing.km}), 0, line);
  }
  Tally asked(rivals);
  Tally answered(rivals);
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!counts(timing) || !timing.votes()) continue;
    const Ticks time = evidence.testimony(timing, true, line);
    asked.add(timing.offset, time, Rivals::kFullVoice);
    if (timing.time != Timing::kSilence && (is_stray || charges.proven[cohorts.cohort_of[timing.witness]])) {
      answered.add(timing.offset, time, Rivals::kFullVoice);
    }
  }
  const auto is_likelier = [&](Tally::Rival rival) {
    return answered.weight(rival) >= kSeveral && answered.share(rival) < kLowBar;
  };
  if (std::ranges::any_of(kFarRivals, is_likelier)) return Reason::kContradicted;
  if (!is_stray) return Reason::kContested;
  const auto is_unwatched = [&](Tally::Rival rival) { return asked.weight(rival) < Tally::kOneWitness; };
  return std::ranges::any_of(kFarRivals, is_unwatched) ? Reason::kTooFewWitnesses : Reason::kInconclusive;
}

bool Hearing::has_only_rare_families(std::uint32_t relay) const {
  const Subject& subject = evidence.subjects[relay];
  return !subject.standing.has_voice() && (subject.families & common[evidence.towns.town_of[relay]]) == 0;
}

Reason Hearing::reason_of(std::uint32_t relay, const Vote& vote) const {
  if (is_unreachable(relay)) return Reason::kOffline;
  if (has_only_rare_families(relay)) return Reason::kTooFewWitnesses;
  const bool is_stray = cohorts.kind_of(relay) == Cohort::Kind::kStray;
  if (is_stray ? vote.proves(bar_for(relay)) : charges.accepted[cohorts.cohort_of[relay]])
    return vetoed[relay] ? Reason::kContested : Reason::kSupported;
  return reason_against(relay);
}

Basis Hearing::basis_of(std::uint32_t relay) const {
  const auto is_elsewhere = [&](const Timing& timing) { return timing.from_other_town() && believed[timing.witness]; };
  if (std::ranges::none_of(evidence.timings_of(relay), is_elsewhere)) return Basis::kOwnTown;
  if (charges.proven[cohorts.cohort_of[relay]]) return Basis::kOtherPlaces;
  const auto time_of = [&](const Timing& timing) {
    return charges.proven[cohorts.cohort_of[timing.witness]] ? testimony(relay, timing) : Timing::kSilence;
  };
  const Vote vote = count(relay, kFalseCircle, time_of, everybody);
  return vote.proves(bar_for(relay)) ? Basis::kOtherPlaces : Basis::kOwnTown;
}

// The believed witnesses near it that found it quick.
std::int64_t Hearing::backers_of(std::uint32_t relay) const {
  return std::ranges::count_if(evidence.timings_of(relay), [this](const Timing& timing) {
    return timing.quick && timing.within(kNear) && believed[timing.witness];
  });
}

// The lowest bar's share of the backers whom not even the luckiest far host could have answered so fast.
std::uint16_t Hearing::margin_of(std::uint32_t relay) const {
  const std::int64_t sure = std::ranges::count_if(evidence.timings_of(relay), [this](const Timing& timing) {
    return timing.within(kNear) && believed[timing.witness] && evidence.is_quick(timing, kLuck);
  });
  return static_cast<std::uint16_t>(std::max(sure * kLowBar / kWhole, std::min<std::int64_t>(sure, 1)));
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
    const bool is_unrefuted = finding.reason == Reason::kSupported || finding.reason == Reason::kContested;
    if (is_unrefuted && !leaves_possible(location.countries, evidence.subjects[relay].claim.country)) {
      finding.reason = Reason::kOtherCountry;
    }
    // A relay that only stands with its cohort has no proof of its own to state.
    if (finding.reason == Reason::kSupported && vote.proves(kLowBar)) {
      finding.within_km = within_km(vote);
      finding.basis = basis_of(relay);
      finding.margin = margin_of(relay);
    }
  }
  finding.status = status_of(finding.reason);
  finding.estimate = location.estimate;
  // A cable that beats the model draws the region too tight, and a verified claim shows that it did.
  if (finding.status == Status::kVerified && finding.estimate) {
    constexpr int kRoundingKm = 9;  // Of the claim to the grid, and of the distance.
    Estimate& estimate = *finding.estimate;
    const Kilometres apart = distance(estimate.position, evidence.subjects[relay].claim.position);
    if (apart.value > estimate.radius_km) estimate.radius_km = std::min(apart + kRoundingKm, kFarthest).value;
  }
  finding.countries = std::move(location.countries);
  return finding;
}

// One family is always vouched for: the one that its own witnesses prove, or else that most of its backers share. The
// other must be proven too. It needs twice the colluders' share of the backers, or colluders who alone have it would
// vouch for each other, and its own witnesses must not be the ones who object.
Families Hearing::vouched_families(std::uint32_t relay) const {
  const Families own = evidence.subjects[relay].families;
  if (own != (kIpv4 | kIpv6)) return own;
  const bool has_near_backer = backers_of(relay) > 0;
  struct Count {
    bool proven = false;
    std::int64_t backers = 0;
    std::int64_t witnesses = 0;
  };
  // Such a witness has no say on an IPv6 address. One answer refutes that, since colluders can withhold all of theirs.
  const auto has_broken_ipv6 = [&](std::uint32_t witness) {
    return std::ranges::none_of(evidence.timings_of(witness), [&](const Timing& timing) {
      const bool is_over_ipv6 = (evidence.subjects[timing.witness].families & kIpv6) != 0 && !timing.ipv6_silent;
      return is_over_ipv6 && timing.time != Timing::kSilence;
    });
  };
  const auto among = [&](Families families) {
    const auto has_it = [&](const Timing& timing) {
      if (families != kIpv4 && timing.ipv6_silent && has_broken_ipv6(timing.witness)) return false;
      return (evidence.subjects[timing.witness].families & families) != 0;
    };
    const auto is_silent = [&](const Timing& timing) { return families == kIpv6 && timing.ipv6_silent; };
    const auto time_of = [&](const Timing& timing) {
      return is_silent(timing) ? Timing::kSilence : testimony(relay, timing);
    };
    Count counted{.proven = count(relay, kFalseCircle, time_of, has_it).proves(bar_for(relay))};
    for (const Timing& timing : evidence.timings_of(relay)) {
      if (!believed[timing.witness] || !has_it(timing) || (has_near_backer && !timing.within(kNear))) continue;
      ++counted.witnesses;
      counted.backers += !is_silent(timing) && (has_near_backer ? timing.quick : !timing.late) ? 1 : 0;
    }
    return counted;
  };
  const Count all = among(own);
  const Count ipv4 = among(kIpv4);
  const Count ipv6 = among(kIpv6);
  const auto is_backed = [&](const Count& one) {
    return one.proven && one.backers > 0 && 3 * one.backers >= all.backers;
  };
  const bool ipv4_first = std::pair(is_backed(ipv4), ipv4.backers) >= std::pair(is_backed(ipv6), ipv6.backers);
  const Count& other = ipv4_first ? ipv6 : ipv4;
  if (is_backed(other) && 4 * other.backers * all.witnesses >= 3 * all.backers * other.witnesses) return own;
  return ipv4_first ? kIpv4 : kIpv6;
}

}  // namespace driftway::rule2
