// The position estimator that lost: a two-sided likelihood with a fitted access line. See ../position-estimate.md.
// It stood in for audit/locate_position.{h,cc}. The constants are the first guess, before tuning.
#include <span>
#include <vector>

#include <algorithm>
#include <array>
#include "audit/locate_sighting.h"
#include "geo/latency_model.h"

namespace driftway {

class PositionEstimator {
 public:
  explicit PositionEstimator(const LatencyModel& model);
  Position estimate(std::span<const Sighting> answered) const;  // Fastest first, and not empty.

 private:
  struct Term;
  std::vector<Term> terms_of(std::span<const Sighting> answered, std::uint16_t access_units) const;
  static std::int32_t cost_at(const Point& point, std::span<const Term> terms);

  std::vector<std::uint8_t> costs_;  // By time bin, then distance bin.
};

namespace {

constexpr int kFloorUs = 1000;
constexpr int kCap = 80;
constexpr int kSlowCap = 80;
constexpr int kStarts = 8;
constexpr int kMoveCost = 16;
constexpr int kAccessRank = 2;
constexpr int kAccessCost = 32;
constexpr int kAccessLeast = 75;
constexpr int kTerms = 48;
constexpr int kWalk = 12;
constexpr int kFastSigma = 100;
constexpr int kSlowSigma = 100;
constexpr int kPow = 0;
constexpr int kRef = 3;
constexpr int kSoft = 100;
constexpr int kBaseP = 100;
constexpr int kAll = 200;
constexpr std::int32_t kNat = 16;

// Bins of equal ratio, 2^Bits to each doubling, for numbers from 2^Bits.
template <int Bits>
struct Bins {
  static constexpr std::size_t of(std::uint64_t value) {
    const int shift = 63 - std::countl_zero(value) - Bits;
    return (static_cast<std::size_t>(shift - 1) << Bits) + (value >> shift);
  }
  static constexpr std::uint64_t middle(std::size_t bin) {
    return ((2 * ((1U << Bits) + bin % (1U << Bits)) + 1) << (bin >> Bits)) / 2;
  }
};

constexpr int kChordShift = 38;
constexpr std::uint64_t kChordBias = 8;
constexpr std::uint64_t kTimeBias = 16;
using ChordBins = Bins<3>;
using TimeBins = Bins<4>;
constexpr std::size_t kChordBins = ChordBins::of((4 * square(Point::kRadius) >> kChordShift) + kChordBias) + 1;
constexpr std::size_t kTimeBins = TimeBins::of(RoundTrip::kSlowest + kTimeBias) + 1;

std::int64_t scaled(Microseconds time) { return logarithm(static_cast<std::uint32_t>(time.count() + kFloorUs)); }

Kilometres distance_of_bin(std::size_t bin) {
  const auto chord = static_cast<std::int64_t>((ChordBins::middle(bin) - kChordBias) << kChordShift);
  Kilometres km;
  for (int step = 1 << 14; step > 0; step /= 2) {
    if (chord_squared(km + step) <= chord) km = km + step;
  }
  return km;
}

Position moved(Position from, int north, int east) {
  int latitude = std::clamp(from.latitude_tenths + north, -900, 900);
  int longitude = (from.longitude_tenths + east + 5400) % 3600 - 1800;
  return {static_cast<std::int16_t>(latitude), static_cast<std::int16_t>(longitude)};
}

}  // namespace

struct PositionEstimator::Term {
  Point point;
  std::int32_t voice;
  const std::uint8_t* costs;  // By distance bin.
};

PositionEstimator::PositionEstimator(const LatencyModel& model) : costs_(kTimeBins * kChordBins) {
  std::array<std::int64_t, kTimeBins> times{};
  for (std::size_t bin = 0; bin < kTimeBins; ++bin) {
    times[bin] = scaled(static_cast<std::int64_t>(TimeBins::middle(bin) - kTimeBias) * RoundTrip::kUnit);
  }
  for (std::size_t chord = 0; chord < kChordBins; ++chord) {
    const LatencyModel::Knot knot = model.at(distance_of_bin(chord));
    const std::int64_t typical = scaled(knot.typical);
    const std::int64_t least = kLogOne / 20;
    const std::int64_t fast = std::max((typical - scaled(knot.fastest)) * kFastSigma / 205, least);
    const std::int64_t slow = std::max((scaled(knot.slow) - typical) * kSlowSigma / 128, least);
    const std::int64_t base = kNat * (logarithm(fast + slow) - logarithm(2 * least)) / kLogOne;
    for (std::size_t time = 0; time < kTimeBins; ++time) {
      const std::int64_t off = times[time] - typical;
      const std::int64_t cost = base * kBaseP / 100 + kNat * square(off) / (2 * square(off < 0 ? fast : slow));
      costs_[time * kChordBins + chord] =
          static_cast<std::uint8_t>(std::min<std::int64_t>(cost, off < 0 ? kCap : kSlowCap));
    }
  }
}

std::vector<PositionEstimator::Term> PositionEstimator::terms_of(std::span<const Sighting> answered,
                                                                 std::uint16_t access_units) const {
  std::vector<Term> terms;
  terms.reserve(answered.size());
  for (const Sighting& sighting : answered) {
    const std::size_t bin = TimeBins::of(std::max(sighting.time.units - access_units, 0) + kTimeBias);
    int v = sighting.voice;
    const int ref = answered[std::min<std::size_t>(kRef, answered.size() - 1)].time.units + kSoft;
    for (int i = 0; i < kPow; ++i) v = v * ref / std::max(ref, sighting.time.units + kSoft);
    if (terms.size() >= kAll) break;
    terms.push_back({sighting.point, v, &costs_[bin * kChordBins]});
  }
  return terms;
}

std::int32_t PositionEstimator::cost_at(const Point& point, std::span<const Term> terms) {
  std::int32_t cost = 0;
  for (const Term& term : terms) {
    cost += term.voice * term.costs[ChordBins::of((chord_squared(point, term.point) >> kChordShift) + kChordBias)];
  }
  return cost;
}

Position PositionEstimator::estimate(std::span<const Sighting> answered) const {
  std::vector<Point> starts;
  for (const Sighting& s : answered) {
    if (std::ranges::find(starts, s.point) == starts.end()) starts.push_back(s.point);
    if (starts.size() >= kStarts + std::ranges::count_if(answered.first(&s - answered.data() + 1),
                                                         [](auto& x) { return x.time.units < 10; }))
      break;
  }
  std::int32_t best_cost = 1 << 30;
  Point best;
  std::vector<Term> best_terms;
  const auto attempt = [&](int access, int penalty) {
    auto terms = terms_of(answered, access);
    bool won = false;
    for (const Point& start : starts) {
      const std::int32_t cost = cost_at(start, terms) + penalty;
      if (cost < best_cost) best_cost = cost, best = start, won = true;
    }
    if (won) best_terms = terms;
  };
  attempt(0, 0);
  const int access = answered[std::min<std::size_t>(kAccessRank, answered.size() - 1)].time.units - 40;
  if (access > kAccessLeast && access < 1000) attempt(access, kAccessCost * 256);

  const Position start = position_of(best);
  const auto terms = std::span(best_terms).first(std::min<std::size_t>(kTerms, best_terms.size()));
  const std::int32_t start_cost = cost_at(best, terms);
  Position at = start;
  std::int32_t at_cost = start_cost;
  int step =
      std::clamp(fibre_reach(answered[std::min<std::size_t>(1, answered.size() - 1)].time.time()).value / 44, 1, 200);
  for (int round = 0; round < kWalk && step > 0; ++round) {
    const Position from = at;
    for (auto [n, e] : {std::pair{2, 0}, {-2, 0}, {0, 3}, {0, -3}}) {
      const Position to = moved(from, n * step / 2, e * step / 2);
      const auto cost = cost_at(point_at(to), terms);
      if (cost < at_cost) at = to, at_cost = cost;
    }
    if (at == from) step /= 2;
  }
  return at_cost + kMoveCost * 256 < start_cost ? at : start;
}

}  // namespace driftway
