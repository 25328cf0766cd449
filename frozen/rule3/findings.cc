#include "frozen/rule3/findings.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <map>

#include "base/parallel.h"
#include "frozen/locate/locate_land.h"
#include "frozen/locate/locate_position.h"
#include "frozen/locate/locate_region.h"
#include "geo/country_set.h"

namespace driftway::rule3 {
namespace {

// A time that beats light places nobody on one end's word. Nor does it if the witness's claim is the wrong one: most of
// its own town find it as far away as the relay's claim is.
bool places_it(const Evidence& evidence, std::uint32_t relay, const Timing& timing) {
  if (!timing.early) return true;
  std::int64_t lead = 0;
  for (const Timing& own : evidence.timings_of(timing.partner)) {
    if (own.heard && own.km < kTownKm) lead += own.raw < evidence.fastest(timing.km) ? 1 : -1;
  }
  return lead >= 0 && evidence.relays[relay].filed;
}

// Fastest first. A witness cannot make a relay look nearer than the relay itself measured.  The k witnesses of one town
// share their routes, and weigh √k.
std::vector<Sighting> sightings_of(const Hearing& hearing, std::uint32_t relay, std::vector<std::uint32_t>& crowds) {
  const Towns& towns = hearing.evidence.towns;
  static constexpr auto kVoices = [] {
    std::array<std::uint16_t, kMostPartners + 1> voices{};
    for (std::size_t k = 1; k < voices.size(); ++k) voices[k] = square_root(square(Sighting::kFullVoice) / k);
    return voices;
  }();
  boost::container::small_vector<std::uint64_t, kMostPartners> ranked;  // The time, and then the witness.
  for (const Timing& timing : hearing.evidence.timings_of(relay)) {
    if (hearing.is_believed(timing) && places_it(hearing.evidence, relay, timing))
      ranked.push_back(std::uint64_t{timing.raw} << 32 | timing.partner);
  }
  boost::sort::pdqsort_branchless(ranked.begin(), ranked.end());
  const auto crowd_of = [&](std::uint32_t witness) -> std::uint32_t& { return crowds[towns.town_of[witness]]; };
  for (const std::uint32_t witness : ranked) ++crowd_of(witness);
  std::vector<Sighting> sightings;
  sightings.reserve(ranked.size());
  for (const std::uint64_t rank : ranked) {
    const auto witness = static_cast<std::uint32_t>(rank);
    sightings.push_back({towns.claimed[witness],
                         {static_cast<std::uint16_t>(rank >> 32)},
                         kVoices[std::min<std::size_t>(crowd_of(witness), kMostPartners)]});
  }
  for (const std::uint32_t witness : ranked) crowd_of(witness) = 0;
  return sightings;
}

// Its strangers decide, since colluders can be most of its other partners.
bool has_broken_ipv6(const Evidence& evidence, std::uint32_t witness) {
  std::int64_t lead = 0;
  for (const Timing& timing : evidence.timings_of(witness)) {
    if (timing.stranger && (evidence.subjects[timing.partner].families & kIpv6) != 0)
      lead += timing.ipv6_silent ? 1 : -1;
  }
  return lead > 1;
}

// The vote of those who timed one of its addresses.
Share vote_over(const Hearing& hearing, std::uint32_t relay, Families family) {
  const Evidence& evidence = hearing.evidence;
  scoring::Tally tally(evidence.rivals);
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!hearing.may_vote(relay, timing) || (evidence.subjects[timing.partner].families & family) == 0) continue;
    const bool is_silent = family == kIpv6 && timing.ipv6_silent;
    if (is_silent && has_broken_ipv6(evidence, timing.partner)) continue;
    tally.add(timing.offset, is_silent ? kSilence : evidence.testimony(timing), kVoice);
  }
  return tally.proof();
}

// The least circle beyond which the vote rules out every place. A verified newcomer has won a stricter vote.
std::uint16_t within_km(const scoring::Tally& tally, bool is_newcomer) {
  if (tally.proof() < kBar && !is_newcomer) return kFarthest.value;
  std::size_t circle = scoring::kFalseCircle;
  while (circle > 0 && tally.least_share(circle - 1) >= 2 * kBar) --circle;
  return scoring::kCirclesKm[circle];
}

