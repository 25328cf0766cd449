// Colluders who first earn seats with real machines, and then lie as little as they can.
#include <gtest/gtest.h>

#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace patience_test {
namespace {

struct Patient : testing::Test {
  Network network{20, Network::kTypical};
  Relays abroad = network.all();
  Relays honest = network.founders(20, kJohannesburg);
};

TEST_F(Patient, AFewMoversCannotHideAmongManyEscorts) {
  const Relays movers = last_of(network.escorts(70, kJohannesburg), 5);
  network.run(2);
  for (int tries = 0; tries < 6; ++tries) {
    network.run();
    Network world = network;
    EXPECT_EQ(world.most_verified(world.hide(movers, kFrankfurt), 2), 0);
  }
}

TEST_F(Patient, AFewFarNewcomersCannotHideAmongRealOnes) {
  network.escorts(30, kJohannesburg);
  network.run(3);
  network.hide(network.add(30, kJohannesburg), kJohannesburg);
  EXPECT_EQ(network.most_verified(network.hide(network.add(10, kJohannesburg), kFrankfurt), 3), 0);
}

TEST_F(Patient, AThirdOfATownCannotCarryNewcomersIn) {
  network.escorts(10, kJohannesburg);
  network.run(3);
  const Relays liars = network.hide(network.add(60, kJohannesburg), kMariental);
  const Tamper feigned_lines = between(liars, network.after(honest), exactly(Milliseconds{12})) +
                               between(liars, honest, exactly(Milliseconds{20}));
  EXPECT_EQ(network.most_verified(liars, 2, feigned_lines), 0);
}

TEST_F(Patient, EscortsCannotCarryNewcomersInWhileTheHonestMissTheClose) {
  network.escorts(10, kJohannesburg);
  network.run(3);
  const Relays liars = network.hide(network.add(60, kJohannesburg), kFrankfurt);
  EXPECT_EQ(network.most_verified(liars, 1, reports(honest, anybody(), unasked)), 0);
}

TEST_F(Patient, EscortedMoversGainNothingByAClaimAnHoursDriveFromTheHonest) {
  const Claim aside{kJohannesburg.country, {-262, 296}};  // 160 km east.
  const Relays movers = last_of(network.escorts(70, aside), 50);
  network.run(3);
  EXPECT_EQ(network.most_verified(network.hide(movers, kFrankfurt), 2), 0);
}

TEST(Ring, OfRealMachinesAroundAHubDoesNotProveFarFounders) {
  Network network(50, Network::kScattered);
  network.founders(200, kFrankfurt);
  for (const Position site : std::to_array<Position>(
           {{513, 95}, {509, 70}, {492, 70}, {488, 92}, {495, 111}, {510, 110}, {506, 97}, {494, 87}}))
    network.escorts(10, {kFrankfurt.country, site});
  EXPECT_EQ(network.most_verified(network.liars(100, kFrankfurt, kMadrid), 2), 0);
}

// Their new host is 19 ms from the town, where the fastest curve has 16.7, so no witness rules it out.
TEST_F(Patient, MoversWhoPassForSlowLinesAreNotSaidToBeNear) {
  const Relays movers = network.escorts(40, kJohannesburg);
  network.run(3);
  network.hide(movers, kMariental);
  network.run(1, between(honest, movers, exactly(Milliseconds{19})) + inside(movers, exactly(Milliseconds{38})));
  EXPECT_EQ(network.finding(movers).basis, Basis::kNone);
  EXPECT_LE(network.verified(movers), 4);
}

// Four join the town and earn seats. For a day two of them stall it, and two are offline. Those come back far away.
TEST_F(Patient, FourCannotTakeATownByStallingItForADay) {
  const Relays stallers = network.hide(network.add(2, kJohannesburg), kJohannesburg);
  const Relays sleepers = network.hide(network.add(2, kJohannesburg), kJohannesburg);
  network.run(8);
  network.run(kOverADay, between(stallers, honest, later_by(160)) + offline(sleepers));
  EXPECT_EQ(network.most_verified(network.hide(sleepers, kFrankfurt), 2, offline(stallers)), 0);
  EXPECT_EQ(network.most_verified(network.hide(network.add(60, kJohannesburg), kFrankfurt), 1, offline(stallers)), 0);
}

}  // namespace
}  // namespace patience_test
}  // namespace driftway::attacks
