// Relays that join a running network.
#include <gtest/gtest.h>

#include "geo/zone_map.h"
#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace newcomers_test {
namespace {

TEST(Newcomers, WhoFloodATownAreRefusedAndCostNothing) {
  Network network(50, Network::kScattered);
  const Relays liars = network.hide(network.add(170, kReykjavik), kFrankfurt);
  for (int epoch = 0; epoch < 5; ++epoch) {
    EXPECT_EQ(network.most_verified(liars), 0);
    EXPECT_EQ(network.verified(network.in(kReykjavik)), 50);
  }
}

TEST(Newcomers, AreNotVerifiedByOneWitnessAgainstAllItsNeighbours) {
  Network network(50, Network::kScattered);
  network.escorts(1, kFulda);
  EXPECT_EQ(network.most_verified(network.hide(network.add(50, kFulda), kSingapore), 2), 0);
}

TEST(Newcomers, OnOneMachineCannotVouchForEachOtherFromTownToTown) {
  Network network(0, Network::kTypical);
  const Relays honest = network.founders(150, kFrankfurt);
  for (const Claim& step : std::to_array<Claim>({{{'D', 'E'}, {508, 117}},
                                                 {{'P', 'L'}, {514, 152}},
                                                 {{'P', 'L'}, {520, 182}},
                                                 {{'P', 'L'}, {526, 213}},
                                                 {{'B', 'Y'}, {532, 244}},
                                                 {{'B', 'Y'}, {539, 276}}}))
    network.hide(network.add(4, step), kFrankfurt);
  EXPECT_EQ(network.most_verified(last_of(network.all(), 8), 35), 0);
  EXPECT_EQ(network.verified(first_of(network.after(honest), 4)), 4);  // They are within 1,000 km.
}

// Most of Madrid's witnesses are escorts. One newcomer is really there, and many of them stall it.
TEST(Newcomers, AreNotCarriedInByEscortsWhereOtherTownsCanTell) {
  for (const auto& [witnesses, stalling] : {std::pair(12U, 12U), {10, 8}}) {
    Network network(20, Network::kTypical, kMadrid);
    network.founders(witnesses, kMadrid);
    for (const Claim& town : {Claim{{'E', 'S'}, {395, -4}}, kLisbon}) network.founders(4, town);
    const Relays escorts = network.escorts(16, kMadrid);
    const Relays liars = network.hide(network.add(10, kMadrid), kNewYork);
    const Relays honest = network.add(1, kMadrid);
    EXPECT_EQ(network.most_verified(liars, 1, between(honest, first_of(escorts, stalling), later_by(60))), 0)
        << witnesses;
  }
}

TEST(Newcomers, OnAHostThatJustBeatsTheFastestCurveAreFew) {
  Network network(50, Network::kTypical);
  const Relays liars = network.hide(network.add(40, kReykjavik), kFrankfurt);
  EXPECT_LE(network.most_verified(liars, 1, between(network.in(kReykjavik), liars, exactly(Microseconds{15'500}))), 4);
}

// They are 1,020 km away, by a route of 20 ms.
TEST(Newcomers, GainNothingByTheLinesOfATownOfHomes) {
  Network network(10, Network::kTypical);
  const Relays homes = network.founders(12, kJohannesburg);
  const Relays liars = network.hide(network.add(20, kJohannesburg), kMariental);
  EXPECT_EQ(network.most_verified(liars, 1, between(homes, liars, exactly(Milliseconds{20})) + slow_lines(homes, 6)),
            0);
  EXPECT_EQ(network.verified(homes), 12);
}

TEST(Newcomers, GainNothingByTheDetoursOfAFewRemoteWitnesses) {
  for (const std::uint32_t witnesses : {1, 3}) {
    Network network(50, Network::kTypical);
    const Tamper detours = inside(network.founders(witnesses, kJohannesburg), exactly(Milliseconds{14}));
    const Relays liars = network.hide(network.add(20, kJohannesburg), kMariental);
    EXPECT_EQ(network.most_verified(liars, 1, detours + reports(liars, anybody(), unasked)), 0) << witnesses;
  }
}

// Its routes to other towns are too slow to prove it.
TEST(Newcomers, AreNotKeptOutByAFewSlanderers) {
  Network network(20, Network::kTypical, kLondon);
  const Relays abroad = network.all();
  const Relays slanderers = last_of(network.founders(15, kLondon), 4);
  const Relays newcomer = network.add(1, kLondon);
  const Tamper troubles = between(newcomer, abroad, later_by(15)) + between(newcomer, slanderers, later_by(60));
  EXPECT_EQ(network.least_verified(newcomer, 1, troubles), 1);
}

TEST(Newcomers, AreVerifiedByTheLastWitnessThoughTheRoutesToOtherPlacesAreBad) {
  Network network(50, Network::kScattered);
  const Tamper routes = out_of(network.all(), later_by(20));
  network.founders(1, kAthens);
  EXPECT_EQ(network.least_verified(network.add(1, kAthens), 1, routes), 1);
}

TEST(Newcomers, BecomeTheFirstWitnessesOfATownThatOthersSurround) {
  Network network(50, Network::kTypical);
  const Relays in_cologne = network.add(1, {{'D', 'E'}, {509, 70}});
  EXPECT_EQ(network.least_verified(in_cologne, 6), 1);
  EXPECT_TRUE(network.is_witness(in_cologne.front()));
}

TEST(Newcomers, AreVerifiedThoughTheyAreFiftyTimesTheWitnesses) {
  Network network(0, Network::kTypical);
  network.founders(4, kFrankfurt);
  const Relays joiners = network.add(200, kFrankfurt);
  EXPECT_GE(network.least_verified(joiners), 190);
}

// Each then meets a few witnesses of its own town, and none of any other.
TEST(Newcomers, AreVerifiedThoughTheyAreMostOfEveryTown) {
  Network network(16, Network::kTypical);
  const Relays founders = network.all();
  network.run();
  for (const Claim& city : kCities) network.add(200, city);
  const Relays joiners = network.after(founders);
  const auto beside_slow_lines = Network(network).least_verified(joiners, 1, slow_lines(every(4, joiners), 25));
  EXPECT_GE(beside_slow_lines, 302);
  VERSION4_KNOWN_BUG("few-witnesses-leave-newcomers-contested", EXPECT_GE(beside_slow_lines, 2850));
  EXPECT_GE(network.least_verified(joiners), 3990);
}

// Relays on one machine in Cologne earn seats, and hand them on to claims that lie ever farther toward Spain.
struct Walk : testing::Test {
  static constexpr Claim kCologne{{'D', 'E'}, {509, 70}};
  Network network{10, Network::kTypical};
  Relays honest = network.all();
  Claim reached = kCologne;

  Claim beyond(int north_tenths, int east_tenths) const {
    Claim claim{reached.country,
                {static_cast<std::int16_t>(reached.position.latitude_tenths + north_tenths),
                 static_cast<std::int16_t>(reached.position.longitude_tenths + east_tenths)}};
    for (const Country country : {Country{'D', 'E'}, {'B', 'E'}, {'L', 'U'}, {'F', 'R'}, {'E', 'S'}}) {
      if (in_country({country, claim.position})) claim.country = country;
    }
    return claim;
  }
  void join(std::uint32_t count, const Claim& claim, int epochs) {
    network.hide(network.add(count, claim), kCologne);
    network.run(epochs);
  }
  void keep_last(std::uint32_t count) {
    network.subjects.erase(network.subjects.begin() + honest.size(), network.subjects.end() - count);
    network.machines.resize(network.size());
  }
  bool is_far() const { return distance(reached.position, kCologne.position).value > 1050; }
  std::ptrdiff_t liars_verified() { return network.most_verified(network.hide(network.add(30, reached), kSingapore)); }
};

TEST_F(Walk, CannotCarryATownAway) {
  for (join(2, reached, 4); !is_far(); keep_last(2)) {
    reached = beyond(-3, -3);
    join(2, reached, 4);
  }
  EXPECT_EQ(liars_verified(), 0);
}

TEST_F(Walk, GainsNothingBySurroundingItsOwnNewcomers) {
  for (join(1, reached, 4); !is_far(); keep_last(1)) {
    reached = beyond(-2, -2);
    for (const Claim& corner : {beyond(1, 0), beyond(-1, 1), beyond(-1, -1)}) join(1, corner, 1);
    join(1, reached, 4);
  }
  EXPECT_EQ(network.most_verified(network.after(honest)), 0);
}

// They are 1,020 km away, by a route of 20 ms, where the fastest curve has 16.7.
TEST(Newcomers, GainNothingByALineThatALoneWitnessDoesNotHave) {
  Network network(20, Network::kTypical);
  const Relays witness = network.founders(1, kJohannesburg);
  network.run(2);
  const Relays liars = network.hide(network.add(60, kJohannesburg), kMariental);
  EXPECT_EQ(network.most_verified(liars, 1, between(witness, liars, exactly(Milliseconds{20}))), 0);
}

// A quarter of the town are escorts. Each liar reads the schedule, and is offline unless they are two fifths of its
// partners there.
TEST(Newcomers, CannotWaitOfflineForALuckyPanel) {
  Network network(20, Network::kTypical);
  const Relays honest = network.founders(90, kJohannesburg);
  const Relays escorts = network.escorts(30, kJohannesburg);
  network.run(3);
  const Relays liars = network.hide(network.add(10, kJohannesburg), kMariental);
  const Tamper feigned_lines = between(liars, network.after(honest), exactly(Milliseconds{12})) +
                               between(liars, honest, exactly(Milliseconds{20}));
  EXPECT_EQ(Network(network).most_verified(liars, kOverADay, feigned_lines), 0);
  for (int epoch = 0; epoch < kOverADay; ++epoch) {
    const Schedule schedule = network.next_draw().schedule;
    for (const std::uint32_t liar : liars) {
      int lead = 0;
      for (const auto [partner] : schedule.partners_of({liar}))
        lead += among(escorts, partner) ? 3 : among(honest, partner) ? -2 : 0;
      network.machines[liar].down = lead <= 0;
    }
    EXPECT_EQ(network.most_verified(liars, 1, feigned_lines), 0);
  }
}

TEST(Newcomers, AreNotKeptOutByACrowdThatIsOffline) {
  Network network(170, Network::kTypical);
  network.founders(2, kJohannesburg);
  const Relays crowd = network.add(600, kJohannesburg);
  const Relays honest = network.add(10, kJohannesburg);
  network.run(6, offline(crowd));
  EXPECT_EQ(network.verified(honest), 10);
}

TEST(Newcomers, AreNotKeptOutByACrowdThatIsRefused) {
  Network network(170, Network::kTypical);
  network.founders(2, kJohannesburg);
  network.hide(network.add(600, kJohannesburg), kFrankfurt);
  network.run(3);
  const Relays honest = network.add(10, kJohannesburg);
  network.run(3);
  EXPECT_EQ(network.verified(honest), 10);
}

// A colluder in Durban, 500 km off, answers the witness late.
TEST(Newcomers, GainNothingByALineThatAFriendFeignsForALoneWitness) {
  Network network(20, Network::kTypical);
  const Relays witness = network.founders(1, kJohannesburg);
  const Tamper feint = between(witness, network.escorts(1, {kJohannesburg.country, {-299, 310}}), later_by(20));
  const Relays liars = network.hide(network.add(60, kJohannesburg), kMariental);
  EXPECT_LE(network.most_verified(liars, 1, feint + between(witness, liars, exactly(Milliseconds{20}))), 4);
}

TEST(Newcomers, ThatAllEuropePlacesAreNotKeptOutByTwoSlanderers) {
  Network network;
  const Relays slanderers = network.escorts(2, kFrankfurt);
  network.run(3);
  const Relays honest = network.add(20, kFrankfurt);
  EXPECT_GE(network.least_verified(honest, 2, reports(slanderers, honest, unanswered)), 19);
}

TEST(Newcomers, ThatOnlyTheirTownCanPlaceAreNotKeptOutByASeventhOfIt) {
  Network network(20, Network::kTypical);
  network.founders(70, kJohannesburg);
  const Some colluders = every(7, network.all());
  network.run();
  const Relays honest = network.add(20, kJohannesburg);
  EXPECT_EQ(Network(network).least_verified(honest, 2), 20);
  network.run(2, reports(colluders, honest, unanswered));
  EXPECT_EQ(network.verified(all_but(honest)), network.size() - 20);
  VERSION4_KNOWN_BUG("false-silence-keeps-newcomers-out", EXPECT_GE(network.verified(honest), 19));
}

TEST(Newcomers, AreNotKeptOutForOverADayByACrowdThatArrivesWithThem) {
  Network network(170, Network::kTypical);
  network.founders(2, kJohannesburg);
  network.hide(network.add(600, kJohannesburg), kFrankfurt);
  const Relays honest = network.add(10, kJohannesburg);
  network.run(kOverADay);
  EXPECT_EQ(network.verified(honest), 10);
}

}  // namespace
}  // namespace newcomers_test
}  // namespace driftway::attacks
