// A liar must not control whether anybody can dissent from it, nor gain by the way a time is read.
#include <gtest/gtest.h>

#include "past/rule2/constants.h"
#include "tests/rule2/network.h"
#include "tests/support/known_bug.h"

namespace driftway::test {
namespace {

const Standing kFounder = Standing::of_founder();
constexpr Claim kStockholm = kCities[9];
constexpr Position kSingapore = kCities[18].position;

// By relay: the liars who have drawn an honest relay of the town that they claim.
std::vector<bool> find_drawn(const Network& network) {
  const Schedule schedule = network.schedule();
  std::vector<bool> drawn;
  for (std::uint32_t relay = 0; relay < network.sites.size(); ++relay) {
    const auto is_there = [&](RelayIndex other) {
      return network.sites[other.value] == network.subjects[relay].claim.position;
    };
    drawn.push_back(network.lies(relay) && std::ranges::any_of(schedule.partners_of({relay}), is_there));
  }
  return drawn;
}

TEST(Dodging, ByTheLiarsWhoDrewAnHonestNeighbourGainsNothing) {
  for (const bool offline : {false, true}) {
    for (const std::uint32_t groups : {1, 3}) {
      Network network = Network::with(kReykjavik, 6, 120);
      network.add_many(400, kReykjavik, kFrankfurt.position, kFounder);
      const std::vector<bool> drawn = find_drawn(network);
      ASSERT_LT(std::ranges::count(drawn, true), 200);
      const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
        if (network.lies(from) && network.lies(to) && from % groups != to % groups)
          time = RoundTrip::of(Milliseconds{50});
        if (offline && drawn[to]) time.units = RoundTrip::kNoAnswer;
        if (drawn[from]) time = {};
      });
      EXPECT_EQ(network.liars_verified(judgement), 0) << groups << " groups, offline " << offline;
    }
  }
}

TEST(Dodging, ByOutpostsThatAreAllowedALongerRouteGainsNothing) {
  Network network = Network::with(kStockholm, 40);
  network.add_many(30, kStockholm, kFrankfurt.position, kFounder);
  network.add_many(10, {{'S', 'E'}, {617, 171}}, kFrankfurt.position, kFounder);  // 270 km north.
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (network.sites[lower] == kStockholm.position && network.lies(higher)) time = RoundTrip::of(Milliseconds{22});
  });
  EXPECT_EQ(network.liars_verified(judgement), 0);
}

TEST(Dodging, ByAnAddressFamilyJustAcrossATownsBorderGainsNothing) {
  Network network(1000);
  for (Subject& subject : network.subjects) subject.families = subject.claim == kHelsinki ? kIpv4 : kIpv4 | kIpv6;
  const std::uint32_t first = network.add_many(4, {{'F', 'I'}, {606, 249}}, kFrankfurt.position, kFounder);
  for (Subject& subject : std::span(network.subjects).subspan(first)) subject.families = kIpv6;
  EXPECT_EQ(network.liars_verified(network.run_at_medians()), 0);
}

TEST(Dodging, ByAnAddressFamilyThatOnlyAnEscortSharesGainsNothing) {
  for (const Claim& claim : {kHelsinki, Claim{{'F', 'I'}, {605, 223}}}) {
    Network network(1000);
    const std::uint32_t escort = network.add(kHelsinki, kHelsinki.position, kFounder);
    network.subjects[escort].families = kIpv4 | kIpv6;
    network.add_many(4, claim, kFrankfurt.position, {});
    for (Subject& subject : std::span(network.subjects).subspan(escort + 1)) subject.families = kIpv6;
    const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (std::min(from, to) >= escort) time = RoundTrip::of(Milliseconds{3});
    });
    EXPECT_EQ(network.liars_verified(judgement), 0) << claim.position.longitude_tenths;
  }
}

