// One test for each sentence of the rule's bound.
#include <gtest/gtest.h>

#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace basics_test {
namespace {

TEST(Attacks, FoundersWhoFloodATownAreRefused) {
  Network network;
  const Relays liars = network.hide(network.founders(170, kReykjavik), kLondon);
  for (int epoch = 0; epoch < 3; ++epoch) {
    network.run();
    EXPECT_EQ(network.verified(liars), 0);
    EXPECT_GE(network.verified(network.all()), 950);
  }
}

TEST(Attacks, RefusedFoundersDoNotGetInWhenTheHonestGoDark) {
  Network network;
  const Relays honest = network.in(kReykjavik);
  const Relays liars = network.hide(network.founders(20, kReykjavik), kLondon);
  network.run();
  for (const std::uint32_t relay : honest) network.machines[relay].down = true;
  network.run(3);
  EXPECT_EQ(network.verified(liars), 0);
}

TEST(Attacks, NewcomersCannotVouchForEachOther) {
  Network network;
  network.run();
  const Relays liars = network.hide(network.add(170, kJohannesburg), kLondon);
  network.run(5);
  EXPECT_EQ(network.verified(liars), 0);
}

TEST(Attacks, MoversAreRefusedInTheEpochInWhichTheyMove) {
  Network network;
  const Relays honest = network.in(kMadrid);
  const Relays movers = network.hide(network.founders(170, kMadrid), kMadrid);
  network.run(3);
  EXPECT_EQ(network.verified(movers), 170);
  network.hide(movers, kCities[14]);
  network.run();
  EXPECT_EQ(network.verified(movers), 0);
  EXPECT_GE(network.verified(honest), 48);

  network.hide(movers, kMadrid);
  network.run();
  EXPECT_EQ(network.verified(movers), 170);
}

TEST(Attacks, MoversFromATownWithNoHonestRelayAreRefused) {
  Network network;
  const Claim lisbon{{'P', 'T'}, {387, -91}};
  const Relays movers = network.hide(network.founders(20, lisbon), lisbon);
  network.run(3);
  EXPECT_EQ(network.verified(movers), 20);
  network.hide(movers, kFrankfurt);
  network.run();
  EXPECT_EQ(network.verified(movers), 0);
}

// The escorts are most of the town's witnesses, and toward other countries the imitation is perfect.
struct Escorted : testing::Test {
  Network network;
  Relays escorts = network.hide(network.founders(110, kReykjavik), kReykjavik);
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
  const Relays movers = network.hide(network.founders(60, kReykjavik), kReykjavik);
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

TEST(Attacks, ScatteredSlanderCostsFewTheirVerdict) {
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

}  // namespace
}  // namespace basics_test
}  // namespace driftway::attacks
