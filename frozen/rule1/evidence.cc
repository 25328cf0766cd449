#include "frozen/rule1/evidence.h"

#include <algorithm>

#include "audit/pairs.h"
#include "audit/quantile.h"
#include "base/parallel.h"
#include "frozen/rule2/cut_off.h"
#include "geo/zone_map.h"

namespace driftway::rule1 {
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
  for (RelayIndex index; const Subject& subject : subjects) {
    Relay relay{
        .in_country = in_pinned_map(subject.claim),
        .filed = std::ranges::any_of(schedule.part_of(measurements, index), &RoundTrip::answered),
        .asked = std::ranges::any_of(schedule.part_of(heard, index), &RoundTrip::asked),
        .up = std::ranges::any_of(schedule.part_of(heard, index), &RoundTrip::answered) && !cut_off[index.value],
        .line = Timing::kSilence};
    relay.founded = relay.up && relay.filed && relay.in_country && subject.standing.witness;
    relay.testifies = relay.founded && subject.standing.has_voice();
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
  const std::int64_t strict = std::min(scaling, kWhole);
  strict_factor_ = (kWhole << kFactorBits) / strict;
  lenient_factor_ = (kWhole << kFactorBits) / scaling;
  for_each_index(size(), [&](std::uint32_t relay) {
    for (Timing& timing : timings_[relay]) {
      timing.quick = timing.heard && timing.within(kFalse) &&
                     kWhole * timing.time < strict * curves_[kFalse.value - timing.km].fastest;
    }
  });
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
    Ticks time = std::max<Ticks>(is_heard ? std::min<Ticks>(heard[entry].units, Timing::kSilence) : 0,
                                 is_told ? told[entry].units : 0);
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
                     .asked = heard[entry].asked()};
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

}  // namespace driftway::rule1
