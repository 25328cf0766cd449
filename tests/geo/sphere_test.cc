#include "geo/sphere.h"

#include <gtest/gtest.h>

#include <GeographicLib/Geodesic.hpp>
#include <cmath>

#include "base/random.h"

namespace driftway {
namespace sphere_test {
namespace {

Position at(int latitude_tenths, int longitude_tenths) {
  return {static_cast<std::int16_t>(latitude_tenths), static_cast<std::int16_t>(longitude_tenths)};
}

Position anywhere(Random& random) {
  const int latitude = static_cast<int>(random.below(1801)) - 900;
  return at(latitude, static_cast<int>(random.below(3601)) - 1800);
}

double oracle_m(const GeographicLib::Geodesic& shape, Position a, Position b) {
  double metres = 0;
  shape.Inverse(a.latitude_tenths / 10.0, a.longitude_tenths / 10.0, b.latitude_tenths / 10.0,
                b.longitude_tenths / 10.0, metres);
  return metres;
}

void expect_exact(Position a, Position b) {
  static const GeographicLib::Geodesic sphere(6371000, 0);
  const std::int32_t metres = distance_m(point_at(a), point_at(b));
  ASSERT_NEAR(metres, oracle_m(sphere, a, b), 100) << a.latitude_tenths << ' ' << a.longitude_tenths;
  ASSERT_EQ(metres, distance_m(point_at(b), point_at(a)));
}

TEST(Sphere, AgreesWithGeographicLibEverywhereAlsoForNeighboursAndAntipodes) {
  Random random({}, "sphere");
  for (int trial = 0; trial < 30000 && !HasFailure(); ++trial) {
    const Position a = anywhere(random);
    const int nudge = trial % 5;
    expect_exact(a, anywhere(random));
    expect_exact(a, at(a.latitude_tenths, a.longitude_tenths + nudge));
    expect_exact(a, at(-a.latitude_tenths, a.longitude_tenths - 1800 + nudge));
  }
}

TEST(Sphere, IsWithinSixPermilleOfTheEllipsoid) {
  Random random({}, "ellipsoid");
  for (int trial = 0; trial < 5000; ++trial) {
    const Position a = anywhere(random);
    const Position b = anywhere(random);
    const double exact = oracle_m(GeographicLib::Geodesic::WGS84(), a, b);
    ASSERT_NEAR(distance_m(point_at(a), point_at(b)), exact, exact * 0.006);
  }
}

TEST(Sphere, HasNoSeamAtTheAntimeridianOrThePoles) {
  EXPECT_EQ(distance(at(0, 1800), at(0, -1800)), Kilometres{0});
  EXPECT_EQ(distance(at(0, 1799), at(0, -1799)), Kilometres{22});
  EXPECT_EQ(distance(at(900, 0), at(900, 1234)), Kilometres{0});
  EXPECT_EQ(distance(at(900, 0), at(-900, 0)), kFarthest);
  expect_exact(at(0, 0), at(0, 900));
}

TEST(Sphere, PositionOfUndoesPointAtWhateverTheLength) {
  Random random({}, "inverse");
  for (int trial = 0; trial < 20000; ++trial) {
    const Position position = anywhere(random);
    const Point point = point_at(position);
    ASSERT_EQ(point_at(position_of(point)), point);
    ASSERT_EQ(point_at(position_of({point.x / 64, point.y / 64, point.z / 64})), point);
  }
}

TEST(Sphere, ChordsOrderLikeDistances) {
  Random random({}, "chords");
  for (int trial = 0; trial < 20000; ++trial) {
    const Point a = point_at(anywhere(random));
    const Point b = point_at(anywhere(random));
    const Kilometres apart = distance(a, b);
    ASSERT_LE(chord_squared(a, b), chord_squared(apart + 1));
    ASSERT_GE(chord_squared(a, b), chord_squared(apart - 1));
  }
}

TEST(IntegerMath, AgreesWithLibm) {
  Random random({}, "math");
  for (int trial = 0; trial < 50000; ++trial) {
    const std::uint64_t value = random.next() >> (1 + trial % 63);
    const std::uint64_t root = square_root(value);
    ASSERT_TRUE(root * root <= value && value < (root + 1) * (root + 1)) << value;
    const auto small = static_cast<std::uint32_t>(value) / 2 + 1;
    ASSERT_NEAR(logarithm(small), std::log(small) * kLogOne, 2);
    ASSERT_LE(logarithm(small), logarithm(small + 1));
  }
}

}  // namespace
}  // namespace sphere_test
}  // namespace driftway
