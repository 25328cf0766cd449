// Who becomes a witness under version 4, and who stays one.
#include <gtest/gtest.h>

#include "tests/audit/network.h"

namespace driftway::rule4 {
namespace standing_test {
namespace {

TEST(Standing, ATownGainsWitnessesSlowly) {
  Network network;
  network.run();
  const Relays crowd = network.add(100, kMadrid);
  const auto witnesses = [&] {
    return std::ranges::count_if(crowd, [&](std::uint32_t relay) { return network.subjects[relay].standing.witness; });
  };
  network.run(2);
  EXPECT_EQ(network.verified(crowd), 100);
  EXPECT_EQ(witnesses(), 0);
  network.run();
  EXPECT_EQ(witnesses(), 4);
}

TEST(Standing, WitnessesCannotWalkBeyondTheLandThatWitnessesSpan) {
  Network network;
  network.run();
  const Claim akureyri{{'I', 'S'}, {657, -181}};
  const Relays walker = network.hide(network.add(1, akureyri), kReykjavik);
  network.run(6);
  EXPECT_EQ(network.verified(walker), 1);  // It is within 1,000 km.
  EXPECT_FALSE(network.subjects[walker.front()].standing.witness);
}

TEST(Silence, OfAWeekEndsTheStandingOfAWitnessWhoseTownIsProved) {
  Network network(2, Network::kTypical);
  network.founders(20, kFrankfurt);
  network.founders(10, kLuxembourg);
  const Relays two = network.founders(2, kLuxembourg);
  const Relays remote = network.founders(2, kJohannesburg);
  network.run(3);
  network.run(7 * 24, out_of(two, unanswered) + offline(remote));
  EXPECT_FALSE(network.subjects[two.front()].standing.witness);
  EXPECT_TRUE(network.subjects[remote.front()].standing.witness);
}

// That is how a witness that version 2 refused is carried over.
TEST(Founders, WhomAnOlderRuleRefusedAreVerifiedIfNewOnesWouldBe) {
  Network network(20, Network::kTypical);
  const Relays others = network.founders(60, kJohannesburg);
  const Relays provider = network.founders(25, kJohannesburg);
  const Tamper peering = between(first_of(others, 40), provider, later_by(18));
  EXPECT_EQ(Network(network).least_verified(provider, 2, peering), 25);
  for (const std::uint32_t relay : others) network.subjects[relay].standing.seated = true;
  for (const std::uint32_t relay : provider) network.subjects[relay].standing.moved = true;
  network.run(1, peering);
  EXPECT_EQ(network.least_verified(provider, 4, peering), 25);
}

TEST(Movers, WhomAnOlderRuleCaughtGetNoTrialAsFounders) {
  Network network(20, Network::kTypical);
  network.founders(15, kJohannesburg);
  network.escorts(40, kJohannesburg);
  network.run();
  const Relays movers =
      network.hide(network.add(20, kJohannesburg, {.witness = true, .moved = true, .misses = 1}), kFrankfurt);
  EXPECT_EQ(network.most_verified(movers, 6), 0);
  for (const std::uint32_t relay : movers) EXPECT_TRUE(network.subjects[relay].standing.moved);
}

// A newcomer gets a new panel whenever it is refused, and keeps one that suits it by going offline.
TEST(Boasters, WhoHaveWaitedForAPairWithAWitnessDoNotVoidItsReport) {
  Network network(0, Network::kTypical);
  for (const Claim& town : {kFrankfurt, kLondon, kMadrid, kStockholm, kNewYork}) network.founders(250, town);
  const Relays honest = network.founders(5, kMadrid);
  network.run(2);
  const Relays boasters = network.hide(network.add(150, kAuckland), kAuckland);
  for (const std::uint32_t boaster : boasters) {
    for (std::size_t slot = 0; const std::uint32_t witness : honest)
      network.subjects[boaster].standing.panel[slot++] =
          Slot::of(network.subjects[witness].standing.tag, Slot::kUntimed);
  }
  network.run(1, reports(honest, boasters, later_by(50)));
  for (const std::uint32_t witness : honest) EXPECT_EQ(network.subjects[witness].standing.unheard, 0);
}

TEST(Probation, BeginsAgainAfterAnEpochOffline) {
  Network network(10, Network::kTypical);
  network.run();
  const Relays newcomer = network.add(1, kFrankfurt);
  for (int turn = 0; turn < 4; ++turn) {
    EXPECT_EQ(network.least_verified(newcomer), 1);
    network.run(1, offline(newcomer));
  }
  EXPECT_FALSE(network.subjects[newcomer.front()].standing.witness);
}

TEST(Probation, EndsNoSoonerForThoseWhoseIdsComeFirst) {
  Network network(10, Network::kTypical);
  network.founders(300, kFrankfurt);
  const Relays first = network.add(40, kFrankfurt);
  const Relays rest = network.add(120, kFrankfurt);
  network.run(4);
  const auto is_witness = [&](std::uint32_t relay) { return network.subjects[relay].standing.witness; };
  EXPECT_LT(std::ranges::count_if(first, is_witness), std::ranges::count_if(rest, is_witness));
}

}  // namespace
}  // namespace standing_test
}  // namespace driftway::rule4
