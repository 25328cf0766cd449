#include "rule3/changes.h"

#include "audit/quantile.h"
#include "base/parallel.h"

namespace driftway::rule3 {
namespace {

Ticks noise_of(const Evidence& evidence) {
  std::vector<Ticks> added;
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const auto timings = evidence.timings_of(relay);
    const auto kept = std::ranges::find_if(
        timings, [](const Timing& timing) { return timing.has_past() && timing.said != kSilence; });
    if (kept != timings.end()) added.push_back(kept->said - kept->best);
  }
  return std::clamp(5 * scoring::quantile(added, 2).value_or(0) / 2, 0, kSlowestLine);
}

struct Count {
  Share slower = 0;
  Share all = 0;

  void add(bool is_slower, Share weight) {
    slower += is_slower ? weight : 0;
    all += weight;
  }
  Share share() const { return share_of(slower, all + 2 * kWhole); }  // A few pairs decide nothing.
};

}  // namespace

// The second round hardly hears those whom the first suspects, so a relay is not blamed for its partners' moves.
Changes::Changes(const Evidence& evidence)
    : kinds(evidence.size()), in_fault(evidence.size()), dark(evidence.towns.size()), noise_(noise_of(evidence)) {
  std::vector<Shift> shifts;
  const auto weigh = [&] {
    shifts = map_indices(evidence.size(), [&](std::uint32_t relay) { return shift_of(evidence, relay); });
    for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
      if (evidence.standing(relay).seated) kinds[relay] = shifts[relay].moved ? Kind::kMoved : Kind::kSteady;
    }
  };
  weigh();
  weigh();
  find_faults(evidence, shifts);
  for (const Shift& shift : shifts) delays_.push_back(shift.delay);
  if (std::ranges::count(in_fault, true) > 0) weigh();
}

// It has moved if many of its pairs with other towns are slower, or most of those that told against any one rival.
Changes::Shift Changes::shift_of(const Evidence& evidence, std::uint32_t relay) const {
  if (!evidence.standing(relay).seated) return borders_of(evidence, relay);
  Count outside;
  Count abroad;
  std::array<Count, scoring::kDirections> sectors;
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!timing.heard || !timing.has_past() || timing.km < kNextKm || is_set_aside(relay, timing)) continue;
    if (!evidence.standing(timing.partner).seated) continue;
    const Share voice = kinds[timing.partner] == Kind::kMoved ? kWhole / 10 : kWhole;
    const bool slower = is_slower(timing.said, timing);
    outside.add(slower, voice);
    if (timing.abroad) abroad.add(slower, voice);
    if (timing.km >= kRegionKm) continue;
    const std::int16_t* floors = evidence.rivals.from(timing.offset, scoring::kFalseCircle).floors;
    const Ticks past = timing.best - evidence.relays[timing.partner].sure_line;
    for (std::size_t way = 0; way < sectors.size(); ++way) {
      sectors[way].add(slower, kWhole * past < kUsualHost * floors[way] ? voice : 0);
    }
  }
  if (abroad.all == 0 && !in_fault[relay] && outside.all == 0) return borders_of(evidence, relay);
  const Share limit = evidence.standing(relay).moved ? kReturn : kWhole;
  const Share worst = std::ranges::max(sectors, {}, &Count::share).share();
  return {.moved = kWhole * outside.share() > limit * kShifted || kWhole * worst > limit * kSector,
          .slow_abroad = abroad.all > 0 && 2 * abroad.slower > abroad.all,
          .same_abroad = abroad.all >= 2 * kWhole && share_of(abroad.slower, abroad.all) < kShifted / 2};
}

// With no past, a relay is slow abroad if even its best pair there is, though some are short.
Changes::Shift Changes::borders_of(const Evidence& evidence, std::uint32_t relay) const {
  Ticks delay = kSilence;
  bool has_near = false;
  for (const Timing& timing : evidence.timings_of(relay)) {
    if (!timing.heard || !timing.abroad) continue;
    delay = std::min(delay, timing.slower() - evidence.fastest(timing.km) - evidence.relays[relay].line);
    has_near |= timing.km < kFaultKm;
  }
  return {.slow_abroad = has_near && delay > kFaultMs, .same_abroad = has_near && delay < kFaultMs / 2, .delay = delay};
}

std::optional<Share> Changes::lag(const Evidence& evidence, std::uint32_t relay, const Timing& timing) const {
  if (kinds[relay] != Kind::kNew) {
    if (!timing.has_past() || is_set_aside(relay, timing)) return std::nullopt;
    return is_slower(timing.said, timing) ? kWhole : 0;
  }
  if (timing.km >= kLagKm || (timing.abroad && in_fault[timing.partner])) return std::nullopt;
  constexpr Ticks kSteadying = 10 * kMs;  // So that a millisecond on a short route is not a large ratio.
  const Ticks time =
      std::max(evidence.testimony(timing) - (timing.abroad && in_fault[relay] ? delays_[relay] : 0), 0) + kSteadying;
  const Ticks typical = evidence.typical(timing.km) + kSteadying;
  return std::clamp<Share>(share_of(2 * (time - typical), time + typical), -kLagFloor, kLagCap);
}

// A fault is a delay abroad that a country's whole region shows at once, with nobody missing.
void Changes::find_faults(const Evidence& evidence, std::span<const Shift> shifts) {
  struct Seats {
    std::int64_t all = 0;
    std::int64_t slow = 0;
    std::int64_t same = 0;
    std::int64_t offline = 0;

    void add(const Seats& other) {
      all += other.all;
      slow += other.slow;
      same += other.same;
      offline += other.offline;
    }
  };
  const Towns& towns = evidence.towns;
  std::vector<Seats> seats(towns.size());
  Seats network;
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    if (!evidence.standing(relay).witness) continue;
    const Seats own{1, shifts[relay].slow_abroad, shifts[relay].same_abroad, !evidence.relays[relay].up};
    seats[towns.town_of[relay]].add(own);
    network.add(own);
  }
  // More than the network's rate and three standard deviations.
  const auto is_dark = [&](const Seats& part) {
    const Share usual = share_of(network.offline * part.all, network.all);
    return kWhole * (part.offline - 1) > usual + 3 * static_cast<Share>(square_root(kWhole * usual));
  };
  const auto country_of = [&](std::uint32_t relay) { return evidence.subjects[relay].claim.country; };
  const std::int64_t reach = chord_squared(Kilometres{kFaultKm});
  for (std::uint32_t town = 0; town < towns.size(); ++town) {
    dark[town] = is_dark(seats[town]);
    thinned.push_back(dark[town] && seats[town].offline >= kDarkLeast &&
                      kDarkSteady * seats[town].offline <= seats[town].all);
    if (seats[town].slow == 0) continue;
    const Country country = country_of(towns.relays[town].front());
    Seats region;
    for (std::uint32_t other = 0; other < towns.size(); ++other) {
      const bool is_near = chord_squared(towns.centres[town], towns.centres[other]) < reach;
      if (is_near && country_of(towns.relays[other].front()) == country) region.add(seats[other]);
    }
    if (square(2 * region.same) > region.slow || is_dark(region)) continue;
    for (const std::uint32_t relay : towns.relays[town]) in_fault[relay] = country_of(relay) == country;
  }
}

}  // namespace driftway::rule3
