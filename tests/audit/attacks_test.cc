// One test for each sentence of the rule's bound.
#include <gtest/gtest.h>

#include "tests/audit/network.h"

namespace driftway::rule4 {
namespace {

TEST(Attacks3, FoundersWhoFloodATownAreRefused) {
  Network network;
  const Relays liars = network.hide(network.add(170, kReykjavik, Standing::of_founder()), kLondon);
  for (int epoch = 0; epoch < 3; ++epoch) {
    network.run();
    EXPECT_EQ(network.verified(liars), 0);
    EXPECT_GE(network.verified(network.all()), 950);
  }
}

TEST(Attacks3, RefusedFoundersDoNotGetInWhenTheHonestGoDark) {
  Network network;
  const Relays honest = network.in(kReykjavik);
  const Relays liars = network.hide(network.add(20, kReykjavik, Standing::of_founder()), kLondon);
  network.run();
  for (const std::uint32_t relay : honest) network.machines[relay].down = true;
  network.run(3);
  EXPECT_EQ(network.verified(liars), 0);
}

TEST(Attacks3, NewcomersCannotVouchForEachOther) {
  Network network;
  network.run();
  const Relays liars = network.hide(network.add(170, kJohannesburg), kLondon);
  network.run(5);
  EXPECT_EQ(network.verified(liars), 0);
}

TEST(Attacks3, MoversAreRefusedInTheEpochInWhichTheyMove) {
  Network network;
  const Relays honest = network.in(kMadrid);
  const Relays movers = network.hide(network.add(170, kMadrid, Standing::of_founder()), kMadrid);
  network.run(3);
  ASSERT_EQ(network.verified(movers), 170);
  network.hide(movers, kCities[14]);
  network.run();
  EXPECT_EQ(network.verified(movers), 0);
  EXPECT_GE(network.verified(honest), 48);

  network.hide(movers, kMadrid);
  network.run();
  EXPECT_EQ(network.verified(movers), 170);
}

TEST(Attacks3, MoversFromATownWithNoHonestRelayAreRefused) {
  Network network;
  const Claim lisbon{{'P', 'T'}, {387, -91}};
  const Relays movers = network.hide(network.add(20, lisbon, Standing::of_founder()), lisbon);
  network.run(3);
  ASSERT_EQ(network.verified(movers), 20);
  network.hide(movers, kFrankfurt);
  network.run();
  EXPECT_EQ(network.verified(movers), 0);
}

// The escorts are most of the town's witnesses, and toward other countries the imitation is perfect.
struct Escorted : testing::Test {
  Network network;
  Relays escorts = network.hide(network.add(110, kReykjavik, Standing::of_founder()), kReykjavik);
};

TEST_F(Escorted, NewcomersAreRefused) {
  network.run(3);
  const Relays liars = network.hide(network.add(60, kReykjavik), kLondon);
  for (int epoch = 0; epoch < 5; ++epoch) {
    network.run();
    EXPECT_EQ(network.verified(liars), 0);
  }
}

TEST_F(Escorted, MoversAreRefused) {
  const Relays movers = network.hide(network.add(60, kReykjavik, Standing::of_founder()), kReykjavik);
  network.run(3);
  network.hide(movers, kLondon);
  for (int epoch = 0; epoch < 3; ++epoch) {
    network.run();
    EXPECT_EQ(network.verified(movers), 0);
  }
}

TEST_F(Escorted, NewcomersAreRefusedWhileTheHonestAreDark) {
  network.run(3);
  for (const std::uint32_t relay : Relays(50, 100)) network.machines[relay].down = true;
  const Relays liars = network.hide(network.add(60, kReykjavik), kLondon);
  network.run();
  EXPECT_EQ(network.verified(liars), 0);
}

TEST(Attacks3, ScatteredSlanderCostsFewTheirVerdict) {
  Network network;
  const auto slander = [](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if ((from % 7 == 0) != (to % 7 == 0)) delay(time, 40);
  };
  network.run(2);
  network.run(1, slander);
  const auto is_lost = [&](std::uint32_t relay) {
    return relay % 7 != 0 && network.last.findings[relay].status != Status::kVerified;
  };
  EXPECT_LE(std::ranges::count_if(network.all(), is_lost), 20);
  EXPECT_EQ(network.count(network.all(), Status::kRejected), 0);
}

TEST(Attacks3, ATownGainsWitnessesSlowly) {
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

TEST(Attacks3, WitnessesCannotWalkBeyondTheLandThatWitnessesSpan) {
  Network network;
  network.run();
  const Claim akureyri{{'I', 'S'}, {657, -181}};
  const Relays walker = network.hide(network.add(1, akureyri), kReykjavik);
  network.run(6);
  EXPECT_EQ(network.verified(walker), 1);  // It is within 1,000 km.
  EXPECT_FALSE(network.subjects[walker.front()].standing.witness);
}

}  // namespace
}  // namespace driftway::rule4
