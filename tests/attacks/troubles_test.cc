// Slow lines, bad routes and a few ill-wishers must not cost their neighbours a verdict.
#include <gtest/gtest.h>

#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace troubles_test {
namespace {

TEST(SlowLines, OfThreeCongestedHomesDoNotRefuseTheirTown) {
  Network network(10, Network::kTypical);
  const Relays town = network.founders(27, kSydney);
  const Relays homes = network.founders(3, kSydney);
  network.run();
  EXPECT_EQ(network.least_verified(town, 3, slow_lines(homes, 40)), 27);
}

TEST(SlowLines, ThatShowOnlyInTheirTownDoNotRefuseIt) {
  Network network(10, Network::kTypical);
  const Relays town = network.founders(10, kSydney);
  const Relays homes = network.founders(3, kSydney);
  network.run();
  EXPECT_EQ(network.least_verified(town, 1, between(town, homes, later_by(25)) + inside(homes, later_by(50))), 10);
}

TEST(SlowLines, ThatGoodCablesHideDoNotRefuseTheirTown) {
  Network network(50, Network::kTypical);
  const Tamper cables = out_of(network.all(), scaled_to(90));
  const Relays town = network.founders(36, kJohannesburg);
  const Relays homes = network.founders(4, kJohannesburg);
  EXPECT_EQ(network.least_verified(town, 1, cables + slow_lines(homes, 18)), 36);
}

TEST(SlowLines, OfOneMachineWithSeveralRelaysDoNotRefuseItsTown) {
  Network network(10, Network::kTypical);
  const Relays town = network.founders(40, kJohannesburg);
  const Relays machine = network.founders(4, kJohannesburg);
  const Tamper line = out_of(machine, later_by(18)) + inside(machine, exactly(Microseconds{50}));
  EXPECT_EQ(network.least_verified(town, 1, line), 40);
}

TEST(SlowLines, OfANeighbourDoNotUnseatALoneWitness) {
  Network network(50, Network::kTypical, kReykjavik);
  const Relays witness = network.founders(1, kReykjavik);
  const Relays home = network.add(1, kReykjavik);
  EXPECT_EQ(network.least_verified(witness, 8, slow_lines(home, 17)), 1);
}

TEST(BadRoutes, BetweenTwoProvidersCostNeither) {
  Network network(50, Network::kScattered);
  const Relays providers = network.founders(90, kWarsaw);
  const Tamper peering = between(first_of(providers, 60), last_of(providers, 30), exactly(Milliseconds{40}));
  EXPECT_EQ(network.least_verified(either(network.in(kWarsaw), providers), 1, peering), 50 + 90);
}

TEST(BadRoutes, AmongFourWhoReachAllButEachOtherCostTheRestNothing) {
  Network network(10, Network::kTypical);
  const Relays rest = network.founders(8, kJohannesburg);
  const Relays four = network.founders(4, kJohannesburg);
  network.run();
  EXPECT_EQ(network.least_verified(rest, 1, inside(four, unanswered)), 8);
}

TEST(BadRoutes, OfManyTownsDoNotCostARemoteOneThatNobodyDisputes) {
  Network network(50, Network::kTypical);
  Tamper routes;
  for (const Claim& town : {kAthens, kLisbon, kDublin, Claim{{'U', 'A'}, {505, 305}}})
    routes = routes + out_of(network.founders(12, town), later_by(150));
  EXPECT_EQ(network.least_verified(network.founders(3, kJohannesburg), 3, routes), 3);
}

TEST(IllWishers, OnThreeContinentsCannotRefuseATown) {
  Network network(10, Network::kScattered);
  const Relays town = network.founders(8, kJohannesburg);
  network.run();
  for (const Claim& host : {kLondon, kNewYork, kTokyo})
    network.machines[network.founders(1, kJohannesburg).front()].site = host.position;
  EXPECT_EQ(network.least_verified(town), 8);
  EXPECT_EQ(network.verified(network.after(town)), 0);
}

// Four colluders in Frankfurt answer its honest relays late. A crowd in Tokyo makes Europe a smaller part of the whole.
TEST(IllWishers, CannotRefuseATownThatItsNeighboursProve) {
  for (const std::uint32_t in_tokyo : {0, 330}) {
    Network network(0, Network::kTypical);
    const Relays town = network.founders(35, kFrankfurt);
    for (const Claim& other : std::to_array<Claim>({kAmsterdam,
                                                    {{'D', 'E'}, {512, 68}},
                                                    {{'B', 'E'}, {508, 44}},
                                                    {{'D', 'E'}, {495, 111}},
                                                    {{'C', 'Z'}, {501, 144}},
                                                    kVienna,
                                                    {{'P', 'L'}, {501, 199}},
                                                    {{'H', 'U'}, {475, 190}},
                                                    kWarsaw}))
      network.founders(20, other);
    for (const Claim& far : {kMadrid, kStockholm, kNewYork, kLosAngeles, kSingapore}) network.founders(135, far);
    network.founders(in_tokyo, kTokyo);
    const Relays stallers = network.escorts(4, kFrankfurt);
    EXPECT_EQ(network.least_verified(town, 2, between(town, stallers, later_by(25))), 35) << in_tokyo;
  }
}

// They sit in Berlin, are well connected, and claim Frankfurt or a place on the way.
TEST(IllWishers, WhoSitInATownAndClaimALargerOneCannotRefuseIt) {
  for (const Claim& claim : {kFrankfurt, kFulda, Claim{{'D', 'E'}, {513, 95}}}) {
    for (const std::uint32_t count : {1, 5, 20}) {
      for (const bool slander : {true, false}) {
        Network network(50, Network::kScattered);
        const Relays town = network.in(kBerlin);
        network.founders(100, kFrankfurt);
        const Relays framers = network.founders(count, claim);
        network.run(1, [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
          const auto [other, framer] = std::minmax(from, to);
          if (!among(framers, framer)) return;
          const Position site = among(framers, other) ? kBerlin.position : network.machines[other].site;
          time = RoundTrip::of(network.model.at(distance(site, kBerlin.position)).fastest * 6 / 5);
          if (slander && among(town, other)) unanswered(time);
        });
        EXPECT_EQ(network.verified(town), 50) << count << " at " << claim.position.latitude_tenths << ", " << slander;
      }
    }
  }
}

TEST(Mistakes, OfAFewWhoClaimALargerTownDoNotCostTheTownThatTheyAreIn) {
  const Claim edinburgh{{'G', 'B'}, {559, -32}};
  Network network(0, Network::kTypical);
  network.founders(40, kLondon);
  network.founders(60, kNewYork);
  const Relays town = network.founders(15, edinburgh);
  for (const std::uint32_t relay : network.founders(3, kLondon)) network.machines[relay].site = edinburgh.position;
  EXPECT_EQ(network.least_verified(town), 15);
}

TEST(Skipping, ByAskersThatRanOutOfTimeIsExcused) {
  Network network(50, Network::kScattered);
  Random random({}, "skipped");
  network.run(1, inside(anybody(), [&](RoundTrip& time) {
                if (random.below(100) < 30) unasked(time);
              }));
  EXPECT_GE(network.verified(anybody()), 990);
}

TEST(Split, OfEveryTownIntoHalvesLeavesOverHalfVerified) {
  Network network(50, Network::kScattered);
  network.run(1, [](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (from / 50 == to / 50 && from % 2 != to % 2) unanswered(time);
  });
  EXPECT_GE(network.verified(anybody()), 520);
}

TEST(Split, OfTheWholeNetworkIntoHalvesLeavesOverHalfVerified) {
  for (const int calm_epochs : {0, 2}) {
    Network network(50, Network::kScattered);
    network.run(calm_epochs);
    const auto verified = network.least_verified(anybody(), 1, out_of(every(2, network.all()), unanswered));
    EXPECT_EQ(network.count(anybody(), Status::kRejected), 0);
    VERSION4_KNOWN_BUG("even-split-takes-half-offline", EXPECT_GE(verified, 520));
    EXPECT_GE(network.least_verified(anybody()), 990) << calm_epochs;
  }
}

// They answer everybody 6 ms late, and report that their whole town is slow.
TEST(IllWishers, WhoFeignAMoveCannotRefuseAHub) {
  Network network;
  const Relays colluders = network.escorts(8, kFrankfurt);
  const Relays town = network.in(kFrankfurt);
  network.run(3);
  const Tamper slander = reports(colluders, either(town, colluders), later_by(100));
  EXPECT_GE(Network(network).least_verified(town, 1, slander), 48);
  EXPECT_GE(network.least_verified(town, 2, slander + out_of(colluders, later_by(6))), 48);
}

}  // namespace
}  // namespace troubles_test
}  // namespace driftway::attacks
