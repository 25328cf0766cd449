#include "rule/bench.h"

#include <boost/container/small_vector.hpp>

#include "audit/quantile.h"
#include "base/parallel.h"

namespace driftway::rule6 {
namespace {

// A juror outweighs so many of its town's witnesses. Bad routes often give a small gap, and seldom a wide one or a
// loss.
constexpr std::uint32_t kWeakJuror = 30;
constexpr std::uint32_t kStrongJuror = 90;
constexpr std::uint32_t kCommonJuror = 20;
constexpr std::uint32_t kJurorInRift = 250;
constexpr std::uint32_t kLargeTown = 60;
constexpr Ticks kLeastGap = 18 * kMs;
constexpr Ticks kWideGap = 30 * kMs;
constexpr int kMostQuickPercent = 5;  // One colluder who is really there must not end a dissent.
constexpr int kFewestLostByBereft = 4;
constexpr int kFewestLostByUneasy = 3;

// By how much its pairs with other towns are slower than the fastest curve: one part in `parts` by less.
Ticks excess_of(const Evidence& evidence, std::uint32_t relay, int parts) {
  boost::container::small_vector<Ticks, kMostPartners> delays;
  for (const Timing timing : evidence.timings_of(relay, {kNextTownKm, kFarthest.value})) {
    if (timing.theirs.answered()) delays.push_back(timing.theirs.unmarked().units - evidence.curve.fastest(timing.km));
  }
  return scoring::quantile(std::move(delays), parts).value_or(0);
}

// By its own reports too, so that no slander can bring this about.
bool admits_beating_light(const Evidence& evidence, std::span<const Footing> footings, std::uint32_t relay) {
  const auto is_too_quick = [&](Timing timing) {
    if (!timing.own.answered() || !evidence.may_speak(timing.partner) || footings[timing.partner].in_doubt())
      return false;
    timing.theirs = timing.slower();
    return timing.beats_light();
  };
  return std::ranges::count_if(evidence.timings_of(relay), is_too_quick) >= 3;
}

}  // namespace

Bench::Bench(const Evidence& evidence, std::span<const Footing> footings, const Losses& losses)
    : evidence_(evidence), footings_(footings), losses_(losses), towns_(evidence.draw.towns.size()) {
  count_parties();
  seats_ = map_indices(evidence.size(), [&](std::uint32_t relay) { return seat_of(relay); });
  dismiss_implausible();
  dismiss_the_lone_uneasy();
  find_rifts();
  open_sittings();
}

void Bench::count_parties() {
  for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
    if (!evidence_.counts_as_witness(relay)) continue;
    Town& town = towns_[evidence_.town_of(relay)];
    ++town.witnesses;
    if (footings_[relay].estranged) continue;
    ++town.main_party;
    town.placed += footings_[relay].own_bearing >= kPlacingBearing ? 1 : 0;
    town.bearing = footings_[relay].bearing;
  }
}

Seat Bench::seat_of(std::uint32_t relay) const {
  const Footing& footing = footings_[relay];
  const bool is_on_duty = evidence_.record(relay).duty > 0 && evidence_.counts_as_witness(relay);
  if (is_on_duty && (!footing.has_filed || evidence_.bar(relay))) return Seat::kOnDuty;
  if (!losses_.is_steady(relay)) return Seat::kNone;
  const LossCount& count = losses_.reported_by(relay);
  const bool has_lost_many = count.lost() >= kFewestLostByUneasy && losses_.are_many(relay, count);
  if (has_lost_many && count.lost() >= kFewestLostByBereft && 5 * count.lost() >= count.kept) return Seat::kBereft;
  // A dissenter has no past to show, so it sits only where other towns place the main party little better than it.
  const Town& town = this->town(relay);
  const bool is_outplaced = (3 * town.placed >= town.main_party && footing.own_bearing < 2 * town.bearing) ||
                            (town.bearing >= kSoundBearing && 5 * footing.own_bearing < 2 * town.bearing);
  if (footing.dissents && footing.gap >= kLeastGap && footing.quick_percent <= kMostQuickPercent && !is_outplaced)
    return Seat::kDissenting;
  if (is_on_duty && count.lost() > 0) return Seat::kOnDuty;
  return has_lost_many ? Seat::kUneasy : Seat::kNone;
}

// A mistaken claim, a detour or a slow line seldom gives its town's times with the rest of the world. A quarter of
// the pairs is beyond the reach of slander. One with a past may be slower by any line that could have been proved.
void Bench::dismiss_implausible() {
  const auto is_tried = [&](std::uint32_t relay) {
    return seats_[relay] != Seat::kNone && !evidence_.bar(relay) && footings_[relay].own_bearing < kPlacingBearing;
  };
  const std::vector tried = count_witnesses(evidence_, is_tried);
  const std::vector<int> usual = medians_by_town(evidence_, [&](std::uint32_t relay) {
    const bool is_asked = tried[evidence_.town_of(relay)] > 0 && !footings_[relay].estranged;
    return is_asked ? std::optional(excess_of(evidence_, relay, 2)) : std::nullopt;
  });
  for_each_index(evidence_.size(), [&](std::uint32_t relay) {
    if (!is_tried(relay)) return;
    const Ticks most = usual[evidence_.town_of(relay)] * 5 / 4 + (seats_[relay] == Seat::kDissenting ? 3 : 16) * kMs;
    if (admits_beating_light(evidence_, footings_, relay) || excess_of(evidence_, relay, 4) < 0 ||
        excess_of(evidence_, relay, 2) > most)
      seats_[relay] = Seat::kNone;
  });
}

