// Choices of claim and conduct by which liars might slip past the honest witnesses of a town.
#include <gtest/gtest.h>

#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace dodges_test {
namespace {

TEST(Dodging, ByTheLiarsWhoDrewAnHonestNeighbourGainsNothing) {
  Network network(120, Network::kTypical, kReykjavik);
  const Relays honest = network.founders(6, kReykjavik);
  const Relays liars = network.liars(400, kReykjavik, kFrankfurt);
  const Schedule schedule = network.next_draw().schedule;
  std::vector<bool> is_drawn(network.size());
  for (const std::uint32_t witness : honest) {
    for (const RelayIndex partner : schedule.partners_of({witness}))
      is_drawn[partner.value] = among(liars, partner.value);
  }
  EXPECT_LT(std::ranges::count(is_drawn, true), 300);
  const Some drawn([&](std::uint32_t relay) -> bool { return is_drawn[relay]; });
  for (const bool go_offline : {false, true}) {
    for (const std::uint32_t circles : {1, 3}) {
      const Tamper apart = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
        if (among(liars, from) && among(liars, to) && from % circles != to % circles) delay(time, 50);
      };
      const Tamper dodge = go_offline ? offline(drawn) : reports(drawn, anybody(), unasked);
      EXPECT_EQ(Network(network).most_verified(liars, 1, apart + dodge), 0) << circles << ", " << go_offline;
    }
  }
}

TEST(Dodging, ByChoosingWhoAsksGainsNothing) {
  for (const Network::Standing& standing : {Version::founder(kMadrid), Network::Standing{}}) {
    Network network(50, Network::kScattered);
    const Relays honest = network.all();
    network.founders(20, kMadrid);
    network.add(25, kMadrid, standing);
    const Relays liars = network.hide(network.after(honest), kFrankfurt);
    EXPECT_EQ(network.most_verified(liars, 1, out_of(liars, unasked)), 0);
  }
}

TEST(Dodging, ByAClaimJustOutsideATownGainsNothing) {
  constexpr Claim kSegovia{{'E', 'S'}, {410, -41}};  // 75 km from Madrid.
  for (const Claim& claim : {kMadrid, kSegovia}) {
    for (const std::uint32_t liars : {2, 20, 150}) {
      Network network(50, Network::kScattered);
      EXPECT_EQ(network.most_verified(network.liars(liars, claim, kParis)), 0)
          << liars << " at " << claim.position.latitude_tenths;
    }
  }
}

TEST(Dodging, ByOutpostsThatAreAllowedALongerRouteGainsNothing) {
  Network network(50, Network::kTypical, kStockholm);
  const Relays honest = network.founders(40, kStockholm);
  network.liars(30, kStockholm, kFrankfurt);
  network.liars(10, {{'S', 'E'}, {617, 171}}, kFrankfurt);  // 270 km north.
  const Relays liars = network.after(honest);
  EXPECT_EQ(network.most_verified(liars, 1, between(honest, liars, exactly(Milliseconds{22}))), 0);
}

TEST(Dodging, ByALargerCrowdInAnEmptyPlaceNearbyGainsNothing) {
  Network network(50, Network::kTypical, kReykjavik);
  network.founders(20, kReykjavik);
  network.liars(90, kAkureyri, kFrankfurt);
  EXPECT_EQ(network.most_verified(network.liars(70, kReykjavik, kFrankfurt)), 0);
}

// The links claim towns on the way from Frankfurt, each under 300 km from the last, and are all in Frankfurt.
TEST(Dodging, ByAChainOfClaimsFromTheLargestTownGainsNothing) {
  constexpr std::array<Claim, 5> kLinks = {{{{'D', 'E'}, {513, 120}},
                                            {{'P', 'L'}, {530, 150}},
                                            {{'P', 'L'}, {546, 182}},
                                            {{'L', 'V'}, {565, 210}},
                                            {{'E', 'E'}, {584, 237}}}};
  for (const auto& [host, honest_on_the_way] : {std::pair(kSingapore, 0U), {kFrankfurt, 0}, {kFrankfurt, 2}}) {
    Network network(0, Network::kTypical);
    network.founders(300, kFrankfurt);
    network.founders(100, kNewYork);
    network.founders(40, kHelsinki);
    for (const Claim& link : kLinks) {
      network.liars(3, link, kFrankfurt);
      network.founders(honest_on_the_way, link);
    }
    EXPECT_EQ(network.most_verified(network.liars(30, kHelsinki, host)), 0)
        << host.country.text() << ", " << honest_on_the_way;
  }
}

