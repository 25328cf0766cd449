#include "audit/vote.h"

#include <gtest/gtest.h>

#include "tests/audit/network.h"

namespace driftway::test {
namespace {

using scoring::Evidence;
using scoring::Offset;
using scoring::Poll;
using scoring::Voices;

TEST(Offset, TurnsClockwiseFromNorthEverywhere) {
  for (const Position claim : {kFrankfurt.position, Position{-340, 1799}, Position{0, -1800}}) {
    const auto toward = [&](int north, int east) {
      const Position witness{static_cast<std::int16_t>(claim.latitude_tenths + north),
                             static_cast<std::int16_t>(claim.longitude_tenths + east)};
      return Offset::between(point_at(claim), point_at(witness));
    };
    EXPECT_EQ(toward(9, 0).direction, 0);
    EXPECT_EQ(toward(0, 9).direction, 4);
    EXPECT_EQ(toward(-9, 0).direction, 8);
    EXPECT_EQ(toward(0, -9).direction, 12);
    EXPECT_EQ(toward(9, 0).distance(), Kilometres{100});
  }
  EXPECT_NEAR(Offset::between(point_at({900, 0}), point_at({-900, 0})).distance().value, kFarthest.value, 150);
}

TEST(Rivals, AWitnessWeighsOnlyOnPlacesFartherFromItThanTheClaim) {
  const scoring::Rivals rivals(LatencyModel::built_in());
  const auto& next_door = rivals.from({0, 0});
  const auto& to_the_east = rivals.from({22, 4});  // 484 km.
  EXPECT_EQ(to_the_east.weight[4], 0);
  EXPECT_GT(to_the_east.weight[12], 0);
  EXPECT_GT(next_door.weight[12], 5 * to_the_east.weight[12]);
}

TEST(Poll, AFasterAnswerNeverLowersAScoreAndOwnReportsNeverRaiseIt) {
  const Network network(200);
  const Schedule schedule = network.schedule();
  const Measurements measurements = network.measure(schedule);
  Evidence evidence(network.parameters, network.subjects, schedule, measurements);
  const Voices voices(network.subjects.size(), scoring::kFullVoice);
  Poll poll(evidence, voices);
  Random random(network.beacon(), "delays");
  const auto hear = [&](std::uint32_t entry, std::uint64_t units) {
    evidence.heard[entry].units = units;
    evidence.take_testimony(entry);
  };
  for (std::uint32_t relay = 0; relay < 40; ++relay) {
    for (const std::uint32_t entry : evidence.entries_of(relay)) {
      hear(entry, evidence.heard[entry].units + random.below(2000));
    }
    int score = poll.tally(relay).score_percent;
    for (const std::uint32_t entry : evidence.entries_of(relay)) {
      hear(entry, 1 + random.below(evidence.heard[entry].units));
      const int faster = poll.tally(relay).score_percent;
      ASSERT_GE(faster, score);
      ASSERT_LE(poll.tally(relay, Poll::Reports::kBoth).score_percent, faster);
      score = faster;
    }
  }
}

// The count takes a short cut for the ballots that are wholly for a claim. votes_on() does not.
TEST(Poll, EachShareIsTheSumOfItsVotes) {
  Network network(1000);
  for (int count = 0; count < 100; ++count) network.add(kReykjavik, kFrankfurt.position, Standing::of_founder());
  const Schedule schedule = network.schedule();
  const Measurements measurements = network.measure(schedule);
  const Evidence evidence(network.parameters, network.subjects, schedule, measurements);
  Random random(network.beacon(), "voices");
  Voices voices(network.subjects.size());
  for (std::uint8_t& voice : voices) voice = std::min<std::uint64_t>(random.below(600), scoring::kFullVoice);
  Poll poll(evidence, voices);
  constexpr std::uint32_t kDoubt = scoring::Rivals::kFullWeight / 128;
  for (std::uint32_t relay = 0; relay < evidence.relays(); ++relay) {
    poll.tally(relay);
    for (std::size_t rival = 0; rival < scoring::kRivals; ++rival) {
      const std::vector<Poll::Vote> votes = poll.votes_on(rival);
      std::uint32_t weight = kDoubt;
      std::uint32_t support = 0;
      std::uint32_t rounded = 0;  // Each divided vote loses less than a unit.
      for (const Poll::Vote& vote : votes) {
        weight += vote.weight;
        support += vote.support;
        rounded += vote.support < vote.weight ? 1 : 0;
      }
      ASSERT_GE(poll.share_percent(rival), 100 * support / weight);
      ASSERT_LE(poll.share_percent(rival), 100 * (support + rounded) / weight);
    }
  }
}

TEST(Poll, BackersFollowThePopulationAndNotTheSample) {
  const auto backers_among = [](int icelanders) {
    Network network(400);
    for (int count = 20; count < icelanders; ++count)
      network.add(kReykjavik, kReykjavik.position, Standing::of_founder());
    const Schedule schedule = network.schedule();
    const Measurements measurements = network.measure(schedule);
    const Evidence evidence(network.parameters, network.subjects, schedule, measurements);
    const Voices voices(network.subjects.size(), scoring::kFullVoice);
    Poll poll(evidence, voices);
    poll.tally(1);
    return poll.backers();
  };
  EXPECT_NEAR(backers_among(20), 15, 1);
  EXPECT_NEAR(backers_among(400), 300, 15);
}

TEST(Evidence, TakesOffAWitnessesLineOnlyIfItsNeighboursConfirmIt) {
  const Network network(400);
  const Schedule schedule = network.schedule();
  const auto line_with = [&](Microseconds added) {
    Measurements measurements = network.measure(schedule);
    for (std::uint32_t entry = 0; entry < schedule.first[1]; ++entry) {
      measurements[entry] = RoundTrip::of(measurements[entry].time() + added);
    }
    return Evidence(network.parameters, network.subjects, schedule, measurements).lines[0];
  };
  EXPECT_LT(line_with({}), Milliseconds{1});
  EXPECT_NEAR(line_with(Milliseconds{6}).count(), 6000, 2000);
  EXPECT_EQ(line_with(Milliseconds{30}), Microseconds{});
}

}  // namespace
}  // namespace driftway::test