// The bar's share of the believed witnesses who found it quicker than even a lucky far host could be.
std::uint16_t margin_of(const Hearing& hearing, std::uint32_t relay) {
  const std::int64_t backers = std::ranges::count_if(hearing.evidence.timings_of(relay), [&](const Timing& timing) {
    return timing.quick && hearing.is_believed(timing) &&
           times(timing.slower(), kSlack) < hearing.evidence.fastest(kFalseKm - timing.km);
  });
  return static_cast<std::uint16_t>(std::max(backers * kBar / kWhole, std::min<std::int64_t>(backers, 1)));
}

CountrySet countries_around(Position position, Kilometres radius) {
  const Land& land = Land::for_search(radius);
  CountrySet found;
  for (const Land::Patch& patch : land.touching(point_at(position), radius)) {
    for (const Country country : patch.countries) found.add(country);
  }
  for (const Land::Patch* patch : land.outskirts_touching(point_at(position), radius))
    found.add(patch->countries.front());
  return found;
}

// No row lists a country beyond its `within_km`. Many relays make the same claim, so each is looked up once.
void cut_countries(const Evidence& evidence, std::vector<Finding>& findings) {
  std::map<std::pair<Position, Kilometres>, CountrySet> known;
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const Claim& claim = evidence.subjects[relay].claim;
    const Kilometres within{findings[relay].within_km};
    if (findings[relay].basis == Basis::kNone) continue;
    const auto [near, is_new] = known.try_emplace({claim.position, within});
    if (is_new) near->second = countries_around(claim.position, within);
    std::erase_if(findings[relay].countries,
                  [&](Country each) { return !near->second.has(each) && each != claim.country; });
  }
}

// The estimate and `within_km` come from the same times by different routes, and a row must not contradict itself. So
// the distance is widened until it holds the estimate, and then the region is cut to that distance from the claim.
void reconcile(const Claim& claim, Finding& finding) {
  Estimate& estimate = finding.estimate.value();
  const std::int32_t apart = distance(estimate.position, claim.position).value;
  while (finding.within_km < apart)
    finding.within_km = finding.within_km < kFalseKm ? 2 * finding.within_km : kFarthest.value;
  const std::int32_t widest = apart + finding.within_km;
  estimate.radius_km =
      std::min(std::clamp<std::int32_t>(estimate.radius_km, apart + kRoundingKm, widest), kFarthest.value);
}

// A straight cable can beat the model. So a claim that is merely in doubt stays in its region, unless light rules it
// out.
void leave_claim_open(const Hearing& hearing, std::uint32_t relay, Finding& finding) {
  const Claim& claim = hearing.evidence.subjects[relay].claim;
  const auto beats_light = [&](const Timing& timing) { return timing.early && hearing.is_believed(timing); };
  if (!finding.estimate || std::ranges::any_of(hearing.evidence.timings_of(relay), beats_light)) return;
  const std::int32_t apart = distance(finding.estimate->position, claim.position).value;
  if (apart <= finding.estimate->radius_km) return;
  finding.estimate->radius_km = std::min(apart + kRoundingKm, kFarthest.value);
  if (!leaves_possible(finding.countries, claim.country))
    finding.countries.insert(std::ranges::lower_bound(finding.countries, claim.country), claim.country);
}

void state_support(const Hearing& hearing, std::uint32_t relay, const scoring::Tally& tally, Finding& finding) {
  finding.within_km = within_km(tally, !hearing.evidence.standing(relay).witness);
  if (finding.estimate) reconcile(hearing.evidence.subjects[relay].claim, finding);
  if (finding.within_km > kFalseKm) return;  // It only stands with its cohort.
  finding.basis = hearing.proof_elsewhere(relay) == kWhole ? Basis::kOtherPlaces : Basis::kOwnTown;
  finding.margin = margin_of(hearing, relay);
}

}  // namespace

scoring::Tally tally_of(const Hearing& hearing, std::uint32_t relay) {
  scoring::Tally tally(hearing.evidence.rivals, 0);
  for (const Timing& timing : hearing.evidence.timings_of(relay)) {
    if (hearing.may_vote(relay, timing)) tally.add(timing.offset, hearing.evidence.testimony(timing), kVoice);
  }
  return tally;
}

