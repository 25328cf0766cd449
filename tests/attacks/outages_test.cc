// A town's witnesses go offline, or take new addresses. That must not hand it to liars, or cost those who are left.
#include <gtest/gtest.h>

#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace outages_test {
namespace {

TEST(Outage, OfAWholeTownDoesNotHandItToOneWhomItKeptOut) {
  Network network(50, Network::kScattered);
  const Relays honest = network.in(kReykjavik);
  const Relays liar = network.liars(1, kReykjavik, kFrankfurt);
  EXPECT_EQ(network.least_verified(honest), 50);
  EXPECT_EQ(network.most_verified(liar, 1, offline(honest)), 0);
}

TEST(Outage, OfAFloodsFewDissentersDoesNotLiftItsRefusal) {
  Network network(50, Network::kScattered);
  const Relays honest = network.founders(2, kAuckland);
  const Relays liars = network.liars(100, kAuckland, kFrankfurt);
  EXPECT_EQ(network.most_verified(liars), 0);
  EXPECT_EQ(network.most_verified(liars, 14, offline(honest)), 0);
  EXPECT_EQ(network.most_verified(liars), 0);
}

struct OutageOfATown : testing::Test {
  Network network{10, Network::kTypical, kReykjavik};
  Relays abroad = network.all();
  Relays honest = network.founders(20, kReykjavik);
  Relays liars = network.liars(4, kReykjavik, kLondon);
};

TEST_F(OutageOfATown, DoesNotHandItToLiarsWhoFiledNothingUntilThen) {
  EXPECT_EQ(network.most_verified(liars), 0);
  network.run(1, reports(liars, anybody(), unasked));
  EXPECT_EQ(network.most_verified(liars, 2, offline(honest)), 0);
}

TEST_F(OutageOfATown, DoesNotHandItToLiarsWhoSleptUntilThen) {
  network.run(1, offline(liars));
  EXPECT_EQ(network.most_verified(liars, 16, offline(honest)), 0);
}

TEST_F(OutageOfATown, AfterASlowSpellDoesNotHandItToLiarsWhoSlept) {
  network.run(1, offline(liars));
  network.run(3, offline(liars) + between(honest, abroad, later_by(130)));
  EXPECT_EQ(Network(network).most_verified(liars, 1, offline(honest)), 0);
  network.run(1, offline(liars));
  EXPECT_EQ(network.most_verified(liars, 1, offline(honest)), 0);
}

TEST(Outage, OfATownDoesNotHandItToALargerCrowdThatSlept) {
  Network network(50, Network::kTypical);
  const Relays honest = network.founders(20, kJohannesburg);
  const Relays liars = network.liars(100, kJohannesburg, kFrankfurt);
  network.run(1, offline(liars));
  EXPECT_EQ(network.most_verified(liars, 4, offline(honest)), 0);
}

// Two fifths of the honest are down, with all those of three neighbouring towns. A few liars claim each of the three.
struct ThinLaunch : testing::Test {
  ThinLaunch() {
    for (const Claim& town : towns) network.founders(20, town);
    honest = network.all();
  }