// Chance makes one witness in a thousand uneasy. In a small town all meet each other, so a mover's own losses show it.
void Bench::dismiss_the_lone_uneasy() {
  constexpr std::uint32_t kFewestJurors = 3;
  constexpr std::uint32_t kSmallTown = 30;
  const std::vector jurors =
      count_witnesses(evidence_, [&](std::uint32_t relay) { return seats_[relay] != Seat::kNone; });
  for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
    const bool is_heeded = jurors[evidence_.town_of(relay)] >= kFewestJurors && town(relay).witnesses >= kSmallTown;
    if (seats_[relay] == Seat::kUneasy && !is_heeded) seats_[relay] = Seat::kNone;
  }
}

// A detour cuts one relay off from all its town. Locals whom movers leave behind still have those who stay, and no
// colluder can make them slow with each other.
void Bench::find_rifts() {
  const auto joins_two = [&](const Timing& timing) {
    return timing.in_town() && seats_[timing.partner] == Seat::kBereft && !timing.has_silence() &&
           evidence_.is_quick(timing.km, timing.slower());
  };
  for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
    if (seats_[relay] != Seat::kBereft) continue;
    const LossCount& count = losses_.reported_by(relay);
    towns_[evidence_.town_of(relay)].has_rift |=
        3 * count.lost() <= 2 * count.kept || std::ranges::any_of(evidence_.timings_of(relay, kAroundTown), joins_two);
  }
}

// A detour inside a town bereaves a relay too, and the large towns show how common that is in this hour. A town sits
// if it has four times their median share. Colluders can raise that, so the caller bounds it.
std::uint32_t Bench::weight_of_the_bereft() const {
  const std::vector bereft =
      count_witnesses(evidence_, [&](std::uint32_t relay) { return seats_[relay] == Seat::kBereft; });
  std::vector<std::uint32_t> weights;  // By witness.
  int large_towns = 0;
  for (std::size_t town = 0; town < towns_.size(); ++town) {
    const std::uint32_t witnesses = towns_[town].witnesses;
    if (witnesses < kLargeTown) continue;
    ++large_towns;
    weights.insert(weights.end(), witnesses, bereft[town] == 0 ? kJurorInRift : witnesses / (4 * bereft[town]));
  }
  return large_towns < 3 ? kJurorInRift : scoring::quantile(std::move(weights), 2).value();
}

// Colluders could seat a juror in every town, so a town must have twice the share of the usual one.
std::uint64_t Bench::unusual_share() const {
  const std::vector quarrelling = count_witnesses(evidence_, [&](std::uint32_t relay) {
    return footings_[relay].dissents || losses_.are_many(relay, losses_.reported_by(relay));
  });
  std::vector<std::uint64_t> shares;
  for (std::size_t town = 0; town < towns_.size(); ++town) {
    if (towns_[town].witnesses >= 10) shares.push_back(kWhole * quarrelling[town] / towns_[town].witnesses);
  }
  std::ranges::sort(shares);
  return shares.size() < 3 ? 0 : 2 * shares[(shares.size() - 1) / 2];
}

void Bench::open_sittings() {
  const std::uint32_t bereft = weight_of_the_bereft();
  const auto weight_of = [&](std::uint32_t juror) {
    if (seats_[juror] == Seat::kDissenting) return footings_[juror].gap < kWideGap ? kWeakJuror : kStrongJuror;
    if (town(juror).has_rift && seats_[juror] != Seat::kUneasy) return std::clamp(bereft, kStrongJuror, kJurorInRift);
    return std::clamp(bereft, kCommonJuror, kStrongJuror);
  };
  std::vector<std::uint64_t> jurors(towns_.size());
  std::vector<std::uint64_t> weights(towns_.size());
  for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
    if (seats_[relay] == Seat::kNone) continue;
    ++jurors[evidence_.town_of(relay)];
    weights[evidence_.town_of(relay)] += weight_of(relay);
  }
  const std::uint64_t unusual = unusual_share();
  for (std::size_t number = 0; Town & town : towns_) {
    town.sits = could_collude(town.main_party, evidence_) && weights[number] >= town.witnesses &&
                kWhole * jurors[number] > unusual * town.witnesses;
    ++number;
  }
  for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
    Town& town = towns_[evidence_.town_of(relay)];
    if (town.sits && seats_[relay] != Seat::kNone)
      town.best_juror = std::max(town.best_juror, footings_[relay].own_bearing);
  }
}

}  // namespace driftway::rule6