// Their links claim towns on the way from Frankfurt, each under 300 km from the last, and are all in Frankfurt.
TEST(Dodging, ByAChainOfClaimsIntoTheAnchorGainsNothing) {
  constexpr std::array<Claim, 5> kLinks = {{{{'D', 'E'}, {513, 120}},
                                            {{'P', 'L'}, {530, 150}},
                                            {{'P', 'L'}, {546, 182}},
                                            {{'L', 'V'}, {565, 210}},
                                            {{'E', 'E'}, {584, 237}}}};
  // With honest relays on the way, Helsinki's honest are in the anchor too.
  for (const auto& [host, on_the_way] :
       {std::pair(kSingapore, 0), {kFrankfurt.position, 0}, {kFrankfurt.position, 2}}) {
    Network network(0);
    network.add_many(300, kFrankfurt, kFrankfurt.position, kFounder);
    network.add_many(100, kCities[14], kCities[14].position, kFounder);
    network.add_many(40, kHelsinki, kHelsinki.position, kFounder);
    for (const Claim& link : kLinks) network.add_many(3, link, kFrankfurt.position, kFounder);
    for (const Claim& link : kLinks) {
      const Claim beside{
          link.country, {static_cast<std::int16_t>(link.position.latitude_tenths - 1), link.position.longitude_tenths}};
      network.add_many(on_the_way, beside, beside.position, kFounder);
    }
    network.add_many(30, kHelsinki, host, kFounder);
    const Judgement judgement = network.run_at_medians();
    EXPECT_EQ(network.verified(judgement, kHelsinki, true), 0) << host.longitude_tenths << ", " << on_the_way;
  }
}

// Of 1,000 founders, 150 collude. Eight really are near Sydney's 25 honest relays, and a chain of claims from Frankfurt
// joins them to a town with 20. So they are an anchor, whose middle is wherever they put their crowd.
int liars_verified_up_the_coast(std::span<const Position> links, Position crowd, Position town) {
  constexpr Country kAustralia{'A', 'U'};
  constexpr Position kSydney{-339, 1512};
  constexpr Position kNewcastle{-329, 1517};
  Network network(805);
  network.add_many(25, {kAustralia, kSydney}, kSydney, kFounder);
  network.add_many(20, {kAustralia, town}, town, kFounder);
  const std::uint32_t first = network.add_many(8, {kAustralia, kNewcastle}, kNewcastle, kFounder);
  for (const Position link : links) network.add_many(4, {kAustralia, link}, kFrankfurt.position, kFounder);
  network.add_many(40, {kAustralia, town}, kFrankfurt.position, kFounder);
  network.add_many(1000 - static_cast<int>(network.sites.size()), {kAustralia, crowd}, kFrankfurt.position, kFounder);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const Kilometres apart = distance(network.subjects[from].claim.position, network.subjects[to].claim.position);
    if (std::min(from, to) >= first) time = RoundTrip::of(network.parameters.model.at(apart).typical);
  });
  return network.verified(judgement, {kAustralia, town}, true);
}

constexpr std::array<Position, 7> kCoast = {
    {{-314, 1528}, {-295, 1532}, {-275, 1530}, {-255, 1526}, {-238, 1512}, {-223, 1495}, {-206, 1483}}};

TEST(Dodging, ByBecomingTheMiddleOfAnAnchorGainsNothing) {
  constexpr Position kTownsville{-193, 1468};
  EXPECT_EQ(liars_verified_up_the_coast(kCoast, kTownsville, kTownsville), 0);
}

TEST(Dodging, ByAMiddleBetweenHonestRelaysAndTheTownGainsNothing) {
  constexpr Position kRockhampton{-234, 1505};
  KNOWN_BUG("colluders-fill-a-small-anchor",
            liars_verified_up_the_coast(std::span(kCoast).first(5), {-283, 1533}, kRockhampton) == 0);
}

