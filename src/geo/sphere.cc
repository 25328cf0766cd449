#include "geo/sphere.h"

#include <algorithm>
#include <array>
#include <cstdlib>

namespace driftway {
namespace {

constexpr int kBits = 30;  // Angles in radians, sines and lengths are all in units of 2^-30.
constexpr std::int64_t kOne = Point::kRadius;
constexpr std::int64_t kPi = 3373259426;
constexpr std::int64_t kEarthRadiusM = 6371000;
constexpr std::int32_t kHalfCircleM = 20015087;
constexpr int kRightAngleTenths = 900;

// For angles up to a right angle.
constexpr std::int64_t sine(std::int64_t angle) {
  const std::int64_t squared = (angle * angle) >> kBits;
  std::int64_t sum = 0;
  std::int64_t term = angle;
#pragma GCC unroll 8  // So each divisor is a constant. No later term reaches 1.
  for (std::int64_t power = 1; power <= 15; power += 2) {
    sum += term;
    term = -(term * squared / kOne) / ((power + 1) * (power + 2));
  }
  return std::min(sum, kOne);
}

// For sines up to about 0.71, where the series converges quickly.
std::int64_t arcsine(std::int64_t value) {
  const std::int64_t squared = (value * value) >> kBits;
  std::int64_t sum = 0;
  for (std::int64_t term = value, power = 1; term != 0; power += 2) {
    sum += term / power;
    term = ((term * squared) >> kBits) * power / (power + 1);
  }
  return sum;
}

constexpr auto kSines = [] {
  std::array<std::int32_t, kRightAngleTenths + 1> sines{};
  for (int tenths = 0; tenths < kRightAngleTenths; ++tenths) {
    sines[tenths] = static_cast<std::int32_t>(sine(kPi * tenths / (2 * kRightAngleTenths)));
  }
  sines.back() = kOne;
  return sines;
}();

std::int64_t sine_of_tenths(int tenths) {
  constexpr int kHalfTurn = 2 * kRightAngleTenths;
  const int within_half = std::abs(tenths) % kHalfTurn;
  const bool negative = (tenths < 0) != (std::abs(tenths) / kHalfTurn % 2 == 1);
  const std::int64_t size = kSines[std::min(within_half, kHalfTurn - within_half)];
  return negative ? -size : size;
}

// The angle of the vector (along, across) from the first axis, to the nearest tenth of a degree.
int angle_tenths(std::int64_t along, std::int64_t across) {
  const auto overshoot = [&](int tenths) {
    return std::abs(along) * kSines[tenths] - std::abs(across) * kSines[kRightAngleTenths - tenths];
  };
  int below = 0;
  for (int step = 512; step > 0; step /= 2) {
    if (below + step < kRightAngleTenths && overshoot(below + step) < 0) below += step;
  }
  const int acute = -overshoot(below) <= overshoot(below + 1) ? below : below + 1;
  const int size = along < 0 ? 2 * kRightAngleTenths - acute : acute;
  return across < 0 ? -size : size;
}

// Arc lengths for squared chords up to a quarter circle. Each doubling of the square has 2^kStepBits knots.
class ArcTable {
 public:
  ArcTable() {
    for (std::size_t knot = 0; knot < metres_.size(); ++knot) {
      const std::uint64_t squared = std::uint64_t{kSteps + knot % kSteps} << (kLeastBits + knot / kSteps - kStepBits);
      const auto half_chord = static_cast<std::int64_t>(square_root(squared) / 2);
      metres_[knot] = static_cast<std::int32_t>((2 * arcsine(half_chord) * kEarthRadiusM) >> kBits);
    }
  }

  std::int32_t metres(std::uint64_t squared) const {
    const int top_bit = 63 - std::countl_zero(squared);
    if (top_bit < kLeastBits) return 0;
    const std::uint64_t leading = squared >> (top_bit - kStepBits - kFractionBits);
    const std::size_t knot = (top_bit - kLeastBits) * kSteps + (leading >> kFractionBits) - kSteps;
    const auto fraction = static_cast<std::int64_t>(leading % (1 << kFractionBits));
    return metres_[knot] + static_cast<std::int32_t>(((metres_[knot + 1] - metres_[knot]) * fraction) >> kFractionBits);
  }

 private:
  static constexpr int kLeastBits = 23;  // 17 m.
  static constexpr int kStepBits = 7;
  static constexpr int kFractionBits = 16;
  static constexpr std::size_t kSteps = 1 << kStepBits;

  std::array<std::int32_t, (2 * kBits + 1 - kLeastBits) * kSteps + 2> metres_{};
};

}  // namespace

Point point_at(Position position) {
  const auto [latitude, longitude] = position;
  const std::int64_t across = sine_of_tenths(kRightAngleTenths - latitude);
  return {static_cast<std::int32_t>(across * sine_of_tenths(kRightAngleTenths - longitude) / kOne),
          static_cast<std::int32_t>(across * sine_of_tenths(longitude) / kOne),
          static_cast<std::int32_t>(sine_of_tenths(latitude))};
}

Position position_of(const Point& direction) {
  const auto across = static_cast<std::int64_t>(square_root(square(direction.x) + square(direction.y)));
  return {static_cast<std::int16_t>(angle_tenths(across, direction.z)),
          static_cast<std::int16_t>(angle_tenths(direction.x, direction.y))};
}

std::int64_t chord_squared(Kilometres distance) {
  if (distance >= kFarthest) return 5 * square(kOne);  // Beyond any rounding of a diameter.
  return square(2 * sine(distance.value * kOne * 500 / kEarthRadiusM));
}

std::int32_t distance_m(const Point& a, const Point& b) {
  static const ArcTable arcs;
  const std::int64_t squared = chord_squared(a, b);
  if (squared <= 2 * square(kOne)) return arcs.metres(squared);
  // A chord hardly changes near the antipode, so measure from there.
  return kHalfCircleM - arcs.metres(chord_squared(a, {-b.x, -b.y, -b.z}));
}

}  // namespace driftway
