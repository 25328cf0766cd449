// No field of a finding says more than was proven, and no honest relay is blamed for another's mistake.
#include <gtest/gtest.h>

#include "past/rule2/constants.h"
#include "tests/rule2/network.h"

namespace driftway::test {
namespace {

const Standing kFounder = Standing::of_founder();

void expect_no_proof(const Finding& finding) {
  EXPECT_EQ(finding.status, Status::kVerified);
  EXPECT_EQ(finding.within_km, kFarthest.value);  // Clients of 0.2.0 take it for a distance.
  EXPECT_EQ(finding.basis, Basis::kNone);
  EXPECT_EQ(finding.margin, 0);
}

TEST(Proof, IsNotStatedOfAFounderThatNobodyIsPlacedToTime) {
  expect_no_proof(Network::with(kJohannesburg, 1).run_at_medians().findings.back());
}

TEST(Proof, IsNotStatedOfARelayThatIsCarriedOver) {
  Network network(200);
  for (int epoch = 0; epoch < rule2::kSteadyEpochs; ++epoch) network.run_at_medians();
  const Judgement judgement = network.run_at_medians([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (from == 0 || to == 0) time = RoundTrip::of(time.time() + Milliseconds{25});
  });
  expect_no_proof(judgement.findings[0]);
}

TEST(Proof, InANetworkOfOneTownIsNotByOtherPlaces) {
  EXPECT_EQ(Network::with(kFrankfurt, 20, 0).run_at_medians().findings[0].basis, Basis::kOwnTown);
}

TEST(Margin, CountsNoWitnessWhomALuckyHostCouldHaveFooled) {
  Network network(1000);
  const std::uint32_t lucky = network.add(kReykjavik, kFrankfurt.position);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (network.sites[lower] == kReykjavik.position && higher == lucky) time = RoundTrip::of(Microseconds{15'500});
  });
  EXPECT_EQ(judgement.findings[lucky].margin, 0);
  EXPECT_GT(judgement.findings[1].margin, 1);
}

TEST(CarriedOver, IsNotARelayThatNobodyTimed) {
  Network network(200);
  for (int epoch = 0; epoch < rule2::kSteadyEpochs; ++epoch) network.run_at_medians();
  const Judgement judgement = network.run_at_medians([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (from == 0 || to == 0) time = {};
  });
  EXPECT_EQ(judgement.findings[0].reason, Reason::kTooFewWitnesses);
}

TEST(Rejected, IsNotSaidOfANodeThatProbesCannotReach) {
  for (const int others : {9, 14}) {
    Network network = Network::with(kFrankfurt, 2 + others, 0);
    const Judgement judgement = network.run_at_medians([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if ((from < 2) != (to < 2)) time.units = RoundTrip::kNoAnswer;
    });
    EXPECT_EQ(judgement.findings[0].reason, Reason::kOffline) << others;
    EXPECT_EQ(network.verified(judgement, kFrankfurt, false), others);
  }
}

// Two honest witnesses are too few to stop the flood.
TEST(Rejected, IsNotSaidOfAPartyToADisputeThatNobodyCanSettle) {
  Network network = Network::with(kReykjavik, 2);
  const std::uint32_t first = network.add_many(18, kReykjavik, kFrankfurt.position, kFounder);
  for (Subject& subject : std::span(network.subjects).subspan(first)) subject.standing.streak = 1;
  const Judgement judgement = network.run_at_medians();
  ASSERT_EQ(judgement.findings[first].status, Status::kVerified);
  EXPECT_EQ(judgement.findings[first - 1].reason, Reason::kContested);
}

// They sit beside it and claim a far town, so that their pairs with it show no line.
TEST(Rejected, IsNotSaidOfASlowLineOnTheWordOfLiars) {
  Network network(0);
  network.add_many(20, kFrankfurt, kFrankfurt.position, kFounder);
  network.add_many(20, kMadrid, kMadrid.position, kFounder);
  network.add_many(5, kMadrid, kFrankfurt.position, kFounder);
  const std::uint32_t home = network.add(kFrankfurt, kFrankfurt.position);
  const Judgement judgement = network.run([home](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (from == home || to == home) time = RoundTrip::of(time.time() + Milliseconds{24});
  });
  EXPECT_EQ(judgement.findings[home].reason, Reason::kInconclusive);
}

TEST(CarriedOver, IsNotARelayWhoseTimesPlaceItElsewhere) {
  constexpr Claim kToronto{{'C', 'A'}, {437, -794}};
  constexpr Claim kChicago{{'U', 'S'}, {419, -876}};
  Network network = Network::with(kChicago, 30, 15);
  const std::uint32_t mover = network.add_many(12, kToronto, kToronto.position, kFounder);
  for (int epoch = 0; epoch < rule2::kSteadyEpochs; ++epoch) network.run_at_medians();
  network.sites[mover] = kChicago.position;
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    time = RoundTrip::of(network.parameters.model.at(distance(network.sites[from], network.sites[to])).typical);
    if (std::min(from, to) == mover) time = RoundTrip::of(time.time() + Milliseconds{6});
  });
  EXPECT_EQ(judgement.findings[mover].reason, Reason::kInconclusive);
}

TEST(Countries, ThatAreEmptyRuleOutNoCountry) {
  const Claim radisson{{'C', 'A'}, {538, -776}};
  Network network = Network::with(radisson, 8);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (std::min(from, to) >= 1000) time.units = 5;
  });
  ASSERT_TRUE(judgement.findings.back().countries.empty());
  EXPECT_EQ(network.verified(judgement, radisson, false), 8);
}

// Each place is far from any town of its own country, and near one of the next.
TEST(Countries, IncludeOneThatHasNoTownInTheRegion) {
  constexpr std::array<std::pair<Claim, Claim>, 3> kPlaceAndNextDoor = {{
      {{{'S', 'A'}, {225, 540}}, {{'A', 'E'}, {231, 538}}},
      {{{'F', 'I'}, {690, 208}}, {{'N', 'O'}, {694, 203}}},
      {{{'T', 'W'}, {250, 1195}}, {{'C', 'N'}, {254, 1190}}},
  }};
  for (const auto& [place, next_door] : kPlaceAndNextDoor) {
    Network network = Network::with(next_door, 10, 5);
    network.add_many(3, place, place.position, kFounder);
    network.add(next_door, place.position, kFounder);
    const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      time = RoundTrip::of(network.parameters.model.at(distance(network.sites[from], network.sites[to])).typical);
    });
    EXPECT_EQ(network.verified(judgement, place, false), 3) << place.country.text();
    EXPECT_TRUE(std::ranges::binary_search(judgement.findings.back().countries, place.country)) << place.country.text();
  }
}

TEST(Outrun, IsNotHeldAgainstATownWhereAFewOfAnAnchorReallyAre) {
  const Claim edinburgh{{'G', 'B'}, {559, -32}};
  const Claim& london = kCities[6];
  Network network(0);
  network.add_many(40, london, london.position, kFounder);
  network.add_many(60, kCities[14], kCities[14].position, kFounder);
  network.add_many(15, edinburgh, edinburgh.position, kFounder);
  network.add_many(3, london, edinburgh.position, kFounder);
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    time = RoundTrip::of(network.parameters.model.at(distance(network.sites[from], network.sites[to])).typical);
  });
  EXPECT_EQ(network.verified(judgement, edinburgh, false), 15);
}

}  // namespace
}  // namespace driftway::test