Reason reason_of(const Hearing& hearing, const Proofs& proofs, std::uint32_t relay) {
  const Evidence::Relay& seen = hearing.evidence.relays[relay];
  if (!seen.valid) return Reason::kOutsideCountry;
  if (!seen.up) return seen.asked ? Reason::kOffline : Reason::kTooFewWitnesses;
  if (proofs.beats_light(relay)) return Reason::kContradicted;
  if (hearing.passes[relay]) return hearing.objected[relay] ? Reason::kContested : Reason::kSupported;
  if (hearing.cohorts.cohort_of[relay] != Cohorts::kNone && hearing.charges.believed[relay] == 0)
    return Reason::kContested;
  const auto can_tell = [&](const Timing& timing) { return hearing.is_believed(timing) && timing.km < kFalseKm / 2; };
  return std::ranges::any_of(hearing.evidence.timings_of(relay), can_tell) ? Reason::kInconclusive
                                                                           : Reason::kTooFewWitnesses;
}

std::vector<Finding> findings_of(const LatencyModel& model, const Hearing& hearing, const Proofs& proofs) {
  const PositionEstimator estimator(model);
  const RegionFinder finder(model, RegionFinder::Search::kTownsAndOutskirts);
  std::vector<Finding> findings(hearing.evidence.size());
  in_batches(findings.size(), [&](std::uint32_t first, std::uint32_t end) {
    std::vector<std::uint32_t> crowds(hearing.evidence.towns.size());
    for (std::uint32_t relay = first; relay < end; ++relay) {
      Finding& finding = findings[relay];
      const std::vector<Sighting> sightings = sightings_of(hearing, relay, crowds);
      if (!sightings.empty() && sightings.front().time.answered()) {
        Location location = finder.around(estimator.estimate(sightings), sightings);
        finding.estimate = location.estimate;
        finding.countries = std::move(location.countries);
      }
      const scoring::Tally tally = tally_of(hearing, relay);
      finding.score_percent = static_cast<std::uint8_t>(times(100, tally.proof()));
      finding.reason = reason_of(hearing, proofs, relay);
      if (finding.reason == Reason::kSupported &&
          !leaves_possible(finding.countries, hearing.evidence.subjects[relay].claim.country)) {
        finding.reason = Reason::kOtherCountry;
      }
      finding.status = status_of(finding.reason);
      if (finding.status == Status::kVerified) state_support(hearing, relay, tally, finding);
      if (finding.status == Status::kUnverified && finding.reason != Reason::kOtherCountry)
        leave_claim_open(hearing, relay, finding);
    }
  });
  cut_countries(hearing.evidence, findings);
  return findings;
}

// A pair with both families in common was timed on both, and its time is the slower. A family is vouched for if a third
// of the relay's quickest partners timed it, and its vote is not far below the other's. The better one always is.
Families vouched_families(const Hearing& hearing, std::uint32_t relay) {
  const Evidence& evidence = hearing.evidence;
  if (evidence.subjects[relay].families != (kIpv4 | kIpv6)) return evidence.subjects[relay].families;
  const auto timings = evidence.timings_of(relay);
  const bool has_quick =
      std::ranges::any_of(timings, [&](const Timing& timing) { return timing.quick && hearing.is_believed(timing); });
  std::int64_t all = 0;
  std::int64_t ipv4 = 0;
  std::int64_t ipv6 = 0;
  for (const Timing& timing : timings) {
    if (!hearing.is_believed(timing) || (has_quick ? !timing.quick : timing.said == kSilence)) continue;
    const Families families = evidence.subjects[timing.partner].families;
    ++all;
    ipv4 += (families & kIpv4) != 0 ? 1 : 0;
    ipv6 += (families & kIpv6) != 0 && !timing.ipv6_silent ? 1 : 0;
  }
  if (all == 0 || 3 * std::min(ipv4, ipv6) < all) return ipv4 >= ipv6 ? kIpv4 : kIpv6;
  const Share over_ipv4 = vote_over(hearing, relay, kIpv4);
  const Share over_ipv6 = vote_over(hearing, relay, kIpv6);
  if (4 * std::min(over_ipv4, over_ipv6) >= 3 * std::max(over_ipv4, over_ipv6)) return kIpv4 | kIpv6;
  return over_ipv4 > over_ipv6 ? kIpv4 : kIpv6;
}

}  // namespace driftway::rule3
