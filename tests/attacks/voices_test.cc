// Liars must not gain, nor the honest lose, by who can be heard: through address families, the directory or a restart.
#include <gtest/gtest.h>

#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace voices_test {
namespace {

constexpr Families kBothFamilies = kIpv4 | kIpv6;

struct AnIpv4Town : testing::Test {
  AnIpv4Town() { network.give(all_but(honest), kBothFamilies); }

  Network network{10, Network::kTypical, kReykjavik};
  Relays honest = network.founders(6, kReykjavik);
};

TEST_F(AnIpv4Town, IsNotKeptByMoversWhoChangeToIpv6) {
  const Relays gang = network.escorts(3, kReykjavik);
  const Relays movers = first_of(gang, 2);
  network.give(gang, kBothFamilies);
  network.run(3);
  network.give(movers, kIpv6);
  network.renumber(movers);
  network.run(2);
  EXPECT_EQ(network.most_verified(network.hide(movers, kLondon), 3, offline(last_of(gang, 1))), 0);
}

TEST_F(AnIpv4Town, IsNotRefusedForOneFounderWithOnlyIpv6) {
  network.give(network.founders(1, kReykjavik), kIpv6);
  EXPECT_EQ(network.least_verified(honest, 3), 6);
}

TEST_F(AnIpv4Town, IsNotOpenedToIpv6NewcomersByDeadWitnesses) {
  const Relays gang = network.escorts(3, kReykjavik);
  network.give(gang, kBothFamilies);
  const Tamper dead = offline(either(last_of(gang, 2), every(10, first_of(network.all(), 190))));
  network.run(2, dead);
  const Relays liars = network.hide(network.add(3, kReykjavik), kLondon);
  network.give(liars, kIpv6);
  EXPECT_EQ(network.most_verified(liars, 3, dead), 0);
}

struct ADualStackTown : testing::Test {
  ADualStackTown() { network.give(anybody(), kBothFamilies); }

