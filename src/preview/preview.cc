#include "preview/preview.h"

#include <algorithm>

#include "base/codec.h"
#include "client/filter.h"
#include "geo/zone_map.h"
#include "preview/likely_times.h"

namespace driftway {
namespace {

// Odd, so that one outcome has the most. More would be a crowd, which the rule treats otherwise.
constexpr std::uint32_t kTrials = 3;
constexpr std::size_t kWitnessesNamed = 10;
constexpr std::array kCountedWithinKm{100, 300, 1000};

// The sealed pairs, and those that the rule draws for the newcomers.
Draw draw_with_newcomers(const JudgedEpoch& epoch, std::span<const Auditee> subjects, const Digest& beacon) {
  const auto first = static_cast<std::uint32_t>(epoch.subjects.size());
  Draw draw = epoch.rules.draw_schedule(epoch.parameters, subjects, beacon);
  std::vector<Pair> pairs;
  for (std::uint32_t relay = 0; relay < subjects.size(); ++relay) {
    for (const RelayIndex partner : (relay < first ? epoch.draw : draw).schedule.partners_of({relay})) {
      if (partner.value < relay) pairs.push_back({relay, partner.value});
    }
  }
  draw.schedule = schedule_of(subjects.size(), pairs);
  std::ranges::copy(epoch.draw.panels, draw.panels.begin());
  for (const auto list : {&Draw::strangers, &Draw::jurors}) {
    std::erase_if(draw.*list, [&](Pair pair) { return std::max(pair.a, pair.b) < first; });
    std::ranges::copy(epoch.draw.*list, std::back_inserter(draw.*list));
  }
  return draw;
}

// A partner reports on a newcomer if it reported at all, and answers it if it answered anybody.
Measurements times_with_newcomers(const JudgedEpoch& epoch, const Schedule& schedule, LikelyTimes& likely,
                                  Random& random) {
  const Schedule& sealed = epoch.draw.schedule;
  const auto first = static_cast<std::uint32_t>(epoch.subjects.size());
  Measurements times(schedule.partners.size());
  for (std::uint32_t relay = 0; relay < first; ++relay) {
    std::ranges::copy(sealed.part_of(epoch.measurements, {relay}), times.begin() + schedule.first[relay]);
  }
  for (std::uint32_t newcomer = first; newcomer < first + kTrials; ++newcomer) {
    for (std::uint32_t entry = schedule.first[newcomer]; entry < schedule.first[newcomer + 1]; ++entry) {
      const RelayIndex partner = schedule.partners[entry];
      if (partner.value >= first) continue;
      const RoundTrip trip = RoundTrip::of(likely.to(partner.value, newcomer - first, random));
      const bool answers = std::ranges::any_of(sealed.partners_of(partner), [&](RelayIndex asker) {
        return epoch.measurements[entry_of(sealed, asker, partner).value()].answered();
      });
      times[entry] = answers ? trip : RoundTrip{RoundTrip::kNoAnswer};
      if (std::ranges::any_of(sealed.part_of(epoch.measurements, partner), &RoundTrip::answered)) {
        times[entry_of(schedule, partner, {newcomer}).value()] = trip;
      }
    }
  }
  return times;
}

// The commonest status, among those the commonest reason, and so on.
void put_likeliest_first(std::vector<Preview::Trial>& trials) {
  const auto support = [&](const Preview::Trial& one) {
    std::array<int, 4> alike{};
    for (const Preview::Trial& other : trials) {
      const std::array same{one.finding.status == other.finding.status, one.finding.reason == other.finding.reason,
                            one.finding.basis == other.finding.basis, one.finding.within_km == other.finding.within_km};
      for (std::size_t field = 0; field < same.size() && same[field]; ++field) ++alike[field];
    }
    return alike;
  };
  std::ranges::iter_swap(trials.begin(), std::ranges::max_element(trials, {}, support));
}

void add_witnesses(const JudgedEpoch& epoch, Position place, LikelyTimes& likely, Random& random, Preview& preview) {
  std::vector<Preview::Witness>& all = preview.nearest;
  for (std::uint32_t relay = 0; relay < epoch.subjects.size(); ++relay) {
    const auto& subject = epoch.subjects[relay];
    if (subject.standing.witness && epoch.is_verified(relay)) {
      all.push_back({{relay}, distance(place, subject.claim.position)});
    }
  }
  std::ranges::sort(all, {}, [](const Preview::Witness& each) { return std::pair(each.distance, each.relay); });
  for (const std::int32_t km : kCountedWithinKm) {
    const auto end = std::ranges::upper_bound(all, Kilometres{km}, {}, &Preview::Witness::distance);
    preview.witnesses_within.emplace_back(Kilometres{km}, end - all.begin());
  }
  all.resize(std::min(all.size(), kWitnessesNamed));
  for (Preview::Witness& witness : all) {
    std::vector<Microseconds> times(kTrials);
    for (std::size_t trial = 0; trial < kTrials; ++trial) times[trial] = likely.to(witness.relay.value, trial, random);
    std::ranges::sort(times);
    witness.likely_time = times[kTrials / 2];
  }
}

}  // namespace

bool would_be_offered(const Verdict& verdict, const Claim& claim, const Finding& finding) {
  Verdict compatriots{.complete = true, .relays = {{.claim = claim}}, .findings = {finding}};
  for (std::size_t row = 0; row < verdict.relays.size(); ++row) {
    if (!counts_under(verdict.relays[row].claim.country, claim.country)) continue;
    compatriots.relays.push_back({.claim = verdict.relays[row].claim});
    compatriots.findings.push_back(verdict.findings[row]);
  }
  return std::ranges::count(client::Choice(compatriots, {.claimed = {claim.country}}).rows(), 0) > 0;
}

Preview preview_of(const JudgedEpoch& epoch, const Prospect& prospect) {
  std::vector<Auditee> subjects(epoch.subjects.begin(), epoch.subjects.end());
  subjects.resize(subjects.size() + kTrials, {.claim = prospect.claim});
  // Not by the line, so that two lines at one place are compared on the same partners.
  const Digest beacon = hash_of("preview", prospect.claim);
  Random random(beacon, "routes");
  LikelyTimes likely(epoch, prospect.claim.position, prospect.line);
  const Draw draw = draw_with_newcomers(epoch, subjects, beacon);
  const Measurements times = times_with_newcomers(epoch, draw.schedule, likely, random);
  const Assessment judgement = epoch.rules.judge(epoch.parameters, subjects, draw, times, epoch.verdict.epoch);
  if (!judgement.complete)
    throw Error("epoch {} has too few round trips to judge newcomers by", epoch.verdict.epoch.value);

  Preview preview;
  for (const Finding& finding : std::span(judgement.findings).last(kTrials)) {
    preview.trials.push_back({finding, would_be_offered(epoch.verdict, prospect.claim, finding)});
  }
  put_likeliest_first(preview.trials);
  add_witnesses(epoch, prospect.claim.position, likely, random, preview);
  return preview;
}

}  // namespace driftway
