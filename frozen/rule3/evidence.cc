#include "frozen/rule3/evidence.h"

#include <bit>

#include "base/parallel.h"
#include "geo/zone_map.h"

namespace driftway::rule3 {

Evidence::Evidence(const LatencyModel& model, std::span<const Subject> roster, const Draw& draw,
                   const Measurements& measurements)
    : subjects(roster),
      towns(roster),
      rivals(model, scoring::Rivals::Subject::kRelay),
      faint_rivals(model, scoring::Rivals::Subject::kCohort),
      timings_(measurements.size()),
      first_(draw.schedule.first),
      count_(roster.size()) {
  for (Kilometres km; km <= kFarthest; ++km.value) {
    const LatencyModel::Knot knot = model.at(km);
    curves_.push_back({rounded_down(scoring::ticks_of(fibre_time(km - kNextKm - kRoundingKm))),
                       scoring::ticks_of(knot.fastest), scoring::ticks_of(knot.typical)});
  }
  const Measurements said = incoming(draw.schedule, measurements);
  for (const auto& [claim, families, standing] : roster) {
    relays.push_back({.tag = standing.tag,
                      .country = std::bit_cast<std::uint16_t>(claim.country),
                      .witness = standing.witness,
                      .seated = standing.seated});
  }
  mark(draw);
  find_present(draw.schedule, measurements, said);
  for_each_index(size(), [&](std::uint32_t relay) { read(relay, measurements, said); });
  for_each_index(size(), [&](std::uint32_t relay) { gauge(relay); });
  std::int64_t witnesses = 0;
  std::int64_t filed = 0;
  for (std::uint32_t relay = 0; relay < size(); ++relay) {
    witnesses += standing(relay).witness ? 1 : 0;
    filed += standing(relay).witness && relays[relay].filed ? 1 : 0;
  }
  turnout = share_of(filed, witnesses);
}

// A pair is marked at the end that picked it. One pass then joins both ends, which spares the cache.
void Evidence::mark(const Draw& draw) {
  struct Mark {
    std::uint16_t best = kSilence;
    bool stranger = false;
    bool juror = false;
  };
  std::vector<Mark> marks(timings_.size());
  const auto mark_of = [&](Pair pair) -> Mark& { return marks[entry_of(draw.schedule, {pair.a}, {pair.b}).value()]; };
  for (const Pair pair : draw.strangers) mark_of(pair).stranger = true;
  for (const Pair pair : draw.jurors) mark_of(pair).juror = true;
  for (std::uint32_t relay = 0; relay < draw.panels.size(); ++relay) {
    for (std::size_t place = 0; place < kSlots; ++place) {
      const std::uint32_t witness = draw.panels[relay][place];
      const Slot slot = standing(relay).panel[place];
      if (witness != Draw::kNobody && holds(slot, witness) && slot.steps() != Slot::kUntimed)
        mark_of({relay, witness}).best = static_cast<std::uint16_t>(slot.steps() * Slot::kStep);
    }
  }
  std::vector<std::uint32_t> next = first_;
  for (std::size_t entry = 0; entry < timings_.size(); ++entry) {
    const std::uint32_t partner = draw.schedule.partners[entry].value;
    const Mark own = marks[entry];
    const Mark theirs = marks[next[partner]++];
    timings_[entry] = {.partner = partner,
                       .best = std::min(own.best, theirs.best),
                       .stranger = own.stranger || theirs.stranger,
                       .juror = own.juror || theirs.juror};
  }
}

// Friends can be most of a relay's partners, but not of its strangers. So those decide whether it is reachable. One
// without a report must also answer most of its partners, or a few colluders could call the dead alive.
void Evidence::find_present(const Schedule& schedule, const Measurements& told, const Measurements& said) {
  std::vector<bool> reports(size());
  for (std::uint32_t relay = 0; relay < size(); ++relay) {
    reports[relay] = std::ranges::any_of(schedule.part_of(told, {relay}), &RoundTrip::answered);
  }
  for_each_index(size(), [&](std::uint32_t relay) {
    Relay& seen = relays[relay];
    std::int64_t lead = 0;
    std::int64_t answered_lead = 0;
    for (std::uint32_t entry = first_[relay]; entry < first_[relay + 1]; ++entry) {
      if (!reports[timings_[entry].partner] || !said[entry].asked()) continue;
      seen.asked = true;
      seen.up |= said[entry].answered();
      answered_lead += said[entry].answered() ? 1 : -1;
      if (timings_[entry].stranger) lead += said[entry].answered() ? 2 : -1;
    }
    seen.valid = in_country(subjects[relay].claim);
    seen.up &= lead >= -1 && (reports[relay] || answered_lead >= 0);
    seen.filed = seen.up && reports[relay];
  });
}

void Evidence::read(std::uint32_t relay, const Measurements& told, const Measurements& said) {
  Relay& seen = relays[relay];
  const auto testifies = [&](std::uint32_t who) { return relays[who].valid && relays[who].witness; };
  seen.line = kSlowestLine;
  for (std::uint32_t entry = first_[relay]; entry < first_[relay + 1] && seen.up; ++entry) {
    Timing timing = timings_[entry];
    const std::uint32_t partner = timing.partner;
    const bool has_said = relays[partner].filed && said[entry].asked();
    const bool has_told = seen.filed && told[entry].asked();
    timing.heard = has_said && testifies(partner);
    timing.asked = has_told && testifies(relay);
    if (!relays[partner].up || (!timing.heard && !timing.asked)) continue;

    const Kilometres km = distance(towns.claimed[relay], towns.claimed[partner]);
    const RoundTrip theirs = has_said ? said[entry] : told[entry];
    const RoundTrip ours = has_told ? told[entry] : said[entry];
    timing.km = static_cast<std::uint16_t>(km.value);
    timing.raw = std::max(theirs.unmarked().units, ours.unmarked().units);
    timing.early = theirs.unmarked().units < curves_[km.value].light;
    timing.said = timing.early ? kSilence : theirs.unmarked().units;
    timing.told = ours.unmarked().units < curves_[km.value].light ? kSilence : ours.unmarked().units;
    timing.ipv6_silent = theirs.is_ipv4_only() || ours.is_ipv4_only();
    timing.abroad = is_abroad(relay, partner);
    timing.quick = km.value < kNearKm && timing.slower() < fastest(kFalseKm - km.value);
    if (km.value < kRegionKm)
      timing.offset = scoring::Offset::between(towns.claimed[relay], towns.claimed[partner], km);
    timings_[first_[relay] + count_[relay]++] = timing;
    if (!timing.heard || timing.slower() < fastest(0) / 2) continue;  // Relays on one machine do not cross its line.
    seen.line = std::clamp(timing.slower() - fastest(km.value), 0, seen.line);
  }
}

// A pair has two lines, and long routes may all be bad ones. So half of a line is sure, and the other half only as far
// as a quick partner has none. With no short pair, none of it is.
void Evidence::gauge(std::uint32_t relay) {
  Ticks shared = relays[relay].line;
  for (const Timing& timing : timings_of(relay)) {
    if (timing.heard && timing.quick) shared = std::min(shared, relays[timing.partner].line);
  }
  const auto is_short = [](const Timing& timing) { return timing.heard && timing.km < kReachKm; };
  relays[relay].sure_line = std::ranges::any_of(timings_of(relay), is_short) ? relays[relay].line - shared / 2 : 0;
}

}  // namespace driftway::rule3
