// Geometry on a sphere of the Earth's mean radius, in integers.
//
// Points are vectors, so the poles and the antimeridian are no special case.
#pragma once

#include "base/numbers.h"
#include "geo/claim.h"
#include "geo/integer_math.h"

namespace driftway {

inline constexpr Kilometres kFarthest{20015};  // Between antipodes.

// A vector of length kRadius from the Earth's centre. The z axis points north, and the x axis to 0, 0.
struct Point {
  static constexpr std::int32_t kRadius = 1 << 30;

  std::int32_t x = 0;
  std::int32_t y = 0;
  std::int32_t z = 0;
  bool operator==(const Point&) const = default;
};

Point point_at(Position position);  // Defined for any position, even one that is not on_earth().

// The grid position nearest to the direction of a vector, which may be shorter than kRadius.
Position position_of(const Point& direction);

// Grows with the distance, and is much cheaper. Use it to compare distances.
constexpr std::int64_t chord_squared(const Point& a, const Point& b) {
  return square(std::int64_t{a.x} - b.x) + square(std::int64_t{a.y} - b.y) + square(std::int64_t{a.z} - b.z);
}
std::int64_t chord_squared(Kilometres distance);

// Along a great circle. Symmetric, and within 100 m of the exact figure for the sphere.
std::int32_t distance_m(const Point& a, const Point& b);

inline Kilometres distance(const Point& a, const Point& b) { return {(distance_m(a, b) + 500) / 1000}; }
inline Kilometres distance(Position a, Position b) { return distance(point_at(a), point_at(b)); }

}  // namespace driftway
