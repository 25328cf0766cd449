// What a fault of over a day does to a remote town, and who may take the town meanwhile.
#include <gtest/gtest.h>

#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace long_faults_test {
namespace {

struct LongFault : testing::Test {
  Network network{10, Network::kTypical, kReykjavik};
  Relays abroad = network.all();
  Relays town = network.founders(20, kReykjavik);
  Tamper slow_cable = between(town, abroad, later_by(130));
};

TEST_F(LongFault, CostsNoEpochOnceItIsMended) {
  network.run();
  network.run(kOverADay, slow_cable);
  EXPECT_EQ(network.least_verified(town, 2), 20);
}

TEST_F(LongFault, FromTheFirstEpochOnCostsNoEpochOnceItIsMended) {
  network.run(kOverADay, slow_cable);
  EXPECT_EQ(network.least_verified(town, 2), 20);
}

TEST_F(LongFault, WithGoodHoursCostsNoEpochOnceItIsMended) {
  network.run();
  for (const int epochs : {2, 5, kOverADay, kOverADay}) {
    network.run(epochs, slow_cable);
    EXPECT_EQ(network.least_verified(town), 20) << epochs;
  }
}

TEST_F(LongFault, EndsThoughTwoStaySlowAndSoDoesTheNext) {
  const Tamper slow_two = between(last_of(town, 2), anybody(), later_by(130));
  network.run();
  network.run(kOverADay, slow_cable);
  network.run(1, slow_two);
  EXPECT_EQ(network.least_verified(town, kOverADay, slow_two), 18);
  network.run(4, slow_two + slow_cable);
  EXPECT_EQ(network.least_verified(town, 1, slow_two), 18);
}

TEST_F(LongFault, EndsThoughLiarsDisputedTheTownMeanwhile) {
  const Relays liars = network.liars(3, kReykjavik, kLondon);
  network.run(1, offline(liars));
  network.run(23, slow_cable + offline(liars));
  network.run(1, slow_cable);
  network.run(2, offline(liars));
  EXPECT_EQ(network.verified(town), 20);
}

// The cable's fault comes before the end of their first day, over it, or after it.
TEST_F(LongFault, OfThreeLinesDoesNotKeepTheirTownRefusedAfterAFaultOfItsCable) {
  const Relays slow = last_of(town, 3);
  network.run(4);
  for (const auto& [epochs, file] : {std::pair(0, true), {21, true}, {kOverADay, false}}) {
    const Tamper slow_three =
        between(slow, anybody(), later_by(130)) + (file ? Tamper() : reports(slow, anybody(), unasked));
    Network world = network;
    world.run(epochs, slow_three);
    world.run(4, slow_three + slow_cable);
    EXPECT_EQ(world.least_verified(town, 3, slow_three), 17) << epochs;
  }
}

TEST_F(LongFault, DoesNotLeaveTheTownToALiarWhoSlept) {
  const Relays liar = network.liars(1, kReykjavik, kLondon);
  network.run(1, offline(liar));
  network.run(kOverADay, slow_cable + offline(liar));
  EXPECT_EQ(network.most_verified(liar, 11, slow_cable), 0);
  EXPECT_EQ(network.most_verified(liar, 2), 0);
  EXPECT_EQ(network.verified(town), 20);
}

TEST_F(LongFault, FromTheFirstEpochOnDoesNotLeaveTheTownToALiarWhoSlept) {
  const Relays liar = network.liars(1, kReykjavik, kLondon);
  network.run(kOverADay, slow_cable + offline(liar));
  EXPECT_EQ(network.most_verified(liar, 2), 0);
}

TEST_F(LongFault, DoesNotLeaveTheSuburbsToALiarWhoSlept) {
  const Relays liar = network.liars(1, kReykjavikSuburb, kLondon);
  network.run(1, offline(liar));
  network.run(kOverADay, slow_cable + offline(liar));
  EXPECT_EQ(network.most_verified(liar, 3, out_of(town, later_by(130))), 0);
}

TEST_F(LongFault, DoesNotLeaveTheTownToThoseWhoMoveAway) {
  const Relays movers = network.escorts(4, kReykjavik);
  network.run();
  network.run(kOverADay, out_of(abroad, later_by(130)));
  EXPECT_EQ(network.most_verified(network.hide(movers, kLondon), 3, slow_cable), 0);
}

// One witness has a route of its own. It has one slow hour before the liars wake.
TEST_F(LongFault, ThatSparesOneWitnessDoesNotLeaveTheTownToAFlood) {
  for (const Claim& city : kCities) network.founders(city == kReykjavik ? 0 : 90, city);
  const Tamper cable = between(town, either(abroad, network.after(town)), later_by(130));
  const Relays spared = network.founders(1, kReykjavik);
  network.run();
  network.run(kOverADay, cable);
  network.run(1, cable + slow_lines(spared, 35));
  EXPECT_EQ(network.most_verified(network.liars(300, kReykjavik, kLondon), 4, cable), 0);
}

TEST_F(LongFault, OfMoversDoesNotRefuseTheirTownAfterAFaultTwoDaysLater) {
  const Relays staying = first_of(town, 4);
  network.run(4);
  EXPECT_EQ(network.most_verified(network.hide(last_of(town, 16), kSingapore), 2 * kOverADay), 0);
  network.run(4, between(staying, abroad, later_by(130)));
  EXPECT_EQ(network.least_verified(staying), 4);
}

TEST_F(LongFault, OfMoversDoesNotKeepTheNextTownRefused) {
  const Relays suburb = network.founders(4, kReykjavikSuburb);
  network.run(4);
  EXPECT_EQ(network.most_verified(network.hide(town, kSingapore), kOverADay), 0);
  network.run(5, out_of(suburb, later_by(130)));
  EXPECT_EQ(network.least_verified(suburb), 4);
}

TEST_F(LongFault, DoesNotLetFarLiarsKeepTheTownRefused) {
  const Relays liars = network.liars(4, kReykjavik, kSingapore);
  for (const Tamper& conduct : {Tamper(), between(liars, first_of(abroad, 100), unanswered)}) {
    Network world = network;
    EXPECT_EQ(world.least_verified(town, 1, conduct), 20);
    world.run(3, conduct + slow_cable);
    EXPECT_EQ(world.least_verified(town, 1, conduct), 20);
  }
}

}  // namespace
}  // namespace long_faults_test
}  // namespace driftway::attacks
