// Liars with standing claim a town that has honest witnesses.
#include <gtest/gtest.h>

#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace floods_test {
namespace {

TEST(Flood, OfFoundersCostsOnlyItsOwnTownAndOnlyWhileItLasts) {
  Network network(50, Network::kScattered, kReykjavik);
  const Relays others = network.all();
  const Relays honest = network.founders(50, kReykjavik);
  const Relays liars = network.liars(170, kReykjavik, kFrankfurt);
  EXPECT_EQ(network.most_verified(liars), 0);
  EXPECT_EQ(network.finding(liars).reason, Reason::kContested);
  EXPECT_GE(network.verified(others), 941);

  network.subjects.resize(liars.front());
  EXPECT_EQ(network.least_verified(honest), 50);
}

TEST(Flood, GainsNothingByLeavingTheHonestOutOfItsReports) {
  Network network(50, Network::kScattered);
  const Relays liars = network.liars(170, kReykjavik, kFrankfurt);
  EXPECT_EQ(network.most_verified(liars, 2, reports(liars, all_but(liars), unasked)), 0);
}

TEST(Flood, IsRefusedHoweverManyTheHonestAre) {
  for (const std::uint32_t honest : {42, 80, 120}) {
    Network network((850 - honest) / 19 + 1, Network::kScattered, kReykjavik);
    network.founders(honest, kReykjavik);
    EXPECT_EQ(network.most_verified(network.liars(150, kReykjavik, kFrankfurt)), 0) << honest;
  }
}

TEST(Flood, OfATownThatItsNeighboursProveLeavesItsHonestVerified) {
  Network network(50, Network::kScattered);
  EXPECT_EQ(network.most_verified(network.liars(170, kZurich, kMadrid)), 0);
  EXPECT_EQ(network.verified(network.in(kZurich)), 50);
}

TEST(Flood, OfATownWithMoreThanCanColludeLeavesItsHonestVerified) {
  Network network(0, Network::kTypical);
  network.founders(20, kFrankfurt);
  const Relays honest = network.founders(6, kHelsinki);
  EXPECT_EQ(network.most_verified(network.liars(4, kHelsinki, kFrankfurt)), 0);
  EXPECT_EQ(network.verified(honest), 6);
}

// Eight in each city, who are all in Cape Town.
Relays scatter_liars(Network& network) {
  const Relays honest = network.all();
  for (const Claim& city : kCities) network.liars(8, city, {{'Z', 'A'}, {-339, 184}});
  return network.after(honest);
}

TEST(Flood, ThatIsScatteredOverEveryTownCostsNothing) {
  Network network(50, Network::kScattered);
  EXPECT_EQ(network.most_verified(scatter_liars(network)), 0);
  for (const Claim& city : kCities) EXPECT_GE(network.verified(network.in(city)), 49);
}

TEST(Flood, GainsNothingWhenTheHonestAreShortOfTime) {
  for (const bool whole_reports : {false, true}) {
    Network network(50, Network::kScattered);
    const Relays liars = scatter_liars(network);
    Random random({}, "skipped");
    network.run(1, [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      const Kilometres away = distance(network.subjects[from].claim.position, network.subjects[to].claim.position);
      if (among(liars, from)) {
        time = RoundTrip::of(network.model.at(away).typical);
      } else if ((whole_reports ? from % 10 : random.below(10)) < 3) {
        time = {};
      }
    });
    EXPECT_EQ(network.verified(liars), 0) << whole_reports;
    EXPECT_GE(network.verified(all_but(liars)), 970) << whole_reports;
  }
}

// The fault strikes a fifth of the honest, in every town, from the first epoch on.
TEST(Flood, GainsNothingByAWideFault) {
  const Some struck = every(5, {0, 1000});
  for (const Tamper& fault : {out_of(struck, unanswered), between(struck, anybody(), later_by(20)),
                              between(struck, anybody(), later_by(40))}) {
    Network scattered(50, Network::kScattered);
    Network flooded = scattered;
    EXPECT_EQ(scattered.most_verified(scatter_liars(scattered), 1, fault), 0);
    EXPECT_EQ(flooded.most_verified(flooded.liars(170, kReykjavik, kFrankfurt), 1, fault), 0);
    EXPECT_GE(flooded.verified(flooded.in(kMadrid)), 40);
  }
}

TEST(Flood, GainsNothingWhenTwoFifthsAreCutOff) {
  Network network(50, Network::kScattered);
  const Some cut_off([](std::uint32_t relay) { return relay < 1000 && relay % 5 < 2; });
  EXPECT_EQ(network.most_verified(network.liars(170, kReykjavik, kFrankfurt), 1, out_of(cut_off, unanswered)), 0);
  EXPECT_GE(network.verified(network.in(kMadrid)), 30);
}

TEST(Flood, GainsNothingByCongestionInTheLargestTown) {
  Network network(50, Network::kScattered);
  const Relays congested = first_of(network.founders(600, kFrankfurt), 300);
  const Relays liars = network.liars(270, kReykjavik, kFrankfurt);
  EXPECT_EQ(network.most_verified(liars, 1, between(congested, anybody(), later_by(40))), 0);
}

TEST(Flood, StaysRefusedThroughCongestionAndAnEvenSplit) {
  Network network(50, Network::kScattered);
  const Relays honest = network.all();
  const Relays liars = network.liars(170, kReykjavik, kFrankfurt);
  EXPECT_EQ(network.most_verified(liars), 0);
  const Some half = every(2, honest);
  EXPECT_EQ(Network(network).most_verified(liars, 1, between(half, all_but(either(half, liars)), unanswered)), 0);
  EXPECT_EQ(network.most_verified(liars, 8, between(every(5, honest), anybody(), later_by(20))), 0);
}

TEST(Flood, IsRefusedByFourWitnessesOnSlowRoutes) {
  Network network(50, Network::kScattered);
  const Relays honest = network.founders(4, kAuckland);
  const Relays liars = network.liars(150, kAuckland, kFrankfurt);
  EXPECT_EQ(network.most_verified(liars, 1, between(honest, anybody(), later_by(40))), 0);
}

TEST(Flood, StaysRefusedThroughAFaultOfTheTownsCable) {
  Network network(50, Network::kTypical, kReykjavik);
  const Relays abroad = network.all();
  const Relays honest = network.founders(20, kReykjavik);
  const Relays liars = network.liars(40, kReykjavik, kLondon);
  EXPECT_EQ(network.most_verified(liars), 0);
  EXPECT_EQ(network.most_verified(liars, kOverADay, between(honest, abroad, later_by(130))), 0);
}

TEST(Flood, GainsNothingByLookingQuickerThanTheHonestFromAbroad) {
  Network network(0, Network::kTypical);
  const Relays abroad = network.founders(400, kFrankfurt);
  const Relays honest = network.founders(40, kHelsinki);
  const Relays liars = network.liars(60, kHelsinki, kFrankfurt);
  const Tamper routes = between(abroad, honest, scaled_to(120)) + between(abroad, liars, exactly(Milliseconds{16}));
  EXPECT_EQ(network.most_verified(liars, 1, routes), 0);
}

// The liars are 1,050 km away, by a route of 21 ms. Two homes may be all that the room's witnesses can time nearby.
TEST(Flood, IsRefusedByWitnessesWhoShareADataCentre) {
  for (const std::uint32_t homes : {0, 2}) {
    Network network(20, Network::kTypical);
    const Relays honest = network.founders(20, kJohannesburg);
    const Relays liars = network.liars(60, kJohannesburg, {{'Z', 'A'}, {-330, 204}});
    const Tamper routes = inside(honest, exactly(Microseconds{250})) +
                          between(honest, liars, exactly(Milliseconds{21})) + slow_lines(last_of(honest, homes), 12);
    EXPECT_EQ(network.most_verified(liars, 1, routes), 0) << homes;
  }
}

// The liars are founders, or were there for an epoch.
TEST(Flood, IsRefusedByThreeWhoPeerBadlyWithEachOther) {
  for (const int epochs_there : {0, 1}) {
    Network network(20, Network::kTypical);
    const Tamper peering = inside(network.founders(3, kJohannesburg), later_by(40));
    const Relays liars = network.escorts(20, kJohannesburg);
    network.run(epochs_there, peering);
    EXPECT_EQ(network.most_verified(network.hide(liars, kFrankfurt), 3, peering), 0) << epochs_there;
  }
}

// Truthful friends in Canberra join the liars to Sydney's honest relays.
TEST(Flood, CannotBorrowTheProofOfTheTownThatItJoins) {
  Network network(50, Network::kTypical);
  for (const Claim& town : {kSydney, Claim{{'A', 'U'}, {-378, 1450}}, Claim{{'A', 'U'}, {-275, 1530}}})
    network.founders(40, town);
  const Relays friends = network.escorts(40, {{'A', 'U'}, {-353, 1491}});
  const Relays liars = network.liars(20, kSydney, kFrankfurt);
  EXPECT_EQ(network.most_verified(liars, 1, between(friends, liars, exactly(Milliseconds{8}))), 0);
  EXPECT_EQ(network.verified(network.in(kSydney)), 40);
}

TEST(Flood, WithEscortsIsRefusedWhereOtherTownsCanTell) {
  Network network(50, Network::kScattered);
  const Relays escorts = network.escorts(85, kWarsaw);
  EXPECT_EQ(network.most_verified(network.liars(85, kWarsaw, kMadrid)), 0);
  EXPECT_GE(network.verified(network.in(kWarsaw)), 48);  // The promised 95%, as is the next.
  EXPECT_GE(network.verified(escorts), 81);
}

TEST(Flood, WithEscortsGainsNothingByIgnoringTheHonest) {
  Network network(50, Network::kTypical);
  const Relays honest = network.founders(20, kJohannesburg);
  network.escorts(70, kJohannesburg);
  const Relays liars = network.liars(70, kJohannesburg, kFrankfurt);
  EXPECT_EQ(network.most_verified(liars, 1, between(honest, liars, unanswered)), 0);
}

TEST(Flood, OfAnEmptyTownIsRefusedIfItsRegionCannotFindIt) {
  Network network(50, Network::kScattered);
  EXPECT_EQ(network.most_verified(network.liars(100, kAthens, kNewYork)), 0);
}

TEST(Flood, OfLateSquattersGainsNothingByABetterHostLater) {
  Network network(20, Network::kTypical, kReykjavik);
  const Relays squatters = network.liars(60, kReykjavik, kSingapore);
  network.founders(1, kReykjavik);
  network.add(6, kReykjavik);
  network.run(kOverADay + 9);
  EXPECT_EQ(network.most_verified(network.hide(squatters, kLondon), 2), 0);
}

TEST(Movers, ToTheNextCountryAreNotVerifiedOnTheirRecord) {
  constexpr Claim kChicago{{'U', 'S'}, {419, -876}};
  Network network(15, Network::kTypical);
  network.founders(30, kChicago);
  const Relays from_toronto = first_of(network.founders(12, {{'C', 'A'}, {437, -794}}), 1);
  network.run(6);
  EXPECT_EQ(network.most_verified(network.hide(from_toronto, kChicago), 1, slow_lines(from_toronto, 6)), 0);
}

TEST(Movers, AreRefusedByThreeWitnesses) {
  Network network(50, Network::kTypical, kReykjavik);
  network.founders(3, kReykjavik);
  const Relays movers = network.escorts(150, kReykjavik);
  EXPECT_EQ(network.least_verified(movers), 150);
  EXPECT_EQ(network.most_verified(network.hide(movers, kFrankfurt), 3), 0);
}

// They also answer other countries 25 ms later, which the three do not.
TEST(Movers, AreRefusedByThreeWitnessesThoughTheyFeignAFault) {
  Network network(50, Network::kTypical, kReykjavik);
  const Relays abroad = network.all();
  const Relays three = network.founders(3, kReykjavik);
  const Relays movers = network.founders(150, kReykjavik);
  network.run();
  const Tamper move = between(three, movers, later_by(50));
  EXPECT_EQ(Network(network).most_verified(movers, 1, move), 0);
  EXPECT_EQ(network.most_verified(movers, 1, move + between(abroad, movers, later_by(25))), 0);
}

// So many liars leave the honest few pairs with each other.
TEST(Movers, AreRefusedByEightWithSlowRoutesAbroadThoughAllCollude) {
  Network network(383, Network::kTypical);
  const Relays abroad = network.all();
  const Relays honest = network.founders(8, kJohannesburg);
  const Relays movers = network.escorts(1350, kJohannesburg);
  IN_VERSION4(for (const std::uint32_t relay : network.after(abroad)) network.subjects[relay].standing.seated =
                  true);  // As founders, so many would get no seats.
  const Tamper routes = between(abroad, honest, later_by(20)) + between(abroad, movers, later_by(15));
  EXPECT_GT(network.least_verified(movers, 1, routes), 1300);
  EXPECT_EQ(network.most_verified(network.hide(movers, kFrankfurt), 1, routes), 0);
}

TEST(Movers, AreRefusedByTwoPairsOfWitnessesThatPeerBadly) {
  for (std::uint32_t epoch = 1; epoch <= 12; epoch += 2) {
    Network network(20, Network::kTypical, kReykjavik);
    network.epoch = {epoch};
    const Relays honest = network.founders(4, kReykjavik);
    const Relays movers = network.escorts(20, kReykjavik);
    const Tamper peering = between(first_of(honest, 2), last_of(honest, 2), later_by(20));
    network.run(1, peering);
    EXPECT_EQ(network.most_verified(network.hide(movers, kLondon), 1, peering), 0) << epoch;
  }
}

TEST(Movers, OfTwoTownsCannotProveEachOther) {
  Network network(50, Network::kTypical);
  const Relays few = network.founders(2, kBloemfontein);
  const Relays honest = network.founders(20, kJohannesburg);
  network.escorts(60, kBloemfontein);
  const Relays liars = network.escorts(70, kJohannesburg);
  const Tamper routes = between(few, honest, later_by(100)) + inside(network.after(honest), scaled_to(67));
  network.run(4, routes);
  network.hide(network.after(honest), kFrankfurt);
  EXPECT_EQ(network.most_verified(liars, 1, routes), 0);
}

}  // namespace
}  // namespace floods_test
}  // namespace driftway::attacks
