#include "frozen/rule3/changes.h"

#include <boost/container/small_vector.hpp>

#include "audit/quantile.h"
#include "base/parallel.h"

namespace driftway::rule3 {
namespace {

// Well over the median of what is added to kept pairs, which long routes may have more of. Pairs abroad are left out,
// since the fault of one large country can slow most of them.
Changes::Noise noise_of(const Evidence& evidence) {
  std::array<std::vector<Ticks>, Changes::Noise{}.size()> added;
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    std::array<boost::container::small_vector<Ticks, kSlots>, added.size()> own;
    for (const Timing& timing : evidence.timings_of(relay)) {
      if (timing.has_past() && timing.said != kSilence && !timing.abroad)
        own[Changes::band_of(timing)].push_back(timing.said - timing.best);
    }
    for (std::size_t band = 0; band < own.size(); ++band) {
      if (const auto middle = scoring::quantile(std::move(own[band]), 2)) added[band].push_back(*middle);
    }
  }
  Changes::Noise noise{};
  std::ranges::transform(added, noise.begin(), [](const std::vector<Ticks>& band) {
    return std::max<Ticks>(2 * scoring::quantile(band, 2).value_or(0), 0);
  });
  return noise;
}

// What this epoch adds to all of its kept pairs, and so to its own line or load.
Ticks queue_of(const Evidence& evidence, std::uint32_t relay) {
  Ticks least = kSilence;
  std::int32_t far = 0;  // Its neighbours could all be stalling it.
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!timing.has_past() || timing.told == kSilence) continue;
    least = std::min(least, timing.told - timing.best);
    far += timing.km >= kFalseKm ? 1 : 0;
  }
  return far < kChance ? 0 : std::max(least, 0);
}

// Lateness is judged by the network itself, so a model that is too quick raises no alarm.
Share pace_of(const Evidence& evidence) {
  std::vector<Share> paces;
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    for (const Timing& timing : evidence.timings_of(relay)) {
      if (!timing.stranger || timing.km < kNearKm || timing.km >= kRegionKm) continue;
      paces.push_back(share_of(evidence.testimony(timing) + kSteadying, evidence.typical(timing.km) + kSteadying));
    }
  }
  return std::clamp(scoring::quantile(paces, 2).value_or(kWhole), kWhole, 2 * kWhole);
}

struct Census {
  std::int64_t all = 0;
  std::int64_t slow_abroad = 0;
  std::int64_t same_abroad = 0;
  std::int64_t offline = 0;
  std::int64_t unheard = 0;  // Offline, or without a report.

  void add(const Census& other) {
    all += other.all;
    slow_abroad += other.slow_abroad;
    same_abroad += other.same_abroad;
    offline += other.offline;
    unheard += other.unheard;
  }

  bool lacks_many(const Census& network) const {
    return is_unusual(offline, share_of(network.offline * all, network.all)) ||
           is_unusual(unheard, share_of(network.unheard * all, network.all));
  }
};

}  // namespace

// Each round hardly hears those whom the last suspects more, so a relay is not blamed for its partners' moves.
Changes::Changes(const Evidence& evidence)
    : kinds(evidence.size()),
      in_fault(evidence.size()),
      evidence_(evidence),
      is_across_(evidence.size()),
      shifted_(evidence.size()),
      queues_(map_indices(evidence.size(), [&](std::uint32_t relay) { return queue_of(evidence, relay); })),
      noise_(noise_of(evidence)),
      pace_(pace_of(evidence)) {
  std::vector<Shift> shifts(evidence.size());
  const auto weigh = [&](Share least_shifted) {
    for_each_index(evidence.size(), [&](std::uint32_t relay) {
      if (shifted_[relay] >= least_shifted) shifts[relay] = shift_of(relay);
    });
    for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
      if (evidence.standing(relay).seated) kinds[relay] = shifts[relay].moved ? Kind::kMoved : Kind::kSteady;
      shifted_[relay] = shifts[relay].shifted;
    }
  };
  weigh(0);
  weigh(kShifted / kFew);
  find_faults(shifts);
  if (std::ranges::count(in_fault, true) > 0) weigh(kShifted / kFew);
  std::vector<Share> rates;
  for (const std::vector<std::uint32_t>& town : evidence.towns.relays) {
    const auto moved = std::ranges::count_if(town, [&](std::uint32_t relay) { return kinds[relay] == Kind::kMoved; });
    rates.insert(rates.end(), std::min<std::size_t>(town.size(), kLargeTown), share_of(moved, std::ssize(town)));
  }
  usual_moves = std::max(scoring::quantile(rates, 2).value_or(0), kLeastRate);
  delays_ = map_indices(evidence.size(), [&](std::uint32_t relay) {
    const Standing& standing = evidence.standing(relay);
    return in_fault[relay] && (standing.seated || standing.misses == 0) ? delay_abroad(relay) : 0;
  });
}

