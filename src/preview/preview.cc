#include "preview/preview.h"

#include <algorithm>

#include "base/codec.h"
#include "client/filter.h"
#include "geo/zone_map.h"
#include "preview/likely_times.h"

namespace driftway {
namespace {

constexpr std::uint32_t kTrials = 9;  // Odd, so that one outcome has the most.
constexpr std::uint32_t kTrialsAtOnce =
    Survey::kMostNewcomers;  // More would be a crowd, which the rule treats otherwise.
using Delays = std::array<Milliseconds, kTrialsAtOnce>;
constexpr Delays kDelaysTried{Milliseconds{3}, Milliseconds{6}, Milliseconds{12}};
constexpr std::size_t kWitnessesNamed = 10;
constexpr std::array kCountedWithinKm{100, 300, 1000};

// The sealed pairs, and those that the rule draws for the newcomers.
Draw draw_with_newcomers(const Survey& survey, std::span<const Auditee> subjects, const Digest& beacon) {
  const auto first = static_cast<std::uint32_t>(survey.subjects.size());
  Draw draw = survey.rules.draw_schedule(survey.parameters, subjects, beacon);
  std::vector<Pair> pairs;
  for (std::uint32_t relay = 0; relay < subjects.size(); ++relay) {
    for (const RelayIndex partner : (relay < first ? survey.draw : draw).schedule.partners_of({relay})) {
      if (partner.value < relay) pairs.push_back({relay, partner.value});
    }
  }
  draw.schedule = schedule_of(subjects.size(), pairs);
  std::ranges::copy(survey.draw.panels, draw.panels.begin());
  for (const auto list : {&Draw::strangers, &Draw::jurors}) {
    std::erase_if(draw.*list, [&](Pair pair) { return std::max(pair.a, pair.b) < first; });
    std::ranges::copy(survey.draw.*list, std::back_inserter(draw.*list));
  }
  return draw;
}

// A partner reports on a newcomer if it reported at all, and answers it if it answered anybody.
Measurements times_with_newcomers(const Survey& survey, const Schedule& schedule, const auto& time_to) {
  const Schedule& sealed = survey.draw.schedule;
  const auto first = static_cast<std::uint32_t>(survey.subjects.size());
  Measurements times(schedule.partners.size());
  for (std::uint32_t relay = 0; relay < first; ++relay) {
    std::ranges::copy(sealed.part_of(survey.measurements, {relay}), times.begin() + schedule.first[relay]);
  }
  for (std::uint32_t newcomer = first; newcomer < first + kTrialsAtOnce; ++newcomer) {
    for (std::uint32_t entry = schedule.first[newcomer]; entry < schedule.first[newcomer + 1]; ++entry) {
      const RelayIndex partner = schedule.partners[entry];
      if (partner.value >= first) continue;
      const RoundTrip trip = RoundTrip::of(time_to(partner.value, newcomer - first));
      const bool answers = std::ranges::any_of(sealed.partners_of(partner), [&](RelayIndex asker) {
        return survey.measurements[entry_of(sealed, asker, partner).value()].answered();
      });
      times[entry] = answers ? trip : RoundTrip{RoundTrip::kNoAnswer};
      if (std::ranges::any_of(sealed.part_of(survey.measurements, partner), &RoundTrip::answered)) {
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

// Of the trials from `first` on.
std::vector<Finding> findings_of_trials(const Survey& survey, std::span<const Auditee> subjects,
                                        const LikelyTimes& likely, std::uint32_t first, const Delays& delays) {
  // Not by the line, so that two lines at one place are compared on the same partners.
  const Digest beacon = hash_of("preview", subjects.back().claim, first);
  Random random(beacon, "routes");
  const Draw draw = draw_with_newcomers(survey, subjects, beacon);
  const Measurements times =
      times_with_newcomers(survey, draw.schedule, [&](std::uint32_t partner, std::uint32_t trial) {
        return likely.to(partner, first + trial, random) + delays.at(trial);
      });
  const Assessment judgement = survey.rules.judge(survey.parameters, subjects, draw, times, survey.verdict.epoch);
  if (!judgement.complete)
    throw Error("epoch {} has too few round trips to judge newcomers by", survey.verdict.epoch.value);
  return {judgement.findings.end() - kTrialsAtOnce, judgement.findings.end()};
}

void add_witnesses(const Survey& survey, Position place, const LikelyTimes& likely, Preview& preview) {
  for (const std::int32_t km : kCountedWithinKm) {
    std::size_t count = 0;
    for (const auto& [there, witnesses] : survey.verified_witnesses)
      count += distance(place, there).value <= km ? witnesses : 0;
    preview.witnesses_within.emplace_back(Kilometres{km}, count);
  }
  std::multimap<Kilometres, std::uint32_t> nearest;
  for (std::uint32_t relay = 0; relay < survey.subjects.size(); ++relay) {
    const Auditee& subject = survey.subjects[relay];
    if (subject.standing.witness && survey.is_verified(relay))
      nearest.emplace(distance(place, subject.claim.position), relay);
    if (nearest.size() > kWitnessesNamed) nearest.erase(std::prev(nearest.end()));
  }
  Random random(Digest{}, "witnesses");
  for (const auto& [away, relay] : nearest) {
    std::vector<Microseconds> times(kTrials);
    for (std::size_t trial = 0; trial < kTrials; ++trial) times[trial] = likely.to(relay, trial, random);
    std::ranges::sort(times);
    preview.nearest.push_back({{relay}, away, times[kTrials / 2]});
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

Preview preview_of(const Survey& survey, const Prospect& prospect, const Pings& pings) {
  std::vector<Auditee> subjects(survey.subjects.begin(), survey.subjects.end());
  subjects.resize(subjects.size() + kTrialsAtOnce, {.claim = prospect.claim});
  const LikelyTimes likely(survey, prospect.claim.position, prospect.line, pings);
  Preview preview;
  for (std::uint32_t first = 0; first < kTrials; first += kTrialsAtOnce) {
    for (const Finding& finding : findings_of_trials(survey, subjects, likely, first, {})) {
      preview.trials.push_back({finding, would_be_offered(survey.verdict, prospect.claim, finding)});
    }
    if (first > 0) continue;
    if (preview.verified_trials() == 0) {
      if (pings.empty()) break;
      continue;  // Whoever pings has a close case, which three trials do not settle.
    }
    const auto passed = std::ranges::count(findings_of_trials(survey, subjects, likely, 0, kDelaysTried),
                                           Status::kVerified, &Finding::status);
    if (passed > 0) preview.spare = kDelaysTried.at(passed - 1);
    if (passed > 1 && preview.verified_trials() == kTrialsAtOnce) break;  // Only a close case needs the rest.
  }
  put_likeliest_first(preview.trials);
  add_witnesses(survey, prospect.claim.position, likely, preview);
  return preview;
}

}  // namespace driftway