// Of 1,005 founders, 150 collude. Eight really are near Sydney's 35 honest relays, and a chain of claims joins them to
// a town with 20. So together they are more than can collude.
std::ptrdiff_t liars_verified_up_the_coast(std::size_t links, Position crowd, Position town) {
  constexpr std::array<Position, 7> kCoast = {
      {{-314, 1528}, {-295, 1532}, {-275, 1530}, {-255, 1526}, {-238, 1512}, {-223, 1495}, {-206, 1483}}};
  Network network(40, Network::kTypical);
  network.founders(35, kSydney);
  const Relays honest = network.founders(20, {kSydney.country, town});
  network.escorts(8, {kSydney.country, {-329, 1517}});
  for (const Position link : std::span(kCoast).first(links)) network.liars(4, {kSydney.country, link}, kFrankfurt);
  const Relays liars = network.liars(40, {kSydney.country, town}, kFrankfurt);
  network.liars(150 - network.after(honest).size(), {kSydney.country, crowd}, kFrankfurt);
  return network.most_verified(liars);
}

TEST(Dodging, ByJoiningHonestRelaysUntilTheyAreMoreThanCanColludeGainsNothing) {
  constexpr Position kTownsville{-193, 1468};
  constexpr Position kRockhampton{-234, 1505};
  EXPECT_EQ(liars_verified_up_the_coast(7, kTownsville, kTownsville), 0);
  EXPECT_EQ(liars_verified_up_the_coast(5, {-283, 1533}, kRockhampton), 0);
}

TEST(Dodging, ByFilingNothingOnALuckyHostGetsFewIn) {
  Network network(50, Network::kTypical);
  const Relays liars = network.liars(40, kReykjavik, kFrankfurt);
  const Tamper route = reports(network.in(kReykjavik), liars, exactly(Milliseconds{19}));
  EXPECT_LE(network.most_verified(liars, 1, route + reports(liars, anybody(), unasked)), 4);
}

TEST(Dodging, ByAFeignedLineDoesNotKeepALiarAWitness) {
  for (const int line_ms : {0, 30}) {
    Network network(20, Network::kScattered);
    const Relays honest = network.all();
    const Relays liar = network.liars(1, kMadrid, kFrankfurt);
    network.hide(network.add(1, kMadrid), kFrankfurt);
    EXPECT_EQ(network.most_verified(liar, kOverADay, reports(honest, liar, later_by(line_ms))), 0);
    EXPECT_FALSE(network.is_witness(liar.front())) << line_ms;
  }
}

// A chain of honest towns ends within 1,000 km of the town, whose routes abroad are slow. The flood leaves the honest
// few pairs with each other.
TEST(Dodging, ByMakingTheHonestLookCongestedGainsNothing) {
  constexpr Claim kEgilsstadir{{'I', 'S'}, {653, -144}};
  Network network(0, Network::kTypical);
  network.founders(6000, kFrankfurt);
  for (const Claim& link : std::to_array<Claim>({{{'B', 'E'}, {507, 50}},
                                                 {{'G', 'B'}, {513, 11}},
                                                 {{'G', 'B'}, {528, -15}},
                                                 {{'G', 'B'}, {551, -27}},
                                                 {{'G', 'B'}, {575, -42}},
                                                 {{'G', 'B'}, {584, -65}}}))
    network.founders(20, link);
  const Tamper routes = out_of(network.all(), later_by(25));
  const Relays honest = network.founders(8, kEgilsstadir);
  const Relays liars = network.liars(1000, kEgilsstadir, kFrankfurt);
  EXPECT_EQ(network.most_verified(liars, 1, routes + between(honest, liars, later_by(25))), 0);
}

}  // namespace
}  // namespace dodges_test
}  // namespace driftway::attacks