// It has moved if many of its pairs with other towns are slower, or twice as many of those that told against any one
// rival. It is back only when little more than the colluders' share are, and not for lack of such pairs.
Changes::Shift Changes::shift_of(std::uint32_t relay) const {
  const Standing& standing = evidence_.standing(relay);
  if (!standing.seated) return borders_of(relay);
  Mean outside;
  Mean abroad;
  for_kept_pairs(relay, [&](const Timing& timing, bool slower, std::int32_t voice) {
    outside.add(slower ? kWhole : 0, voice);
    if (timing.abroad) abroad.add(slower && timing.said != kSilence ? kWhole : 0, voice);
  });
  Shift shift = abroad.voices == 0
                    ? borders_of(relay)
                    : Shift{.slow_abroad = abroad.sum > (kWhole - kShifted) * abroad.voices,
                            .same_abroad = abroad.voices >= 2 * kVoice && 2 * abroad.sum < kShifted * abroad.voices};
  const auto is_kept = [](const Timing& timing) { return timing.has_past() && timing.km >= kNextKm; };
  const auto is_timed = [](Slot slot) { return slot.tag() != 0 && slot.steps() != Slot::kUntimed; };
  const auto timings = evidence_.timings_of(relay);
  const bool is_untested =
      standing.moved && std::ranges::none_of(timings, is_kept) &&
      std::ranges::count_if(standing.panel, is_timed) > 2 * std::ranges::count_if(timings, &Timing::has_past);
  shift.shifted = outside.share();
  shift.moved = shift.shifted > (standing.moved ? kBar : kShifted) || is_untested ||
                (outside.sum > 2 * kWhole * kVoice && shift_toward_a_rival(relay) > 2 * kShifted);
  return shift;
}

// Calls visit(timing, whether it is slower than it was, voice) for those with seats of other towns.
void Changes::for_kept_pairs(std::uint32_t relay, const auto& visit) const {
  for (const Timing& timing : evidence_.timings_of(relay)) {
    if (!timing.heard || !timing.has_past() || timing.km < kNextKm || is_set_aside(relay, timing)) continue;
    if (!evidence_.relays[timing.partner].seated) continue;
    visit(timing, is_slower(timing.said, timing), is_likelier_mover(timing.partner, relay) ? kVoice / kFew : kVoice);
  }
}

// Of the pairs that used to tell against one rival, the share that are slower.
Share Changes::shift_toward_a_rival(std::uint32_t relay) const {
  std::array<Mean, scoring::kDirections> ways{};
  for_kept_pairs(relay, [&](const Timing& timing, bool slower, std::int32_t voice) {
    if (timing.km >= kRegionKm) return;
    const std::int16_t* floors = evidence_.rivals.from(timing.offset, scoring::kFalseCircle).floors;
    const auto past = static_cast<Ticks>(share_of(timing.best - evidence_.relays[timing.partner].sure_line, kSlack));
    for (std::size_t way = 0; way < ways.size(); ++way)
      ways[way].add(slower ? kWhole : 0, past < floors[way] ? voice : 0);
  });
  return std::ranges::max(ways, {}, [](const Mean& way) { return way.share(); }).share();
}

