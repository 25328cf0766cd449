#include "rule/evidence.h"

#include <algorithm>

#include "audit/pairs.h"
#include "base/parallel.h"
#include "rule/dead_ipv4.h"

namespace driftway::rule6 {
namespace {

// Of its 12 strangers. If 15% of the roster collude, so many of them do in under one epoch in 10,000.
constexpr int kAccusers = 8;
static_assert(kRings == 6);

}  // namespace

Evidence::Evidence(std::shared_ptr<const Docket> prepared, const Measurements& reports)
    : docket_(std::move(prepared)), times_(reports.size()), traits_(map_indices(size(), [&](std::uint32_t relay) {
        const Subject& subject = subjects[relay];
        const bool is_gone = record(relay).absence >= 7 * kDay || (subject.is_unlisted && subject.is_dormant);
        return Traits{.is_witness = record(relay).witness,
                      .is_unlisted = subject.is_unlisted,
                      .counts_as_witness = record(relay).witness && !is_gone};
      })) {
  const Schedule& schedule = draw.schedule;
  const Measurements theirs = incoming(schedule, reports);
  const std::vector<Families> live = live_families(subjects, schedule, theirs);
  const std::vector listed = map_indices(size(), [&](std::uint32_t relay) { return subjects[relay].families; });
  const auto heard = [&](RoundTrip report, std::uint32_t by, std::uint32_t of) {
    return over_live_families(report, listed[by], listed[of], live[of]);
  };
  for_each_index(size(), [&](std::uint32_t relay) {
    traits_[relay].families = live[relay];
    const std::uint32_t first = schedule.first[relay];
    for (std::uint32_t entry = first; entry < schedule.first[relay + 1]; ++entry) {
      const std::uint32_t partner = schedule.partners[entry].value;
      times_[first + docket.places[entry]] = {heard(theirs[entry], partner, relay),
                                              heard(reports[entry], relay, partner)};
    }
  });
  const std::vector bars = map_indices(size(), [&](std::uint32_t relay) { return find_bar(relay); });
  for (std::uint32_t relay = 0; relay < size(); ++relay) impose(relay, bars[relay]);
  bar_rare_families();
}

void Evidence::impose(std::uint32_t relay, std::optional<Reason> bar) {
  Traits& traits = traits_[relay];
  traits.bar = bar;
  traits.may_speak = traits.is_witness && !traits.is_unlisted && !bar;
}

// A relay meets only those who share an address family with it. With IPv6 alone it could so keep out of the sight of
// all but its friends. So a quarter of the witnesses around it with IPv4 must be there to time it over IPv6.
void Evidence::bar_rare_families() {
  std::vector<std::int64_t> leads(draw.towns.size());
  for (std::uint32_t relay = 0; relay < size(); ++relay) {
    if (counts_as_witness(relay) && families(relay) != kIpv6)
      leads[town_of(relay)] += families(relay) != kIpv4 && may_speak(relay) ? 3 : -1;
  }
  const std::int64_t around = chord_squared(Kilometres{2 * kNextTownKm});
  std::vector<std::optional<bool>> is_rare(draw.towns.size());
  for (std::uint32_t relay = 0; relay < size(); ++relay) {
    if (families(relay) != kIpv6 || traits_[relay].bar) continue;
    const std::uint32_t own = town_of(relay);
    if (!is_rare[own]) {
      std::int64_t lead = 0;
      for (std::uint32_t town = 0; town < leads.size(); ++town)
        lead += chord_squared(draw.towns.centres[town], draw.towns.centres[own]) <= around ? leads[town] : 0;
      is_rare[own] = lead < 0;
    }
    if (*is_rare[own]) impose(relay, Reason::kTooFewWitnesses);
  }
}

std::optional<Reason> Evidence::find_bar(std::uint32_t relay) const {
  if (docket.is_in_country[relay] == 0) return Reason::kOutsideCountry;
  int asked = 0;
  int answered = 0;
  bool has_filed = false;
  for (const Timing timing : timings_of(relay, kAnywhere)) {
    asked += timing.theirs.asked() ? 1 : 0;
    has_filed |= timing.own.answered();
    answered += timing.theirs.answered() ? 1 : 0;
  }
  const int accusers = count_strangers(relay, [&](const Timing& timing) {
    return timing.beats_light() && !traits_[timing.partner].is_unlisted;  // The unlisted can be any number.
  });
  if (accusers >= kAccusers) return Reason::kContradicted;
  if (asked == 0 || 4 * asked < std::ssize(draw.schedule.partners_of({relay}))) return Reason::kTooFewWitnesses;
  // Colluders can report answers from the dead, and after a large loss they are over a sixth of those who ask.
  if ((has_filed ? 6 : 2) * answered < asked) return Reason::kOffline;
  // If reports are missing, too few accusers may be left to reject a claim. An outage must not get it verified.
  const auto has_timed = [](const Timing& timing) { return timing.theirs.answered(); };
  if (2 * accusers >= kAccusers && 3 * accusers > 2 * count_strangers(relay, has_timed))
    return Reason::kTooFewWitnesses;
  if (subjects[relay].is_resting()) return Reason::kTooFewWitnesses;
  return std::nullopt;
}

}  // namespace driftway::rule6