// Four colluders in Frankfurt answer its honest relays late. The anchor reaches to Poland, and its core is over 17% of
// the roster only without the crowd in Tokyo.
TEST(Dodging, ByShrinkingAnAnchorsCoreGetsNoTownRefused) {
  const auto verified = [](int in_tokyo) {
    Network network(0);
    network.add_many(35, kFrankfurt, kFrankfurt.position, kFounder);
    for (const Claim& town : std::to_array<Claim>({kCities[3],
                                                   {{'D', 'E'}, {512, 68}},
                                                   {{'B', 'E'}, {508, 44}},
                                                   {{'D', 'E'}, {495, 111}},
                                                   {{'C', 'Z'}, {501, 144}},
                                                   kCities[8],
                                                   {{'P', 'L'}, {501, 199}},
                                                   {{'H', 'U'}, {475, 190}},
                                                   kCities[11]}))
      network.add_many(20, town, town.position, kFounder);
    for (const std::size_t city : {2, 9, 14, 16, 18})
      network.add_many(135, kCities[city], kCities[city].position, kFounder);
    network.add_many(in_tokyo, kCities[19], kCities[19].position, kFounder);
    const std::uint32_t first = network.add_many(4, kFrankfurt, kFrankfurt.position, kFounder);
    const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (std::max(from, to) >= first && std::min(from, to) < 35) time = RoundTrip::of(time.time() + Milliseconds{25});
    });
    return std::ranges::count(std::span(judgement.findings).first(35), Status::kVerified, &Finding::status);
  };
  ASSERT_EQ(verified(0), 35);
  KNOWN_BUG("anchor-without-a-core-loses-towns", verified(330) == 35);
}

// The chain's end is the only part of the anchor within 1,000 km of the town, whose routes abroad are slow. The flood
// leaves the honest few pairs with each other.
TEST(Dodging, ByAnOutpostOfTheAnchorDoesNotMakeWitnessesLookCongested) {
  Network network(0);
  network.add_many(6000, kFrankfurt, kFrankfurt.position, kFounder);
  for (const Claim& link : std::to_array<Claim>({{{'B', 'E'}, {507, 50}},
                                                 {{'G', 'B'}, {513, 11}},
                                                 {{'G', 'B'}, {528, -15}},
                                                 {{'G', 'B'}, {551, -27}},
                                                 {{'G', 'B'}, {575, -42}},
                                                 {{'G', 'B'}, {584, -65}}}))
    network.add_many(20, link, link.position, kFounder);
  constexpr Claim kEgilsstadir{{'I', 'S'}, {653, -144}};
  const std::uint32_t honest = network.add_many(8, kEgilsstadir, kEgilsstadir.position, kFounder);
  const std::uint32_t liars = network.add_many(1000, kEgilsstadir, kFrankfurt.position, kFounder);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (higher >= honest && (lower < honest || (lower < liars && higher >= liars)))
      time = RoundTrip::of(time.time() + Milliseconds{25});
  });
  EXPECT_EQ(network.liars_verified(judgement), 0);
}

TEST(Dodging, ByOutnumberingTheirDisputedSideInAnEmptyPlaceGainsItNothing) {
  Network network = Network::with(kReykjavik, 20);
  network.add_many(70, kReykjavik, kFrankfurt.position, kFounder);
  network.add_many(90, {{'I', 'S'}, {657, -181}}, kFrankfurt.position, kFounder);
  EXPECT_EQ(network.verified(network.run_at_medians(), kReykjavik, true), 0);
}

TEST(Dodging, ByLookingQuickerThanTheHonestFromAbroadGainsNothing) {
  Network network(0);
  network.add_many(400, kFrankfurt, kFrankfurt.position, kFounder);
  network.add_many(40, kHelsinki, kHelsinki.position, kFounder);
  network.add_many(60, kHelsinki, kFrankfurt.position, kFounder);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (lower < 400 && higher >= 400)
      time = RoundTrip::of(network.lies(higher) ? Milliseconds{16} : time.time() * 6 / 5);
  });
  EXPECT_EQ(network.liars_verified(judgement), 0);
}

