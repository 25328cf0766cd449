#include "frozen/locate/rivals.h"

#include <gtest/gtest.h>

#include "tests/audit/network.h"

namespace driftway::test {
namespace rivals_test {
namespace {

using scoring::kFalseCircle;
using scoring::Offset;
using scoring::Rivals;
using scoring::Tally;

TEST(Offset, TurnsClockwiseFromNorthEverywhere) {
  for (const Position claim : {kFrankfurt.position, Position{-340, 1799}, Position{0, -1800}}) {
    const auto toward = [&](int north, int east) {
      const Position witness{static_cast<std::int16_t>(claim.latitude_tenths + north),
                             static_cast<std::int16_t>(claim.longitude_tenths + east)};
      return Offset::between(point_at(claim), point_at(witness), distance(claim, witness));
    };
    EXPECT_EQ(toward(9, 0).direction, 0);
    EXPECT_EQ(toward(0, 9).direction, 4);
    EXPECT_EQ(toward(-9, 0).direction, 8);
    EXPECT_EQ(toward(0, -9).direction, 12);
    EXPECT_EQ(toward(9, 0).step, 10);
  }
}

TEST(Rivals, AWitnessWeighsOnlyOnPlacesFartherFromItThanTheClaim) {
  const Rivals rivals(LatencyModel::built_in(), Rivals::Subject::kRelay);
  const Rivals::View next_door = rivals.from({0, 0}, kFalseCircle);
  const Rivals::View to_the_east = rivals.from({22, 4}, kFalseCircle);  // 484 km.
  EXPECT_EQ(to_the_east.weights[4], 0);
  EXPECT_GT(to_the_east.weights[12], 0);
  EXPECT_GT(next_door.weights[12], to_the_east.weights[12]);
}

TEST(Tally, AQuickerAnswerNeverLowersTheProof) {
  const Rivals rivals(LatencyModel::built_in(), Rivals::Subject::kRelay);
  Random random({}, "ballots");
  std::vector<std::pair<Offset, scoring::Ticks>> ballots(60);
  for (auto& [offset, time] : ballots) {
    offset.step = static_cast<std::uint8_t>(random.below(Offset::kSteps));
    offset.direction = static_cast<std::uint8_t>(random.below(scoring::kDirections));
    time = RoundTrip::kNoAnswer;
  }
  std::int64_t proof = 0;
  for (int hastened = 0; hastened < 1000; ++hastened) {
    ballots[random.below(ballots.size())].second /= 2;
    Tally tally(rivals);
    for (const auto& [offset, time] : ballots) tally.add(offset, time, Rivals::kFullVoice);
    ASSERT_GE(tally.proof(), proof);
    proof = tally.proof();
  }
  EXPECT_GT(proof, 800);
}

}  // namespace
}  // namespace rivals_test
}  // namespace driftway::test