// By how much all but a few of its pairs abroad are slower than the fastest curve and its line. Those few may be with
// liars who are in its own country.
Ticks Changes::delay_abroad(std::uint32_t relay) const {
  std::vector<Ticks> delays;
  for (const Timing& timing : evidence_.timings_of(relay)) {
    if (timing.heard && timing.abroad && timing.raw != kSilence)
      delays.push_back(timing.raw - evidence_.fastest(timing.km));
  }
  return scoring::quantile(std::move(delays), kFew).value_or(0) - evidence_.relays[relay].line;
}

// With no past, a relay is slow abroad if even its best pair there is, though some of those are short.
Changes::Shift Changes::borders_of(std::uint32_t relay) const {
  const auto is_short = [](const Timing& timing) { return timing.heard && timing.abroad && timing.km < kReachKm; };
  if (std::ranges::none_of(evidence_.timings_of(relay), is_short)) return {};
  const Ticks delay = delay_abroad(relay);
  return {.slow_abroad = delay > kSlowestLine - kShift, .same_abroad = delay < 2 * kShift};
}

// A fault is a delay abroad that a country's whole region shows at once, with nobody missing. A few witnesses who do
// not show it are enough to refute it, unless it is shown by more than can collude. Silence is no delay, nor is a time
// that beats light.
void Changes::find_faults(std::span<const Shift> shifts) {
  const Towns& towns = evidence_.towns;
  std::vector<Census> by_town(towns.size());
  Census network;
  for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
    const Standing& standing = evidence_.standing(relay);
    if (!standing.witness || standing.absences >= kMemory) continue;
    const bool is_native = evidence_.country(relay) == towns.countries[towns.town_of[relay]];
    const Census own{1, is_native && shifts[relay].slow_abroad ? 1 : 0,
                     is_native && shifts[relay].same_abroad && standing.misses == 0 ? 1 : 0,
                     evidence_.relays[relay].up ? 0 : 1, evidence_.relays[relay].filed ? 0 : 1};
    by_town[towns.town_of[relay]].add(own);
    network.add(own);
  }
  const std::int64_t reach = chord_squared(Kilometres{kReachKm});
  for (std::uint32_t town = 0; town < towns.size(); ++town) {
    const Census& own = by_town[town];
    in_outage.push_back(own.lacks_many(network));
    if (own.slow_abroad == 0) continue;
    const Country country = towns.countries[town];
    Census region;
    for (std::uint32_t other = 0; other < towns.size(); ++other) {
      const bool is_near = chord_squared(towns.centres[town], towns.centres[other]) < reach;
      if (is_near && towns.countries[other] == country) region.add(by_town[other]);
    }
    if (2 * region.slow_abroad <= region.all - region.offline) continue;
    const bool may_be_feigned = region.slow_abroad <= times(evidence_.size(), times(kColluders, kSlack));
    if (may_be_feigned && (square(2 * region.same_abroad) > region.slow_abroad || region.lacks_many(network))) continue;
    for (const std::uint32_t relay : towns.relays[town]) {
      const auto crosses = [](const Timing& timing) { return timing.abroad && timing.km < kNearKm; };
      in_fault[relay] = evidence_.country(relay) == country;
      is_across_[relay] = shifts[relay].same_abroad && std::ranges::any_of(evidence_.timings_of(relay), crosses);
    }
  }
}

// A fault's delay is taken off. Being quick earns little, since a liar at a hub is quick toward most of the world.
Share Changes::lateness(std::uint32_t relay, const Timing& timing) const {
  const Ticks time = std::max(evidence_.testimony(timing) - (timing.abroad ? delays_[relay] : 0), 0) + kSteadying;
  const std::int64_t typical = times(evidence_.typical(timing.km) + kSteadying, pace_);
  return std::clamp(2 * share_of(time - typical, time + typical), -kLag / 2, 3 * kWhole / 2);
}

}  // namespace driftway::rule3