  Network network{50, Network::kTypical};
  std::array<Claim, 3> towns = {
      {kJohannesburg, {kJohannesburg.country, {-262, 296}}, {kJohannesburg.country, {-250, 288}}}};
  Relays honest;
  Some lost{[this](std::uint32_t relay) { return relay >= 640 && among(honest, relay); }};
};

TEST_F(ThinLaunch, DoesNotHandTheTownsOfTheMissingToAFewLiarsEach) {
  for (const Claim& town : towns) network.liars(9, town, kFrankfurt);
  EXPECT_EQ(network.most_verified(network.after(honest), 3, offline(lost)), 0);
  EXPECT_EQ(network.verified(honest), 640);
}

TEST_F(ThinLaunch, LeavesAFloodNothingOnceTheMissingAreBack) {
  const Relays liars = network.liars(150, kJohannesburg, kFrankfurt);
  network.run(3, offline(lost));
  EXPECT_EQ(network.most_verified(liars, 2), 0);
}

struct OutageOfTheOnlyWitness : testing::Test {
  Network network{10, Network::kScattered};
  Relays honest = network.founders(1, kJohannesburg);
  Relays liar = network.liars(1, kJohannesburg, kFrankfurt);
};

TEST_F(OutageOfTheOnlyWitness, DoesNotHandItsTownToItsRival) {
  EXPECT_EQ(network.most_verified(liar), 0);
  EXPECT_EQ(network.most_verified(liar, 1, offline(honest)), 0);
  network.renumber(honest);
  EXPECT_EQ(network.most_verified(liar), 0);
}

TEST_F(OutageOfTheOnlyWitness, DoesNotHandItsTownToOneWhoSlept) {
  network.run(1, offline(liar));
  EXPECT_EQ(network.most_verified(liar, 1, offline(honest)), 0);
}

TEST(Outage, OfDissentersIsForgottenWithinADay) {
  Network network(10, Network::kScattered);
  const Relays staying = network.founders(20, kJohannesburg);
  const Relays gone = network.founders(4, kJohannesburg);
  network.run(1, between(staying, gone, unanswered));
  network.run(24, offline(gone));
  EXPECT_EQ(network.verified(staying), 20);
}

// The living have just had a bad hour, in which none was verified.
TEST(Outage, OfMostOfATownKeepsTheLivingRefusedForADayAtMost) {
  Network network(50, Network::kScattered);
  const Relays living = network.in(kReykjavik);
  const Relays dead = network.founders(60, kReykjavik);
  network.run();
  EXPECT_EQ(network.most_verified(living, 1, offline(dead) + slow_lines(living, 100)), 0);
  VERSION4_KNOWN_BUG("an-outage-refuses-the-survivors",
                     EXPECT_EQ(network.least_verified(living, 3, offline(dead)), 50));
  network.run(kOverADay - 3, offline(dead));
  EXPECT_EQ(network.least_verified(living, 3, offline(dead)), 50);
}

// Most long pairs then cross its border, and that must not pass for the hour's usual noise.
TEST(Fault, OfTheLargestCountryCostsNoVerdicts) {
  Network network(30, Network::kScattered);
  network.founders(500, kFrankfurt);
  network.run(3);
  const auto before = network.verified(network.all());
  const Some germany([&](std::uint32_t relay) { return network.subjects[relay].claim.country == kFrankfurt.country; });
  EXPECT_GE(network.least_verified(network.all(), 2, out_of(germany, later_by(40))), before * 98 / 100);
}

TEST(Outage, OfACountryForOverADayEndsAsSoonAsItIsBack) {
  Network network(10, Network::kScattered);
  const Relays island = network.in(kReykjavik);
  network.run();
  EXPECT_EQ(network.most_verified(island, kOverADay, out_of(island, unanswered)), 0);
  EXPECT_EQ(network.finding(island).reason, Reason::kOffline);
  EXPECT_EQ(network.least_verified(island), 10);
}

TEST(Renumbering, OfAllATownsWitnessesDoesNotHandItToLiars) {
  Network network(50, Network::kTypical);
  const Relays honest = network.in(kReykjavik);
  const Relays liars = network.liars(2, kReykjavik, kFrankfurt);
  network.run(1, reports(liars, anybody(), unasked));
  EXPECT_EQ(network.least_verified(honest), 50);
  network.renumber(honest);
  for (int epoch = 0; epoch < 2; ++epoch) {
    EXPECT_EQ(network.most_verified(liars), 0);
    EXPECT_EQ(network.verified(honest), 50);
  }
}

TEST(Renumbering, OfMostOfATownDoesNotHideTheirMoveFromItsLastWitness) {
  Network network(50, Network::kTypical, kReykjavik);
  const Relays movers = last_of(network.founders(5, kReykjavik), 4);
  network.run();
  network.renumber(network.hide(movers, kFrankfurt));
  EXPECT_EQ(network.most_verified(movers), 0);
}

TEST(Renumbering, OfTheLastWitnessKeepsItsCountryAndAdmitsItsSuccessorButNoLiar) {
  Network network(50, Network::kScattered);
  const Relays witness = network.founders(1, kAuckland);
  network.run();
  network.renumber(witness);
  const Relays successor = network.add(1, kAuckland);
  const Relays liar = network.hide(network.add(1, kAuckland), kFrankfurt);
  for (int epoch = 0; epoch < 2; ++epoch) {
    EXPECT_EQ(network.most_verified(liar), 0);
    EXPECT_EQ(network.verified(witness), 1);
  }
  EXPECT_EQ(network.verified(successor), 1);
}

TEST(Fault, IsNotHiddenByOneFalseClaimThatComesFirstInTheRoster) {
  Network network(0);
  network.add(1, {kFrankfurt.country, kAmsterdam.position});
  for (const Claim& city : kCities) network.founders(50, city);
  const Relays town = network.in(kAmsterdam);
  network.run(3);
  EXPECT_EQ(network.least_verified(town, 1, out_of(town, later_by(90))), 50);
}

TEST(Fault, OfMoreThanCanColludeCostsNoVerdictsThoughSomeAreDown) {
  Network network(30, Network::kScattered);
  const Relays town = network.founders(500, kFrankfurt);
  const Relays down = network.founders(20, kFrankfurt);
  network.run(3);
  const Some germany([&](std::uint32_t relay) { return network.subjects[relay].claim.country == kFrankfurt.country; });
  EXPECT_GE(network.least_verified(town, 1, out_of(germany, later_by(40)) + offline(either(down, first_of(town, 20)))),
            470);
}

}  // namespace
}  // namespace outages_test
}  // namespace driftway::attacks
