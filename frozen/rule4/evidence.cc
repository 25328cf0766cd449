#include "frozen/rule4/evidence.h"

#include <bit>
#include <boost/container/flat_map.hpp>
#include <numeric>

#include "base/parallel.h"
#include "geo/zone_map.h"

namespace driftway::rule4 {

Evidence::Evidence(const LatencyModel& model, std::span<const Subject> roster, const Draw& draw,
                   const Measurements& measurements)
    : subjects(roster),
      towns(roster),
      rivals(model, scoring::Rivals::Subject::kRelay),
      faint_rivals(model, scoring::Rivals::Subject::kCohort),
      turnouts(towns.size()),
      timings_(measurements.size()),
      first_(draw.schedule.first),
      count_(roster.size()) {
  for (Kilometres km; km <= kFarthest; ++km.value) {
    const LatencyModel::Knot knot = model.at(km);
    curves_.push_back({rounded_down(scoring::ticks_of(fibre_time(km - kNextKm - kRoundingKm))),
                       scoring::ticks_of(knot.fastest), scoring::ticks_of(knot.typical)});
  }
  const Measurements said = incoming(draw.schedule, measurements);
  for (const auto& [claim, families, standing, is_unlisted_witness, is_replaced] : roster) {
    relays.push_back({.tag = standing.tag,
                      .country = std::bit_cast<std::uint16_t>(claim.country),
                      .witness = standing.witness,
                      .seated = standing.seated,
                      .renumbered = standing.renumbered});
  }
  mark(draw);
  find_present(draw.schedule, measurements, said);
  for_each_index(size(), [&](std::uint32_t relay) { read(relay, measurements, said); });
  for_each_index(size(), [&](std::uint32_t relay) { gauge(relay); });
  find_rare_families();
  std::int64_t witnesses = 0;
  for (std::uint32_t relay = 0; relay < size(); ++relay) {
    witnesses += standing(relay).witness ? 1 : 0;
    turnouts[towns.town_of[relay]] += standing(relay).witness && relays[relay].filed ? 1 : 0;
  }
  turnout = share_of(std::reduce(turnouts.begin(), turnouts.end()), witnesses);
  boost::container::flat_map<std::uint16_t, std::int64_t> by_country;
  for (const Relay& seen : relays) by_country[seen.country] += seen.witness && seen.up ? 1 : 0;
  for (Relay& seen : relays) seen.in_large_country = !may_all_collude(share_of(by_country[seen.country], kSlack));
}

// A pair is marked at the end that picked it. One pass then joins both ends, which spares the cache.
void Evidence::mark(const Draw& draw) {
  struct Mark {
    std::uint16_t best = kSilence;
    bool stranger = false;
    bool juror = false;
    bool in_panel = false;
  };
  std::vector<Mark> marks(timings_.size());
  const auto mark_of = [&](Pair pair) -> Mark& { return marks[entry_of(draw.schedule, {pair.a}, {pair.b}).value()]; };
  for (const Pair pair : draw.strangers) mark_of(pair).stranger = true;
  for (const Pair pair : draw.jurors) mark_of(pair).juror = true;
  for (std::uint32_t relay = 0; relay < draw.panels.size(); ++relay) {
    for (std::size_t place = 0; place < kSlots; ++place) {
      const std::uint32_t witness = draw.panels[relay][place];
      const Slot slot = standing(relay).panel[place];
      if (witness == Draw::kNobody) continue;
      Mark& mark = mark_of({relay, witness});
      mark.in_panel = true;
      if (holds(slot, witness) && slot.steps() != Slot::kUntimed)
        mark.best = static_cast<std::uint16_t>(slot.steps() * Slot::kStep);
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
                       .juror = own.juror || theirs.juror,
                       .imposed = theirs.in_panel && !own.in_panel && !own.stranger && !theirs.stranger};
  }
}

// Friends can be most of a relay's partners, but not of its strangers. So those decide whether it is reachable. One
// without a report must also answer most of its partners, or a few colluders could call the dead alive. A report
// counts as none if it calls most of the living silent, among its strangers too. So does one that makes most of the
// far world much slower than the other ends do. The colluders are too few there to bring that about by boasting.
void Evidence::find_present(const Schedule& schedule, const Measurements& told, const Measurements& said) {
  std::vector<bool> reports(size());
  for (std::uint32_t relay = 0; relay < size(); ++relay) {
    reports[relay] = std::ranges::any_of(schedule.part_of(told, {relay}), &RoundTrip::answered);
  }
  const std::int64_t region = chord_squared(Kilometres{kFarKm});
  const auto is_deaf = map_indices(size(), [&](std::uint32_t relay) -> std::uint8_t {
    std::int64_t lead = 0;
    std::int64_t strangers_lead = 0;
    std::int64_t far = 0;
    std::int64_t overstated = 0;
    for (std::uint32_t entry = first_[relay]; entry < first_[relay + 1]; ++entry) {
      if (!reports[timings_[entry].partner] || !told[entry].asked()) continue;
      lead += told[entry].answered() ? 1 : -1;
      if (timings_[entry].stranger) strangers_lead += told[entry].answered() ? 1 : -1;
      if (!said[entry].answered() || !told[entry].answered() || timings_[entry].imposed) continue;
      if (!timings_[entry].stranger &&
          chord_squared(towns.claimed[relay], towns.claimed[timings_[entry].partner]) < region)
        continue;
      const Ticks theirs = said[entry].unmarked().units;
      ++far;
      overstated += told[entry].unmarked().units > theirs + theirs / 32 + kDeepShift ? 1 : 0;
    }
    return (lead < 0 && strangers_lead < 0) || (overstated > kChance && 3 * overstated > 2 * far) ? 1 : 0;
  });
  for (std::uint32_t relay = 0; relay < size(); ++relay) reports[relay] = reports[relay] && is_deaf[relay] == 0;
  // If few partners timed it, those may be its friends, unless they are most of its strangers.
  const auto is_asked = [&](std::uint32_t relay) {
    Share lead = 0;
    std::int64_t strangers_lead = 0;
    for (std::uint32_t entry = first_[relay]; entry < first_[relay + 1]; ++entry) {
      if (!reports[timings_[entry].partner]) continue;
      lead += said[entry].asked() ? kWhole - kQuick : -kQuick;
      if (timings_[entry].stranger) strangers_lead += said[entry].asked() ? 1 : -1;
    }
    return lead > 0 || strangers_lead > 0;
  };
  for_each_index(size(), [&](std::uint32_t relay) {
    Relay& seen = relays[relay];
    std::int64_t lead = 0;
    std::int64_t answered_lead = 0;
    std::int64_t ipv4_only_lead = 0;
    for (std::uint32_t entry = first_[relay]; entry < first_[relay + 1]; ++entry) {
      if (!reports[timings_[entry].partner] || !said[entry].asked()) continue;
      seen.up |= said[entry].answered();
      answered_lead += said[entry].answered() ? 1 : -1;
      if (timings_[entry].stranger) lead += said[entry].answered() ? 2 : -1;
      if (timings_[entry].stranger && said[entry].answered() &&
          (subjects[timings_[entry].partner].families & kIpv6) != 0)
        ipv4_only_lead += said[entry].is_ipv4_only() ? 1 : -1;
    }
    seen.lost_ipv6 = subjects[relay].families == (kIpv4 | kIpv6) && ipv4_only_lead > 1;
    seen.valid = in_country(subjects[relay].claim);
    seen.asked = is_asked(relay);
    seen.up &= seen.asked && lead >= -1 && (reports[relay] || answered_lead >= 0);
    seen.filed = seen.up && reports[relay];
  });
}

void Evidence::read(std::uint32_t relay, const Measurements& told, const Measurements& said) {
  Relay& seen = relays[relay];
  const auto testifies = [&](std::uint32_t who) { return relays[who].valid && relays[who].witness; };
  // Such a pair would not have been drawn, had the one listed only its working address.
  const auto cannot_reach = [&](std::uint32_t one, std::uint32_t other) {
    return relays[one].lost_ipv6 && subjects[other].families == kIpv6;
  };
  seen.line = kSlowestLine;
  for (std::uint32_t entry = first_[relay]; entry < first_[relay + 1] && seen.up; ++entry) {
    Timing timing = timings_[entry];
    const std::uint32_t partner = timing.partner;
    const bool has_said = relays[partner].filed && said[entry].asked();
    const bool has_told = seen.filed && told[entry].asked();
    timing.heard = has_said && testifies(partner);
    timing.asked = has_told && testifies(relay);
    if (!relays[partner].up || (!timing.heard && !timing.asked)) continue;
    if (cannot_reach(relay, partner) || cannot_reach(partner, relay)) continue;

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
    // At an address that is not yet verified, a witness may be anywhere. So it speaks against no neighbour.
    if (km.value < kNearKm && !timing.quick) {
      timing.heard &= !relays[partner].renumbered;
      timing.asked &= !seen.renumbered;
    }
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

// A family is common if a good part of the witnesses in a town and near it have it. With any other, a relay could
// choose an address that only its friends can time. Those with IPv6 alone may be just such friends, and do not count
// toward it.
void Evidence::find_rare_families() {
  const std::int64_t reach = chord_squared(Kilometres{kNearKm});
  std::vector<Families> common(towns.size());
  for (const Families family : {kIpv4, kIpv6}) {
    std::vector<Share> leads(towns.size());
    for (std::uint32_t relay = 0; relay < size(); ++relay) {
      const Families own = subjects[relay].families;
      if (!relays[relay].witness) continue;
      if ((own & family) == 0)
        leads[towns.town_of[relay]] -= relays[relay].up || standing(relay).absences < kMemory ? kBar : 0;
      else if (own != kIpv6 && relays[relay].up && relays[relay].valid)
        leads[towns.town_of[relay]] += kWhole - kBar;
    }
    for (std::uint32_t town = 0; town < towns.size(); ++town) {
      Share near = 0;
      for (std::uint32_t other = 0; other < towns.size(); ++other)
        near += chord_squared(towns.centres[town], towns.centres[other]) < reach ? leads[other] : 0;
      if (std::min(leads[town], near) >= 0) common[town] |= family;
    }
  }
  for (std::uint32_t relay = 0; relay < size(); ++relay) {
    const Families working = relays[relay].lost_ipv6 ? kIpv4 : subjects[relay].families;
    relays[relay].has_rare_family = (working & common[towns.town_of[relay]]) == 0;
  }
}

}  // namespace driftway::rule4
