// The far places that a claim must be told from, and the vote on them.
//
// Rivals lie on circles around the claim, in 16 directions. They stand for all land and sea, so one small table serves
// every claim: what matters of a witness is only its distance and direction from the claim.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "geo/latency_model.h"
#include "geo/sphere.h"

namespace driftway::scoring {

inline constexpr std::int64_t kWhole = 1000;  // Shares are in thousandths.
inline constexpr Kilometres kFalse{1000};     // A claim this far off must not be verified.
inline constexpr Kilometres kRegion{2500};    // Beyond it, routes vary by more than a lie of kFalse adds.
inline constexpr std::array kCirclesKm = {250, 500, 1000, 1800, 4500};  // Of rivals. The first three are `within_km`.

using Ticks = std::int32_t;  // A time in RoundTrip::kUnit.
Ticks ticks_of(Microseconds time);

inline constexpr std::size_t kDirections = 16;
inline constexpr std::size_t kCircles = kCirclesKm.size();
inline constexpr std::size_t kFalseCircle = 2;  // It and those beyond it decide a verdict.

// Where a witness claims to be, seen from a claim.
struct Offset {
  static constexpr std::size_t kSteps = 51;  // Enough to reach kRegion.

  std::uint8_t step = 0;  // The root of the distance in km, rounded: fine nearby, and coarse far away.
  std::uint8_t direction = 0;

  static std::uint8_t step_at(Kilometres distance) { return kStepsByKm[distance.value]; }  // Less than kRegion.
  static Offset between(const Point& claim, const Point& witness, Kilometres distance);    // Less than kRegion apart.

  static constexpr auto kStepsByKm = [] {
    std::array<std::uint8_t, kSteps*(kSteps - 1)> by_km{};
    for (std::size_t km = 0; km < by_km.size(); ++km) by_km[km] = (square_root(4 * km) + 1) / 2;
    return by_km;
  }();
  static_assert(kRegion.value <= kStepsByKm.size());
};

// What a witness can tell. Its weight on a rival grows with that rival's lead over a typical answer from the claim.
class Rivals {
 public:
  static constexpr std::uint16_t kFullWeight = 64;
  static constexpr std::uint16_t kFullVoice = 256;

  // A cohort has hundreds of pairs, so witnesses who can tell only by a good route count for it too.
  enum class Subject : std::uint8_t { kRelay, kCohort };
  Rivals(const LatencyModel& model, Subject subject);

  // One circle's rivals, from the north clockwise.
  struct View {
    const std::int16_t* floors;  // The fastest credible answer from each.
    const std::uint16_t* weights;
    std::int16_t least_floor;  // Of those with any weight. Negative if none has any.
  };
  View from(Offset witness, std::size_t circle) const {
    const Circle& seen = circles_[witness.step * kCircles + circle];
    return {&seen.floors[kDirections - witness.direction], &seen.weights[kDirections - witness.direction],
            seen.least_floor};
  }

 private:
  // By the turn from the witness's direction, twice round.
  struct Circle {
    std::array<std::int16_t, 2 * kDirections> floors;
    std::array<std::uint16_t, 2 * kDirections> weights;
    std::int16_t least_floor = -1;
  };
  std::vector<Circle> circles_;
};

// For each rival, witnesses vote on "it answered too quickly to be there". A quicker answer never lowers a share.
class Tally {
 public:
  static constexpr std::uint32_t kOneWitness = Rivals::kFullWeight * Rivals::kFullVoice;
  struct Rival {
    std::size_t circle = 0;
    std::size_t direction = 0;
  };

  explicit Tally(const Rivals& rivals, std::size_t first_circle = kFalseCircle)
      : rivals_(&rivals), first_circle_(first_circle) {}

  struct Vote {
    Offset witness;
    Ticks time;
  };
  void add(std::span<const Vote> votes, std::uint16_t voice);
  void add(Offset witness, Ticks time, std::uint16_t voice) { add({{{witness, time}}}, voice); }

  std::uint32_t weight(Rival rival) const { return weight_[rival.circle][rival.direction]; }
  std::int64_t share(Rival rival) const;  // With half a witness against, so that a faint few prove nothing.
  std::int64_t least_share(std::size_t circle) const;
  std::int64_t proof() const;  // The least share from kFalseCircle outward.

 private:
  const Rivals* rivals_;
  std::size_t first_circle_;
  std::array<std::array<std::uint32_t, kDirections>, kCircles> weight_{};
  std::array<std::array<std::uint32_t, kDirections>, kCircles> against_{};
};

// The rivals that decide a verdict.
inline constexpr auto kFarRivals = [] {
  std::array<Tally::Rival, (kCircles - kFalseCircle) * kDirections> rivals{};
  for (std::size_t k = 0; k < rivals.size(); ++k) rivals[k] = {kFalseCircle + k / kDirections, k % kDirections};
  return rivals;
}();

}  // namespace driftway::scoring
