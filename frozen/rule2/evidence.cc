#include "frozen/rule2/evidence.h"

#include <algorithm>

#include "audit/pairs.h"
#include "audit/quantile.h"
#include "base/parallel.h"
#include "frozen/rule2/cut_off.h"
#include "frozen/rule2/record.h"
#include "geo/zone_map.h"

namespace driftway::rule2 {
namespace {

constexpr Milliseconds kRounding{1};  // What claims on a grid of 0.1 degree can take off light's time.

// "Not asked" excuses an asker that ran out of time, which hits its partners alike. It must not let a relay choose its
// witnesses. So by relay: whether most reporting witnesses asked it, and it was skipped little more than their others.
std::vector<bool> find_excused(std::span<const Evidence::Relay> relays, const Schedule& schedule,
                               const Measurements& told, const Measurements& heard) {
  constexpr std::int64_t kByChance = 4;
  std::vector<std::int64_t> skipping(relays.size());
  for (std::uint32_t relay = 0; relay < relays.size(); ++relay) {
    const auto own = schedule.part_of(told, {relay});
    if (!own.empty()) skipping[relay] = kWhole * std::ranges::count(own, RoundTrip{}) / std::ssize(own);
  }
  std::vector<bool> excused(relays.size());
  for (std::uint32_t relay = 0; relay < relays.size(); ++relay) {
    std::int64_t reporting = 0;
    std::int64_t skipped = 0;
    std::int64_t expected = 0;
    for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
      const std::uint32_t witness = schedule.partners[entry].value;
      if (!relays[witness].testifies) continue;
      ++reporting;
      skipped += heard[entry].asked() ? 0 : 1;
      expected += skipping[witness];
    }
    excused[relay] = 2 * skipped <= reporting && skipped <= 2 * expected / kWhole + kByChance;
  }
  return excused;
}

// By town: whether it has no witness left in credit to verify those at new addresses. If they were silenced, whoever
// else claims the town would be unopposed.
std::vector<bool> find_renumbered(std::span<const Subject> subjects, const Towns& towns) {
  const auto can_verify = [&](std::uint32_t relay) {
    return subjects[relay].standing.has_voice() && has_credit(subjects[relay].standing);
  };
  std::vector<bool> renumbered;
  renumbered.reserve(towns.relays.size());
  for (const std::vector<std::uint32_t>& town : towns.relays)
    renumbered.push_back(std::ranges::none_of(town, can_verify));
  return renumbered;
}

}  // namespace

Evidence::Evidence(const LatencyModel& model, std::span<const Subject> roster, const Schedule& schedule,
                   const Measurements& measurements)
    : subjects(roster), towns(roster) {
  for (Kilometres km; km <= kFarthest; ++km.value) {
    const LatencyModel::Knot knot = model.at(km);
    curves_.push_back({ticks_of(fibre_time(km) - kRounding), ticks_of(knot.fastest), ticks_of(knot.typical)});
  }
  const Measurements heard = incoming(schedule, measurements);
  const std::vector<bool> cut_off = find_cut_off(subjects, towns, schedule, measurements, heard);
  const std::vector<bool> renumbered = find_renumbered(subjects, towns);
  for (RelayIndex index; const Subject& subject : subjects) {
    Relay relay{
        .in_country = in_country(subject.claim),
        .filed = std::ranges::any_of(schedule.part_of(measurements, index), &RoundTrip::answered),
        .asked = std::ranges::any_of(schedule.part_of(heard, index), &RoundTrip::asked),
        .up = std::ranges::any_of(schedule.part_of(heard, index), &RoundTrip::answered) && !cut_off[index.value],
        .line = Timing::kSilence};
    relay.founded = relay.up && relay.filed && relay.in_country && subject.standing.witness;
    relay.vouches = relay.founded && subject.standing.has_voice();
    relay.testifies = relay.vouches || (relay.founded && renumbered[towns.town_of[index.value]]);
    relays.push_back(relay);
    ++index.value;
  }
  const std::vector<bool> excused = find_excused(relays, schedule, measurements, heard);
  room_.resize(schedule.partners.size());
  timings_.resize(size());
  for_each_index(size(), [&](std::uint32_t relay) {
    if (relays[relay].up) add_timings(relay, schedule, measurements, heard, excused[relay]);
  });
  find_scaling();
  strict_factor_ = (kWhole << kFactorBits) / std::min(scaling, kWhole);
  lenient_factor_ = (kWhole << kFactorBits) / scaling;
  for_each_index(size(), [&](std::uint32_t relay) {
    for (Timing& timing : timings_[relay]) timing.quick = is_quick(timing);
    find_lines(relay);
  });
}

