// No field of a finding says more than the times show, and no honest relay is blamed for another's mistake.
#include <gtest/gtest.h>

#include "tests/audit/network.h"

namespace driftway::rule4 {
namespace fields_test {
namespace {

TEST(Basis, IsNoneForAFounderThatNobodyIsPlacedToTime) {
  Network network(50, Network::kTypical);
  const Relays alone = network.founders(1, kJohannesburg);
  ASSERT_EQ(network.least_verified(alone), 1);
  EXPECT_EQ(network.finding(alone).within_km, kFarthest.value);
  EXPECT_EQ(network.finding(alone).basis, Basis::kNone);
  EXPECT_EQ(network.finding(alone).margin, 0);
}

TEST(Basis, IsTheOwnTownWhereNoOtherPlaceCanTell) {
  Network network(50, Network::kScattered);
  const Relays newcomer = network.add(1, kReykjavik);
  network.run();
  EXPECT_GE(network.finding(network.in(kFrankfurt)).basis, Basis::kOtherPlaces);
  EXPECT_EQ(network.finding(network.in(kReykjavik)).basis, Basis::kOwnTown);
  EXPECT_EQ(network.finding(newcomer).basis, Basis::kOwnTown);
}

TEST(Basis, InANetworkOfOneTownIsNotOtherPlaces) {
  Network network(0, Network::kTypical);
  const Relays town = network.founders(20, kFrankfurt);
  ASSERT_EQ(network.least_verified(town), 20);
  EXPECT_NE(network.finding(town).basis, Basis::kOtherPlaces);
}

TEST(Within, IsSmallOnlyForARelayThatIsInItsTown) {
  Network network(50, Network::kScattered);
  const Relays real = network.add(1, kLondon);
  const Relays padded = network.hide(network.add(1, kLondon), kParis);  // 340 km away.
  ASSERT_EQ(network.least_verified(padded), 1);
  EXPECT_EQ(network.finding(real).within_km, 250);
  EXPECT_GT(network.finding(padded).within_km, 250);
}

TEST(Within, IsNotNarrowedByAClaimBesideTheCity) {
  for (const Claim& claim : {kLondon, Claim{{'G', 'B'}, {518, -13}}}) {
    Network network(50, Network::kScattered);
    const Relays liars = network.liars(4, claim, kParis);
    network.run();
    for (const std::uint32_t liar : liars) {
      const Finding& finding = network.last.findings[liar];
      EXPECT_FALSE(finding.within_km == 250 && finding.basis >= Basis::kOtherPlaces) << claim.position.longitude_tenths;
    }
  }
}

TEST(Margin, CountsNoWitnessWhomALuckyHostCouldHaveFooled) {
  Network network(50, Network::kTypical);
  const Relays town = network.in(kReykjavik);
  const Relays lucky = network.hide(network.add(1, kReykjavik), kFrankfurt);
  network.run(1, between(town, lucky, exactly(Microseconds{15'500})));
  EXPECT_EQ(network.finding(lucky).margin, 0);
  EXPECT_GT(network.finding(town).margin, 1);
}

TEST(Offline, IsSaidOfAnAddressThatOnlyItsFriendsReach) {
  Network network(50, Network::kScattered);
  const Relays town = network.founders(5, kAuckland);
  EXPECT_EQ(network.least_verified(town, 1, reports(all_but(town), first_of(town, 1), unanswered)), 4);
  EXPECT_EQ(network.finding(town).reason, Reason::kOffline);
}

TEST(Offline, IsSaidOfANodeThatProbesCannotReachInATinyNetwork) {
  for (const std::uint32_t others : {9, 14}) {
    Network network(0, Network::kTypical);
    const Relays node = first_of(network.founders(2 + others, kFrankfurt), 2);
    EXPECT_EQ(network.least_verified(all_but(node), 1, out_of(node, unanswered)), others);
    EXPECT_EQ(network.finding(node).reason, Reason::kOffline) << others;
  }
}

TEST(Offline, IsNotSaidOfARelayThatOtherTownsDidNotAsk) {
  Network network(50, Network::kScattered);
  const Relays newcomer = network.add(1, kMadrid);
  network.run(1, reports(all_but(network.in(kMadrid)), newcomer, unasked));
  EXPECT_NE(network.finding(newcomer).reason, Reason::kOffline);
}

TEST(Offline, IsNotSaidOfARelayThatNobodyAskedAndThatCostsItOnlyTheHour) {
  Network network(10, Network::kScattered);
  const Relays relay = network.founders(1, kFrankfurt);
  network.run(3);
  network.run(1, reports(anybody(), relay, unasked));
  EXPECT_EQ(network.finding(relay).reason, Reason::kTooFewWitnesses);
  EXPECT_EQ(network.least_verified(relay), 1);
  EXPECT_TRUE(network.subjects.back().standing.witness);
}

// They sit beside it and claim a far town, so that their pairs with it beat light.
TEST(Rejected, IsNotSaidOfASlowLineOnTheWordOfLiars) {
  Network network(0, Network::kScattered);
  network.founders(20, kFrankfurt);
  for (const std::uint32_t liar : last_of(network.founders(25, kMadrid), 5))
    network.machines[liar].site = kFrankfurt.position;
  const Relays home = network.add(1, kFrankfurt);
  network.run(1, slow_lines(home, 24));
  EXPECT_EQ(network.finding(home).status, Status::kUnverified);
}

TEST(Country, ThatTheTimesRuleOutIsNotVerified) {
  Network network(0, Network::kTypical);
  const Relays town = network.founders(6, kFrankfurt);
  const Relays beside = network.liars(1, kLuxembourg, kFrankfurt);
  EXPECT_EQ(Network(network).most_verified(beside, 1, inside(anybody(), exactly(Microseconds{100}))), 0);
  EXPECT_EQ(network.least_verified(town, 1, inside(anybody(), exactly(Microseconds{800}))), 6);
  EXPECT_EQ(network.finding(beside).reason, Reason::kOtherCountry);
}

TEST(Country, CannotBeRuledOutByWitnessesAbroad) {
  for (const bool victims_report : {true, false}) {
    Network network(50, Network::kScattered);
    const Relays victims = first_of(network.in(kLuxembourg), 10);
    const Tamper framing = reports(network.escorts(170, kFrankfurt), victims, exactly(Microseconds{100}));
    network.run(1, framing + (victims_report ? Tamper() : reports(victims, anybody(), unasked)));
    EXPECT_EQ(network.verified(network.in(kLuxembourg)), 50) << victims_report;
  }
}

// Four in its data centre claim Manchester by mistake, beside ten who are there.
TEST(Country, IsNotRuledOutByMisplacedNeighbours) {
  constexpr Claim kManchester{{'G', 'B'}, {535, -22}};
  Network network(10, Network::kTypical);
  const Relays truthful = network.founders(10, kManchester);
  for (const std::uint32_t relay : network.founders(4, kManchester)) network.machines[relay].site = kDublin.position;
  const Relays honest = network.founders(1, kDublin);
  const Retiming one_room = exactly(Microseconds{300});
  network.run(1, inside(truthful, one_room) + inside(network.after(truthful), one_room));
  EXPECT_EQ(network.finding(honest).reason, Reason::kSupported);
}

TEST(Countries, ThatAreEmptyRuleOutNoCountry) {
  Network network(50, Network::kTypical);
  const Relays in_radisson = network.founders(8, {{'C', 'A'}, {538, -776}});
  EXPECT_EQ(network.least_verified(in_radisson, 1, inside(in_radisson, exactly(Microseconds{100}))), 8);
}

// Each place is far from any town of its own country, and near one of the next.
TEST(Countries, IncludeOneThatHasNoTownInTheRegion) {
  constexpr std::array<std::pair<Claim, Claim>, 3> kPlaceAndNextDoor = {{
      {{{'S', 'A'}, {225, 540}}, {{'A', 'E'}, {231, 538}}},
      {{{'F', 'I'}, {690, 208}}, {{'N', 'O'}, {694, 203}}},
      {{{'T', 'W'}, {250, 1195}}, {{'C', 'N'}, {254, 1190}}},
  }};
  for (const auto& [place, next_door] : kPlaceAndNextDoor) {
    Network network(5, Network::kTypical);
    network.founders(10, next_door);
    const Relays there = network.founders(3, place);
    const Relays mistaken = network.founders(1, next_door);
    network.machines.back().site = place.position;
    EXPECT_EQ(network.least_verified(there), 3) << place.country.text();
    network.drawn.panels.clear();  // As in a study, where a lone town's word gives a list too.
    network.last = judge(network.model, network.subjects, network.drawn, network.measure(), network.epoch);
    EXPECT_EQ(std::ranges::count(network.finding(mistaken).countries, place.country), 1) << place.country.text();
  }
}

// An honest host in Auckland, whose cable to Sydney, 2,160 km off, takes only a tenth longer than light in fibre.
bool radius_covers_a_host_on_a_straight_cable(const Standing& standing, Status status) {
  Network network(10, Network::kTypical);
  const Relays sydney = network.founders(20, kSydney);
  const Relays host = network.add(1, kAuckland, standing);
  network.run(1, between(host, sydney, exactly(Milliseconds{24})));
  EXPECT_EQ(network.finding(host).status, status);
  const Estimate estimate = network.finding(host).estimate.value();
  return distance(estimate.position, kAuckland.position).value <= estimate.radius_km;
}

TEST(Radius, CoversAVerifiedHostWhoseCableBeatsTheModel) {
  EXPECT_TRUE(radius_covers_a_host_on_a_straight_cable(Standing::of_founder(), Status::kVerified));
}

TEST(Radius, CoversAnUnverifiedHostWhoseCableBeatsTheModel) {
  EXPECT_TRUE(radius_covers_a_host_on_a_straight_cable({}, Status::kUnverified));
}

std::ptrdiff_t rejected_of_misplaced_newcomers(std::uint32_t count) {
  Network network;
  const Relays misplaced = network.add(count, kSydney);
  for (const std::uint32_t relay : misplaced) network.machines[relay].site = kFrankfurt.position;
  network.run(3);
  return network.count(misplaced, Status::kRejected);
}

TEST(Rejected, IsSaidOfNewcomersWhoBeatLightTowardEverybody) { EXPECT_GT(rejected_of_misplaced_newcomers(20), 0); }

TEST(Rejected, IsSaidOfThemThoughATenthOfTheRosterAreNewcomers) { EXPECT_GT(rejected_of_misplaced_newcomers(100), 0); }

TEST(Rejected, IsNotSaidOnTheWordOfOneMisplacedRelayInATinyNetwork) {
  Network network(0);
  const Relays honest = network.founders(5, kFrankfurt);
  network.founders(1, kSydney);
  network.machines.back().site = kFrankfurt.position;
  network.run();
  EXPECT_EQ(network.count(honest, Status::kRejected), 0);
}

}  // namespace
}  // namespace fields_test
}  // namespace driftway::rule4