TEST(Newcomers, OnOneMachineCannotVouchForEachOtherFromTownToTown) {
  constexpr std::array<Claim, 6> kSteps = {{{{'D', 'E'}, {508, 117}},
                                            {{'P', 'L'}, {514, 152}},
                                            {{'P', 'L'}, {520, 182}},
                                            {{'P', 'L'}, {526, 213}},
                                            {{'B', 'Y'}, {532, 244}},
                                            {{'B', 'Y'}, {539, 276}}}};
  Network network(0);
  network.add_many(150, kFrankfurt, kFrankfurt.position, kFounder);
  const std::uint32_t first = network.add_many(0, kFrankfurt, kFrankfurt.position, {});
  for (const Claim& step : kSteps) network.add_many(4, step, kFrankfurt.position, {});
  for (int epoch = 0; epoch < 35; ++epoch) {
    const Judgement judgement = network.run_at_medians();
    ASSERT_EQ(judgement.findings[first].status, Status::kVerified);
    ASSERT_EQ(network.liars_verified(judgement), 0) << epoch;
  }
}

TEST(Newcomers, BecomeTheFirstWitnessesOfATownThatOthersSurround) {
  Network network(1000);
  const Claim cologne{{'D', 'E'}, {509, 70}};
  const std::uint32_t newcomer = network.add(cologne, cologne.position);
  for (int epoch = 0; epoch < network.parameters.epochs_to_standing; ++epoch) network.run_at_medians();
  EXPECT_TRUE(network.subjects[newcomer].standing.witness);
}

TEST(Newcomers, OnAHostThatJustBeatsTheFastestCurveAreRationed) {
  Network network(1000);
  network.add_many(40, kReykjavik, kFrankfurt.position, {});
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (network.sites[lower] == kReykjavik.position && network.lies(higher)) time = RoundTrip::of(Microseconds{15'500});
  });
  EXPECT_LE(network.liars_verified(judgement), 1 + 50 / rule2::kSlowHomes);
}

TEST(Dodging, ByFilingNothingOnALuckyHostIsRationedToo) {
  Network network(1000);
  network.add_many(40, kReykjavik, kFrankfurt.position, kFounder);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (network.sites[from] == kReykjavik.position && network.lies(to)) time = RoundTrip::of(Milliseconds{19});
    if (network.lies(from)) time = {};
  });
  EXPECT_LE(network.liars_verified(judgement), 1 + 50 / rule2::kSlowHomes);
}

TEST(Renumbering, OfAllATownsWitnessesDoesNotHandItToLiars) {
  Network network = Network::with(kReykjavik, 50);
  network.add_many(2, kReykjavik, kFrankfurt.position, kFounder);
  network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (network.lies(from)) time = network.lies(to) ? time : RoundTrip{};
    if (from == 1001) time = {};  // So that one liar alone dissents, and the honest earn their credit.
  });
  ASSERT_EQ(network.verified(network.run_at_medians(), kReykjavik, false), 50);
  for (std::uint32_t relay = 0; relay < network.sites.size(); ++relay) {
    Standing& standing = network.subjects[relay].standing;
    if (network.sites[relay] == kReykjavik.position) standing = standing.at_new_address();
  }
  for (int epoch = 0; epoch < 2; ++epoch) {
    const Judgement judgement = network.run_at_medians();
    EXPECT_EQ(network.liars_verified(judgement), 0);
    EXPECT_EQ(network.verified(judgement, kReykjavik, false), 50);
  }
}

TEST(Renumbering, OfMostOfATownGivesNoVoiceWhileAWitnessIsLeftToTimeThem) {
  Network network = Network::with(kReykjavik, 5);
  network.run_at_medians();
  for (std::size_t relay = network.sites.size() - 4; relay < network.sites.size(); ++relay) {
    network.sites[relay] = kFrankfurt.position;
    network.subjects[relay].standing = network.subjects[relay].standing.at_new_address();
  }
  EXPECT_EQ(network.liars_verified(network.run_at_medians()), 0);
}