// A few quick pairs may all be detours, so they gauge only half of the slowest line. Good cables can hide a line, so
// that half is never held against a relay either.
void Evidence::find_lines(std::uint32_t relay) {
  Relay& own = relays[relay];
  std::int64_t gauges = 0;
  Ticks gauges_line = own.line;
  Ticks outer_line = slowest_line_;
  for (const Timing& timing : timings_[relay]) {
    const bool is_gauge = timing.quick && timing.within(kNear);
    gauges += is_gauge ? 1 : 0;
    if (is_gauge) gauges_line = std::min(gauges_line, relays[timing.witness].line);
    if (!timing.impossible && timing.time >= one_room_)
      outer_line = std::clamp(timing.time - curves_[timing.km].fastest, 0, outer_line);
  }
  const Ticks half = slowest_line_ / 2;
  const Ticks most = std::min(own.line, slowest_line_);
  const Ticks by_long_routes = line_by_long_routes(relay);
  own.shown_line = gauges >= kFewGauges ? most : std::clamp(by_long_routes, std::min(most, half), most);
  // Relays in one room are quick with each other however slow its line is. But a data centre has none, and must
  // dissent. So only long routes can show that line, and only beyond what a remote town's detours add.
  own.shown_line = std::max(own.shown_line, std::min(by_long_routes - half, outer_line));
  // Where all are homes, each pair's excess is two lines.
  if (gauges >= kFewGauges)
    own.sure_line = std::min(own.line - gauges_line / 2, gauges >= kManyGauges ? slowest_line_ : half);
}

// The least of those is still a detour, so this is how much slower than typical the second least is. It goes by rank
// and not by share, since liars can be all but a few of a relay's partners.
Ticks Evidence::line_by_long_routes(std::uint32_t relay) const {
  std::array<Ticks, 2> least{Timing::kSilence, Timing::kSilence};
  for (const Timing& timing : timings_[relay]) {
    if (timing.within(kNear)) continue;
    least[1] = std::min(least[1], timing.time - typical(timing));
    if (least[1] < least[0]) std::swap(least[0], least[1]);
  }
  return least[1];
}

void Evidence::add_timings(std::uint32_t relay, const Schedule& schedule, const Measurements& told,
                           const Measurements& heard, bool excused) {
  const Point& claim = towns.claimed[relay];
  const std::span<Timing> room = std::span(room_).subspan(schedule.first[relay]);
  std::size_t count = 0;
  for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
    const std::uint32_t witness = schedule.partners[entry].value;
    if (!relays[witness].testifies) continue;
    const Kilometres apart = distance(claim, towns.claimed[witness]);
    const Curves& curves = curves_[apart.value];
    const bool is_heard = heard[entry].asked() || !excused;
    const bool is_told = relays[relay].filed && told[entry].asked();
    Ticks time = std::max<Ticks>(is_heard ? std::min<Ticks>(heard[entry].unmarked().units, Timing::kSilence) : 0,
                                 is_told ? told[entry].unmarked().units : 0);
    // Otherwise liars would leave the honest of their town nothing to dissent from, by not asking them.
    if (!is_heard && (apart >= kNextTown || time < slowest_line_)) continue;
    if (time < curves.light && !is_told) time = Timing::kSilence;  // One witness's word neither proves nor condemns.
    const bool impossible = time < curves.light;
    room[count++] = {.witness = witness,
                     .time = static_cast<std::uint16_t>(time),
                     .km = static_cast<std::uint16_t>(apart.value),
                     .offset = apart < kRegion ? Offset::between(claim, towns.claimed[witness], apart) : Offset{},
                     .late = impossible || time > kLateFactor * curves.typical + late_extra_,
                     .impossible = impossible,
                     .heard = is_heard,
                     .told = is_told,
                     .asked = heard[entry].asked(),
                     .ipv6_silent = heard[entry].is_ipv4_only() || told[entry].is_ipv4_only()};
    if (!impossible) relays[relay].line = std::min(relays[relay].line, std::max(time - curves.fastest, 0));
  }
  timings_[relay] = room.first(count);
}

// From the tenth of the witnesses' pairs, around kFalse apart, that come closest to the fastest curve.
void Evidence::find_scaling() {
  std::vector<std::uint32_t> ratios;
  for (std::uint32_t relay = 0; relay < size(); ++relay) {
    if (!relays[relay].testifies) continue;
    for (const Timing& timing : timings_of(relay)) {
      if (timing.impossible || 2 * std::abs(timing.km - kFalse.value) >= kFalse.value) continue;
      ratios.push_back(std::uint32_t{kWhole} * timing.time / std::max(curves_[timing.km].fastest, 1));
    }
  }
  const std::optional<std::uint32_t> decile = quantile(std::move(ratios), 10);
  if (!decile) return;
  scaling = std::clamp(kWhole * *decile / kUsualDecile, kWhole - kMostScaling, kWhole + kMostScaling);
}

}  // namespace driftway::rule2
