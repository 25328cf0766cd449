#include "frozen/locate/locate_position.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace driftway {
namespace {

constexpr std::size_t kMostTerms = 24;
constexpr std::array kRivalRanks = {1, 2, 4, 8, 14, 22};  // Spread out, since all the fastest reports may be lies.
constexpr int kMostSteps = 6;

// Costs, in sixteenths of a unit of log-likelihood.
constexpr std::int32_t kCostUnit = 16;
constexpr std::int32_t kMostCost = 10 * kCostUnit;
constexpr std::int32_t kMoveCost = 3 * kCostUnit / 2;  // Of leaving the place of a witness.

// Times are compared by their ratio after adding this, since a few milliseconds mean little at any distance.
constexpr Microseconds kSlack{3000};
constexpr std::int64_t kLeastSpread = kLogOne / 20;

// Bins of nearly equal ratio for numbers from 0, with 2^Bits to each doubling.
template <int Bits>
struct Bins {
  static constexpr std::uint64_t kSteps = 1 << Bits;

  static constexpr std::size_t of(std::uint64_t value) {
    const int doublings = 63 - std::countl_zero(value + kSteps) - Bits;
    return doublings * kSteps + ((value + kSteps) >> doublings) - kSteps;
  }
  static constexpr std::int64_t middle(std::size_t bin) {
    return static_cast<std::int64_t>(((2 * (kSteps + bin % kSteps) + 1) << (bin / kSteps)) / 2 - kSteps);
  }
};

using TimeBins = Bins<4>;
using ChordBins = Bins<3>;
constexpr int kChordShift = 38;  // The first bin ends at 3 km.
constexpr std::size_t kTimeBins = TimeBins::of(RoundTrip::kNoAnswer) + 1;
constexpr std::size_t kChordBins = ChordBins::of((4 * square(Point::kRadius)) >> kChordShift) + 1;

std::int64_t scaled(Microseconds time) { return logarithm(static_cast<std::uint32_t>((time + kSlack).count())); }

Kilometres distance_of_bin(std::size_t bin) {
  const auto too_near = [bin](int km) { return chord_squared(Kilometres{km}) >> kChordShift < ChordBins::middle(bin); };
  const auto distances = std::views::iota(0, kFarthest.value);
  return {static_cast<std::int32_t>(std::ranges::partition_point(distances, too_near) - distances.begin())};
}

struct Term {
  Point point;
  std::int32_t weight = 0;
  const std::uint8_t* costs = nullptr;  // By distance bin.
};

std::int32_t cost_at(const Point& point, const std::vector<Term>& terms) {
  std::int32_t cost = 0;
  for (const Term& term : terms) {
    cost += term.weight * term.costs[ChordBins::of(chord_squared(point, term.point) >> kChordShift)];
  }
  return cost;
}

// Relays cluster, so the fastest witness's place is the likeliest, unless another's fits clearly better.
Point best_witness_point(const std::vector<Term>& terms) {
  Point best = terms.front().point;
  std::int32_t best_cost = cost_at(best, terms) - kMoveCost * Sighting::kFullVoice;
  for (const std::size_t rank : kRivalRanks) {
    if (rank >= terms.size() || best_cost <= 0) break;
    const std::int32_t cost = cost_at(terms[rank].point, terms);
    if (cost < best_cost) std::tie(best, best_cost) = std::pair{terms[rank].point, cost};
  }
  return best;
}

// Walks downhill by compass steps, and halves the step where none helps.
Position descend(const Point& start, int step_tenths, const std::vector<Term>& terms) {
  const Position origin = position_of(start);
  const std::int32_t origin_cost = cost_at(start, terms);
  if (origin_cost <= kMoveCost * Sighting::kFullVoice) return origin;
  Position best = origin;
  std::int32_t best_cost = origin_cost;
  for (int steps = 0; steps < kMostSteps && step_tenths > 0; ++steps) {
    const Position from = best;
    for (const auto& [north, east] : {std::pair{2, 0}, {-2, 0}, {0, 3}, {0, -3}}) {
      const Position next{
          static_cast<std::int16_t>(std::clamp(from.latitude_tenths + north * step_tenths / 2, -900, 900)),
          static_cast<std::int16_t>((from.longitude_tenths + east * step_tenths / 2 + 5400) % 3600 - 1800)};
      const std::int32_t cost = cost_at(point_at(next), terms);
      if (cost < best_cost) std::tie(best, best_cost) = std::pair{next, cost};
    }
    if (best == from) step_tenths /= 2;
  }
  return best_cost + kMoveCost * Sighting::kFullVoice < origin_cost ? best : origin;
}

}  // namespace

PositionEstimator::PositionEstimator(const LatencyModel& model) : costs_(kTimeBins * kChordBins) {
  std::array<std::int64_t, kTimeBins> times{};
  for (std::size_t bin = 0; bin < kTimeBins; ++bin) times[bin] = scaled(TimeBins::middle(bin) * RoundTrip::kUnit);
  for (std::size_t chord = 0; chord < kChordBins; ++chord) {
    const LatencyModel::Knot knot = model.at(distance_of_bin(chord));
    const std::int64_t typical = scaled(knot.typical);
    // The fastest curve lies two standard deviations below the typical one.
    const std::int64_t spread = std::max((typical - scaled(knot.fastest)) / 2, kLeastSpread);
    for (std::size_t time = 0; time < kTimeBins; ++time) {
      const std::int64_t lead = std::max<std::int64_t>(typical - times[time], 0);
      const std::int64_t cost = kCostUnit * square(lead) / (2 * square(spread));
      costs_[time * kChordBins + chord] = static_cast<std::uint8_t>(std::min<std::int64_t>(cost, kMostCost));
    }
  }
}

Position PositionEstimator::estimate(std::span<const Sighting> sightings) const {
  // Faster answers weigh more, but only down to the second fastest time, so that no single report can buy weight.
  const Microseconds quick = sightings[std::min<std::size_t>(1, sightings.size() - 1)].time.time() + kSlack;
  std::vector<Term> terms;
  terms.reserve(kMostTerms);
  for (const auto& [point, time, voice] : sightings | std::views::take(kMostTerms)) {
    if (!time.answered()) break;
    const auto weight = static_cast<std::int32_t>(voice * quick / std::max(quick, time.time() + kSlack));
    terms.push_back({point, weight, &costs_[TimeBins::of(time.units) * kChordBins]});
  }
  // The first step is a quarter of the way that light could have come. A tenth of a degree is 11 km.
  const int step_tenths = fibre_reach(sightings.front().time.time()).value / (4 * 11);
  return descend(best_witness_point(terms), std::clamp(step_tenths, 1, 200), terms);
}

}  // namespace driftway