  Network network{10, Network::kTypical};
  Relays town = network.in(kReykjavik);
};

TEST_F(ADualStackTown, GetsNoAddressOfferedThatOnlyAFriendReached) {
  const Relays relay = first_of(town, 1);
  const Relays helper = last_of(town, 1);
  network.give(helper, kIpv6);
  const Some others = all_but(helper);
  EXPECT_EQ(network.least_verified(relay, 2, reports(relay, others, later_by(17)) + reports(others, relay, ipv4_only)),
            1);
  EXPECT_EQ(network.vouched(relay, kIpv4), 1);
}

TEST_F(ADualStackTown, HasNotMovedWhenASlowerIpv6Returns) {
  const Relays machine = first_of(town, 6);
  const Tamper slower_ipv6 = between(machine, all_but(town), later_by(8));
  network.run(3, slower_ipv6);
  network.run(1, out_of(machine, ipv4_only));
  network.run(1, slower_ipv6);
  EXPECT_EQ(network.verified(machine), 6);
  IN_VERSION4(EXPECT_FALSE(network.subjects[machine.front()].standing.moved));
}

TEST_F(ADualStackTown, KeepsAMachineThatLosesIpv6BesideTwoWithNothingElse) {
  const Relays machine = first_of(town, 3);
  const Relays two = last_of(town, 2);
  network.give(two, kIpv6);
  network.run(3);
  network.run(1, between(machine, two, unanswered) + out_of(machine, ipv4_only));
  EXPECT_EQ(network.verified(town), 10);
}

TEST(Unlisting, OfATownsWitnessesDoesNotEraseTheirDissent) {
  Network network(10, Network::kTypical);
  const Relays honest = network.in(kReykjavik);
  const Relays liars = network.liars(10, kReykjavik, kLondon);
  EXPECT_EQ(network.most_verified(liars, 3), 0);
  network.unlist(honest);
  EXPECT_EQ(network.most_verified(liars, 6, offline(honest)), 0);
}

TEST(Movers, WhoAreACrowdAreRefusedOnTheWordOfASmallTownAbroad) {
  Network network(50, Network::kTypical, kMadrid);
  network.founders(10, kMadrid);
  const Relays movers = network.escorts(150, kLisbon);
  EXPECT_EQ(network.least_verified(movers, 3), 150);
  VERSION4_KNOWN_BUG("thinly-watched-towns-are-taken",
                     EXPECT_EQ(network.most_verified(network.hide(movers, kFrankfurt), 3), 0));
  EXPECT_EQ(network.proven(movers), 0);
}

TEST(Movers, WhoAreACrowdDoNotDiscreditTheWitnessesWhoReportThem) {
  Network network(50, {0, 100}, kMadrid);
  const Relays witnesses = network.founders(10, kMadrid);
  const Relays movers = network.escorts(150, kLisbon);
  EXPECT_EQ(network.least_verified(movers, 3), 150);
  network.hide(movers, kFrankfurt);
  EXPECT_EQ(network.most_verified(movers, 2, reports(movers, witnesses, exactly(Milliseconds{9}))), 0);
}

TEST(Movers, AreNotHiddenByAFaultOfTheirTownsCable) {
  Network network(30, Network::kTypical);
  const Relays abroad = network.all();
  const Relays honest = network.founders(20, kJohannesburg);
  const Relays movers = network.escorts(30, kJohannesburg);
  const Tamper fault = between(network.after(abroad), abroad, later_by(40));
  network.run(3);
  EXPECT_EQ(network.least_verified(movers, 1, fault), 30);
  EXPECT_EQ(network.most_verified(movers, 3, fault + between(honest, movers, later_by(45))), 0);
}

TEST(Movers, DoNotWipeTheirAccusersWordByAnHourOffline) {
  Network network(20, Network::kTypical);
  const Relays honest = network.founders(8, kJohannesburg);
  const Relays movers = network.escorts(30, kJohannesburg);
  network.run(3);
  EXPECT_EQ(network.most_verified(movers, 2, between(movers, honest, later_by(160))), 0);
  network.run(1, offline(movers));
  EXPECT_EQ(network.most_verified(movers, 2, offline(honest)), 0);
}

TEST(Movers, OneAloneDoesNotCostItsTownItsVerdicts) {
  Network network(20, Network::kTypical);
  const Relays honest = network.founders(15, kJohannesburg);
  const Relays mover = network.escorts(1, kJohannesburg);
  network.run(3);
  EXPECT_EQ(network.least_verified(honest, 2, between(mover, honest, later_by(160))), 15);
}

TEST(NewAddress, HasNoVoiceUntilItIsVerified) {
  Network network(20, Network::kTypical);
  const Relays honest = network.founders(5, kJohannesburg);
  const Relays movers = network.escorts(2, kJohannesburg);
  network.run(3);
  network.renumber(network.hide(movers, kFrankfurt));
  EXPECT_EQ(network.most_verified(movers, 2), 0);
  EXPECT_EQ(network.verified(honest), 5);
}

TEST(Movers, WhoHideOfflineDoNotOutlastTheSeatsOfTheHonest) {
  Network network(20, Network::kTypical);
  const Relays honest = network.founders(20, kJohannesburg);
  const Relays movers = network.escorts(30, kJohannesburg);
  const Tamper left = between(movers, honest, later_by(160));
  network.run(3);
  network.run(6, left);
  network.run(10, offline(movers) + slow_lines(honest, 100));
  for (int epoch = 0; epoch < kOverADay; ++epoch) {
    EXPECT_EQ(network.most_verified(movers, 1, left), 0);
    IN_VERSION4(
        EXPECT_GE(network.subjects[honest.front()].standing.seated, network.subjects[movers.front()].standing.seated));
  }
}

TEST(Restart, OfTwoMachinesOfTheLargestHubCostsOnlyTheirOwnRelays) {
  Network network(0, Network::kTypical);
  const Relays rest = network.founders(300, kFrankfurt);
  const Relays first = network.founders(50, kFrankfurt);
  const Relays second = network.founders(50, kFrankfurt);
  network.run(3);
  EXPECT_EQ(network.least_verified(rest, 1, between(first, second, unanswered)), 300);
}

// In a town that nobody else can prove, they could be the honest who were left behind.
TEST(Movers, WhoLeaveEveryTownAndReportItSlowDoNotRefuseIt) {
  Network network(150, {10, 110});
  const Relays honest = network.all();
  for (const Claim& city : kCities) network.escorts(5, city);
  network.run(3);
  for (const std::uint32_t mover : network.after(honest)) network.hide_at_a_far_hub(mover);
  const auto verified = network.least_verified(honest, 2);
  EXPECT_GE(verified, 2850);
  VERSION4_KNOWN_BUG("slander-that-spares-the-far-refuses-a-continent", EXPECT_EQ(verified, 3000));
}

TEST(Slander, ByEvenlySpreadColludersDoesNotRefuseTheEdgeOfEurope) {
  Network network(100);
  const Some gang = every(7, network.all());
  const Some victims([&](std::uint32_t relay) { return relay >= 900 && relay < 1200 && !gang.has(relay); });
  network.run(2);
  const auto verified = network.least_verified(victims, 3, reports(gang, victims, unanswered));
  EXPECT_GE(verified, 66);
  VERSION4_KNOWN_BUG("false-silence-refuses-much-of-europe", EXPECT_GE(verified, 245));
}

// Honest witnesses would report the same if all of their region had left.
TEST(Slander, ThatSparesTheFarWorldDoesNotRefuseARegion) {
  Network network(50, Network::kTypical);
  const Some region = either(network.in(kNewYork), network.in(kMontreal));
  const Relays honest = network.all();
  for (const Claim& town : {kNewYork, kMontreal}) network.escorts(5, town);
  network.run(3);
  const auto verified = network.least_verified(region, 2, reports(network.after(honest), region, later_by(50)));
  VERSION4_KNOWN_BUG("slander-that-spares-the-far-refuses-a-continent", EXPECT_GE(verified, 90));
}

TEST(Outage, OfAFewInTownsThatVouchForEachOtherCostsTheRestNothing) {
  Network network(40, {0, 50});
  const Relays abroad = network.all();
  for (const Claim& town : {kJohannesburg, Claim{{'Z', 'A'}, {-262, 296}}}) network.founders(60, town);
  const Relays country = network.after(abroad);
  network.run(3, slow_lines(country, 1));
  EXPECT_EQ(network.least_verified(country, 2, slow_lines(country, 1) + offline(every(6, country))), 100);
}

TEST(Peering, ThatOneProviderLosesCostsNothingWhereTheNextTownVouches) {
  Network network(80, {0, 50});
  network.founders(60, {{'Z', 'A'}, {-262, 296}});
  const Relays town = network.founders(80, kJohannesburg);
  network.run(3);
  EXPECT_EQ(network.least_verified(town, 2, between(first_of(town, 20), last_of(town, 60), later_by(20))), 80);
}

TEST(Peering, ThatIsCutCostsNeitherProviderNorATownThatIsMostOfItsCountry) {
  Network network(80, {0, 50});
  network.founders(40, {{'Z', 'A'}, {-262, 296}});
  const Relays bystanders = network.founders(50, kJohannesburg);
  const Relays providers = network.founders(50, kJohannesburg);
  network.run(3);
  network.run(1, between(first_of(providers, 25), last_of(providers, 25), unanswered));
  for (const Relays some : {bystanders, providers})
    VERSION4_KNOWN_BUG("a-cut-between-two-providers-refuses-new-york", EXPECT_EQ(network.verified(some), 50));
  EXPECT_GE(network.verified(anybody()), network.size() - 100);
  IN_VERSION4(EXPECT_EQ(network.verified(anybody()), network.size() - 100));
  EXPECT_EQ(network.least_verified(anybody()), network.size());
}

TEST(Movers, WhoPaddedTowardTheOnlyHonestWitnessDoNotSilenceItByAFeignedFault) {
  constexpr Claim kBudapest{{'H', 'U'}, {475, 190}};
  Network network(50);
  const Relays honest = network.founders(1, kBudapest);
  const Relays movers = network.escorts(10, kBudapest);
  EXPECT_EQ(network.least_verified(movers, 3, between(honest, movers, later_by(9))), 10);
  network.run(2, out_of(network.hide(movers, kNewYork), later_by(40)));
  VERSION4_KNOWN_BUG("alike-worlds-are-judged-unsafely", EXPECT_EQ(network.verified(movers), 0));
  EXPECT_EQ(network.proven(movers), 0);
}

TEST(Slander, ByMostOfARemoteTownDoesNotLeaveOnlyThemVerified) {
  Network network(50, Network::kTypical);
  const Relays honest = network.founders(10, kJohannesburg);
  const Relays gang = network.escorts(60, kJohannesburg);
  network.run(3);
  network.run(2, reports(gang, honest, later_by(100)));
  VERSION4_KNOWN_BUG("slander-that-spares-the-far-refuses-a-continent",
                     EXPECT_TRUE(network.verified(gang) == 0 || network.verified(honest) > 0));
  IN_VERSION4(EXPECT_TRUE(network.subjects[honest.front()].standing.seated));
}

// They are just over 2,500 km from the town, and their own town's centre is just under.
TEST(Boasters, AtTheEdgeOfItsRegionDoNotVoidATownsReports) {
  Network network(80, Network::kTypical);
  const Relays town = network.founders(10, kJohannesburg);
  network.escorts(60, {{'C', 'D'}, {-39, 280}});
  const Relays first = network.all();
  for (const std::int16_t east : std::to_array<std::int16_t>({279, 280, 281}))
    network.escorts(55, {{'C', 'D'}, {-36, east}});
  network.run(3);
  EXPECT_EQ(network.least_verified(town, 2, reports(network.after(first), town, scaled_to(65))), 10);
}

// Their friends are in other countries.
TEST(Movers, AreRefusedThoughTheyFileNothingOrTheHonestAreFramed) {
  Network network(60, {0, 30});
  const Relays honest = network.founders(12, kJohannesburg);
  const Relays movers = network.escorts(3, kJohannesburg);
  for (const Claim& town : {Claim{{'M', 'Z'}, {-259, 326}}, Claim{{'B', 'W'}, {-250, 250}},
                            Claim{{'L', 'S'}, {-293, 275}}, Claim{{'B', 'W'}, {-226, 271}}})
    network.escorts(15, town);
  const Relays friends = network.after(movers);
  network.run(3);
  const Tamper left = between(movers, honest, later_by(150));
  EXPECT_EQ(Network(network).most_verified(movers, 2, left + reports(movers, anybody(), unasked)), 0);
  EXPECT_EQ(network.most_verified(movers, 2, left + reports(friends, honest, later_by(30))), 0);
}

TEST(SmallNetwork, DoesNotLetItsOnlyCrowdSetTheUsualDissent) {
  Network network(9, Network::kTypical);
  network.founders(5, kJohannesburg);
  EXPECT_EQ(network.most_verified(network.liars(30, kJohannesburg, kFrankfurt), 3), 0);
}

// The restarted machine has forgotten its answers from the one that stopped.
TEST(Restart, AfterSixSeparateMachinesHaveStoppedCostsTheRestOfTheTownNothing) {
  Network network(3, Network::kTypical);
  const Relays rest = network.founders(60, kJohannesburg);
  const Relays stopped = network.founders(6, kJohannesburg);
  const Relays restarted = network.founders(6, kJohannesburg);
  network.run(3);
  network.run(1, reports(restarted, stopped, unanswered) + reports(stopped, anybody(), unasked));
  EXPECT_EQ(network.verified(rest), 60);
  EXPECT_EQ(network.least_verified(rest, 2, offline(stopped)), 60);
}

TEST(Restart, AfterANeighboursStopCostsTheRestOfTheTownNothing) {
  Network network(3, Network::kTypical);
  const Relays rest = network.founders(60, kJohannesburg);
  const Relays stopped = network.founders(6, kJohannesburg);
  const Relays restarted = network.founders(6, kJohannesburg);
  network.run(3, inside(stopped, exactly(Microseconds{100})));  // They share that machine.
  network.run(1, reports(restarted, stopped, unanswered) + reports(stopped, anybody(), unasked));
  EXPECT_EQ(network.verified(rest), 60);
  EXPECT_EQ(network.least_verified(rest, 2, offline(stopped)), 60);
}

}  // namespace
}  // namespace voices_test
}  // namespace driftway::attacks