TEST(Line, OfSlowHomesThatGoodCablesHideDoesNotGetTheirTownRefused) {
  Network network = Network::with(kJohannesburg, 40);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if ((from < 1000) != (to < 1000)) time = RoundTrip::of(time.time() * 9 / 10);
    for (const std::uint32_t end : {from, to}) time = RoundTrip::of(time.time() + Milliseconds{end >= 1036 ? 18 : 0});
  });
  EXPECT_GE(network.verified(judgement, kJohannesburg, false), 36);
}

TEST(Line, OfAFewRemoteWitnessesIsNotTakenFromTheirDetours) {
  for (const int witnesses : {1, 3}) {
    Network network = Network::with(kJohannesburg, witnesses);
    network.add_many(20, kJohannesburg, {-246, 180}, {});  // 1,020 km away.
    const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (std::min(from, to) >= 1000 && !network.lies(from) && !network.lies(to))
        time = RoundTrip::of(Milliseconds{14});
      if (network.lies(from)) time = {};
    });
    EXPECT_EQ(network.liars_verified(judgement), 0) << witnesses;
  }
}

// Each honest witness meets only liars in its town, and liars around it pad their times.
TEST(Line, OfAWitnessInAFloodDoesNotExcuseTheFlood) {
  constexpr Position kWindhoek{-226, 171};
  Network network = Network::with(kJohannesburg, 4);
  const std::uint32_t first_post = network.add_many(110, kJohannesburg, kWindhoek, kFounder) + 110;
  for (const Claim& post :
       {Claim{{'Z', 'A'}, {-330, 279}}, Claim{{'Z', 'W'}, {-178, 310}}, Claim{{'Z', 'A'}, {-339, 184}}}) {
    network.add_many(20, post, kWindhoek, kFounder);
  }
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (network.sites[lower] != kJohannesburg.position) return;
    if (!network.lies(higher)) time = {};
    if (higher >= first_post) time = RoundTrip::of(time.time() + Milliseconds{20});
  });
  EXPECT_EQ(network.verified(judgement, kJohannesburg, true), 0);
}

TEST(Line, OfASlowNeighbourDoesNotUnseatALoneWitness) {
  Network network = Network::with(kReykjavik, 1);
  const std::uint32_t home = network.add(kReykjavik, kReykjavik.position);
  for (int epoch = 0; epoch < 2 * network.parameters.epochs_to_standing; ++epoch) {
    const Judgement judgement = network.run_at_medians([home](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (from == home || to == home) time = RoundTrip::of(time.time() + Milliseconds{17});
    });
    EXPECT_EQ(judgement.findings[home - 1].status, Status::kVerified) << epoch;
  }
}

TEST(SecondAddress, IsNotVouchedForUnlessItsOwnWitnessesProveIt) {
  constexpr Claim kStLouis{{'U', 'S'}, {386, -902}};
  constexpr std::array<Position, 4> kAround = {{{419, -876}, {391, -946}, {351, -900}, {398, -862}}};
  Network network(0);
  for (const Position town : kAround) network.add_many(10, {kStLouis.country, town}, town, kFounder);
  for (std::size_t relay = 0; relay < network.subjects.size(); relay += 2)
    network.subjects[relay].families = kIpv4 | kIpv6;
  const std::uint32_t dual = network.add(kStLouis, kStLouis.position);
  network.subjects[dual].families = kIpv4 | kIpv6;
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [witness, higher] = std::minmax(from, to);
    if (higher != dual) return;
    const bool is_dual = witness % 2 == 0;  // It reports the slower address, which is in Montreal.
    const LatencyModel::Knot knot = network.parameters.model.at(
        distance(network.sites[witness], is_dual ? kCities[17].position : kStLouis.position));
    time = RoundTrip::of(is_dual ? knot.typical : knot.fastest);
  });
  ASSERT_EQ(judgement.findings[dual].status, Status::kVerified);
  EXPECT_EQ(judgement.vouched[dual], kIpv4);
}

}  // namespace
}  // namespace driftway::test
