// Whose word counts in a dispute, and what ordinary trouble in one town must not cause.
#include <gtest/gtest.h>

#include "past/rule2/constants.h"
#include "past/rule2/explanation.h"
#include "tests/rule2/network.h"
#include "tests/rule2/slow_cable.h"
#include "tests/support/known_bug.h"

namespace driftway::test {
namespace {

const Standing kFounder = Standing::of_founder();
const Standing kInCredit{.witness = true, .streak = 4};
constexpr Claim kSydney{{'A', 'U'}, {-339, 1512}};
constexpr Claim kCanberra{{'A', 'U'}, {-353, 1491}};
constexpr Claim kMelbourne{{'A', 'U'}, {-378, 1450}};
constexpr Claim kBrisbane{{'A', 'U'}, {-275, 1530}};

// Truthful friends in Canberra join the liars to Sydney's cohort.
TEST(Proof, OfACohortIsNotLentToItsDisputedSide) {
  Network network(1000);
  for (const Claim& town : {kSydney, kMelbourne, kBrisbane}) network.add_many(40, town, town.position, kFounder);
  const std::uint32_t friends = network.add_many(40, kCanberra, kCanberra.position, kFounder);
  network.add_many(20, kSydney, kFrankfurt.position, kFounder);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (std::min(from, to) >= friends && network.lies(from) != network.lies(to)) time = RoundTrip::of(Milliseconds{8});
  });
  EXPECT_EQ(network.liars_verified(judgement), 0);
  EXPECT_EQ(network.verified(judgement, kSydney, false), 40);
}

// Two honest witnesses in Bloemfontein leave the movers there just short of refusal, by their credit.
TEST(Proof, IsNotGivenByThoseWhoStandOnlyOnTheirCredit) {
  constexpr Claim kBloemfontein{{'Z', 'A'}, {-291, 262}};
  Network network(1000);
  network.add_many(2, kBloemfontein, kBloemfontein.position, kInCredit);
  network.add_many(20, kJohannesburg, kJohannesburg.position, kInCredit);
  const std::uint32_t first = network.add_many(60, kBloemfontein, kFrankfurt.position, kInCredit);
  network.add_many(70, kJohannesburg, kFrankfurt.position, kInCredit);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (lower >= first) time = RoundTrip::of(time.time() * 2 / 3);
    if (lower >= 1000 && higher < first && network.sites[from] != network.sites[to]) add_delay(time, 100);
  });
  ASSERT_EQ(network.verified(judgement, kBloemfontein, true), 60);
  EXPECT_EQ(network.verified(judgement, kJohannesburg, true), 0);
}

TEST(Dissent, OfRelaysThatCannotAllBeInTheTownHasOneVoice) {
  Network network = Network::with(kJohannesburg, 8, 10);
  network.run();
  for (const Position site : {kLondon, kCities[14].position, kCities[19].position})
    network.add(kJohannesburg, site, kFounder);
  const Judgement judgement = network.run();
  EXPECT_EQ(network.verified(judgement, kJohannesburg, false), 8);
  EXPECT_EQ(network.liars_verified(judgement), 0);
}

// Three of Sydney's 30 witnesses have 40 ms on their lines. Only in the first epoch is each paired with both others.
std::array<int, 3> verified_beside_congested_homes() {
  Network network = Network::with(kSydney, 30, 10);
  const std::size_t first = network.sites.size() - 3;
  network.run_at_medians();
  std::array<int, 3> verified{};
  for (int& count : verified) {
    const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      for (const std::uint32_t end : {from, to}) add_delay(time, end >= first ? 40 : 0);
    });
    count = network.verified(judgement, kSydney, false);
  }
  return verified;
}

TEST(Dissent, OfCongestedHomesThatTimeEachOtherHasOneVoice) { EXPECT_EQ(verified_beside_congested_homes()[0], 27); }

TEST(Dissent, OfCongestedHomesDoesNotRefuseTheirTown) {
  KNOWN_BUG("congested-homes-refuse-their-town", std::ranges::min(verified_beside_congested_homes()) == 27);
}

// Three of Sydney's 13 witnesses have 25 ms on their lines, and good cables hide that on their long routes.
TEST(Dissent, OfHomesWithLinesUnderCongestionHasOneVoice) {
  Network network = Network::with(kSydney, 13, 10);
  const std::size_t first = network.sites.size() - 3;
  network.run_at_medians();
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (network.sites[from] != network.sites[to]) return;
    for (const std::uint32_t end : {from, to}) add_delay(time, end >= first ? 25 : 0);
  });
  EXPECT_EQ(network.verified(judgement, kSydney, false), 10);
}

// So many liars leave the honest few pairs with each other. They earned their credit in the town.
TEST(Dissent, OfWitnessesWithSlowRoutesAbroadHoldsTheirTownAgainstAFlood) {
  Network network = Network::with(kJohannesburg, 0, 380);
  const std::uint32_t honest = network.add_many(8, kJohannesburg, kJohannesburg.position, kInCredit);
  const std::uint32_t liars = network.add_many(1350, kJohannesburg, kFrankfurt.position, kInCredit);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (lower < honest && higher >= honest) add_delay(time, higher < liars ? 20 : 15);
  });
  EXPECT_EQ(network.liars_verified(judgement), 0);
}

// Two providers have two witnesses each, and are 20 ms apart. The liars earned their credit in the town.
TEST(Dissent, OfWitnessesWithQuickLinesIsNotMerged) {
  for (std::uint32_t epoch = 1; epoch <= 6; ++epoch) {
    Network network = Network::with(kReykjavik, 0, 20);
    network.epoch = {epoch};
    const std::uint32_t honest = network.add_many(4, kReykjavik, kReykjavik.position, kInCredit);
    const std::uint32_t liars = network.add_many(20, kReykjavik, kLondon, kInCredit);
    const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (std::min(from, to) < honest || std::max(from, to) >= liars) return;
      time = RoundTrip::of(Milliseconds{from % 2 == to % 2 ? 1 : 21});
    });
    EXPECT_EQ(network.liars_verified(judgement), 0) << epoch;
  }
}

// The liars are founders, or were there for an epoch.
TEST(Dissent, OfWitnessesWhoPeerBadlyWithEachOtherHoldsTheirTown) {
  for (const bool were_there : {false, true}) {
    Network network = Network::with(kJohannesburg, 3, 20);
    const std::uint32_t first = network.add_many(20, kJohannesburg, kJohannesburg.position, kFounder);
    const auto peer_badly = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (std::min(from, to) + 3 >= first && std::max(from, to) < first) add_delay(time, 40);
    };
    if (were_there) network.run_at_medians(peer_badly);
    std::ranges::fill(std::span(network.sites).subspan(first), kFrankfurt.position);
    for (int epoch = 0; epoch < 3; ++epoch)
      EXPECT_EQ(network.liars_verified(network.run_at_medians(peer_badly)), 0) << were_there;
  }
}

TEST(Dissent, OfRelaysThatReachAllButEachOtherHasOneVoice) {
  Network network = Network::with(kJohannesburg, 12, 10);
  network.run_at_medians();
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (std::min(from, to) + 4 >= network.sites.size()) time.units = RoundTrip::kNoAnswer;
  });
  EXPECT_EQ(network.verified(judgement, kJohannesburg, false), 12);
}

TEST(Dissent, IsNotRaisedByOneSlowMachineWithSeveralRelays) {
  Network network = Network::with(kJohannesburg, 44, 10);
  const std::size_t first = network.sites.size() - 4;
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (std::max(from, to) >= first) add_delay(time, 18);
    if (std::min(from, to) >= first) time = RoundTrip::of(Microseconds{50});
  });
  EXPECT_GE(network.verified(judgement, kJohannesburg, false), 40);
}

// The liars are 1,050 km away, by a route of 21 ms. Two homes may be all that the room's witnesses can time nearby.
TEST(Dissent, OfWitnessesWhoShareADataCentreHoldsTheirTown) {
  for (const std::uint32_t homes : {0, 2}) {
    Network network = Network::with(kJohannesburg, 20, 20);
    const std::uint32_t first = network.add_many(60, kJohannesburg, {-330, 204}, kFounder);
    const auto is_home = [&](std::uint32_t relay) { return relay < first && relay + homes >= first; };
    const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      const auto [lower, higher] = std::minmax(from, to);
      if (lower >= first - 20 && lower < first) time = RoundTrip::of(Microseconds{higher < first ? 250 : 21'000});
      for (const std::uint32_t end : {from, to}) add_delay(time, is_home(end) ? 12 : 0);
    });
    EXPECT_EQ(network.liars_verified(judgement), 0) << homes;
  }
}

TEST(Dissent, OfFarLiarsDoesNotKeepATownRefusedAfterACableFault) {
  for (const bool mute : {false, true}) {
    Network network = Network::with(kReykjavik, 20, 10);
    network.add_many(4, kReykjavik, kCities[18].position, kFounder);
    const auto run = [&](int ms) {
      const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
        slow_cable(network, ms)(from, to, time);
        const std::uint32_t other = std::min(from, to);
        const bool is_european = network.sites[other] != kReykjavik.position && other < 100;
        if (mute && is_european && network.lies(std::max(from, to))) time.units = RoundTrip::kNoAnswer;
      });
      return network.verified(judgement, kReykjavik, false);
    };
    ASSERT_EQ(run(0), 20);
    for (int epoch = 0; epoch < 3; ++epoch) ASSERT_EQ(run(130), 0);
    EXPECT_EQ(run(0), 20) << mute;
  }
}

TEST(Dissent, OfATownWithSlowRoutesAbroadHoldsAgainstFoundersAtAHub) {
  Network network = Network::with(kReykjavik, 20);
  network.add_many(40, kReykjavik, kLondon, kFounder);
  EXPECT_EQ(network.liars_verified(network.run_at_medians(slow_cable(network, 40))), 0);
}

TEST(Dissent, AgainstTheRefusedOutlastsACableFault) {
  Network network = Network::with(kReykjavik, 20);
  network.add_many(40, kReykjavik, kLondon, kFounder);
  ASSERT_EQ(network.liars_verified(network.run_at_medians()), 0);
  for (int epoch = 0; epoch < 6; ++epoch)
    EXPECT_EQ(network.liars_verified(network.run_at_medians(slow_cable(network, 130))), 0) << epoch;
}

// Its routes to other towns are too slow to prove anybody.
TEST(Veto, OfANewcomerTakesMoreThanAFewSlanderers) {
  Network network = Network::with(kCities[6], 15, 20);
  const std::uint32_t newcomer = network.add(kCities[6], kLondon);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (std::max(from, to) != newcomer) return;
    if (network.sites[from] != network.sites[to]) add_delay(time, 15);
    if (std::min(from, to) + 4 >= newcomer) add_delay(time, 60);
  });
  EXPECT_EQ(judgement.findings[newcomer].reason, Reason::kSupported);
}

// Most of Madrid's witnesses are escorts. The last newcomer is really there, and so many of them stall it.
std::int64_t escorted_liars_verified(int honest_witnesses, std::uint32_t stalling) {
  constexpr Claim kValencia{{'E', 'S'}, {395, -4}};
  constexpr Claim kLisbon{{'P', 'T'}, {387, -91}};
  Network network = Network::with(kMadrid, honest_witnesses, 20);
  for (const Claim& town : {kValencia, kLisbon}) network.add_many(4, town, town.position, kFounder);
  const std::uint32_t escorts = network.add_many(16, kMadrid, kMadrid.position, kFounder);
  const std::uint32_t liars = network.add_many(10, kMadrid, kCities[14].position, {});
  const std::uint32_t honest = network.add(kMadrid, kMadrid.position);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (lower < escorts || lower >= liars || higher < liars) return;
    if (higher != honest) time = RoundTrip::of(Milliseconds{1});
    if (higher == honest && lower < escorts + stalling) add_delay(time, 60);
  });
  const std::int64_t verified = network.liars_verified(judgement);
  EXPECT_EQ(judgement.findings[liars].reason, verified == 0 ? Reason::kContested : Reason::kSupported);
  EXPECT_EQ(judgement.findings[honest].reason, Reason::kSupported);
  return verified;
}

TEST(Veto, RefusesFarNewcomersWhoWinTheirVoteByEscorts) { EXPECT_EQ(escorted_liars_verified(12, 12), 0); }

TEST(Veto, RefusesThemWhereTenWitnessesFaceSixteenEscorts) {
  KNOWN_BUG("escorts-vouch-for-far-machines", escorted_liars_verified(10, 8) == 0);
}

// Congestion is there from the first epoch, so no record tells its strays from liars.
TEST(Flood, ThatFirstAppearsDuringCongestionIsRefused) {
  Network network(1000);
  network.add_many(170, kReykjavik, kFrankfurt.position, kFounder);
  const auto is_struck = [](std::uint32_t relay) { return relay < 1000 && relay / kCities.size() % 5 == 0; };
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (is_struck(from) || is_struck(to)) add_delay(time, 20);
  });
  EXPECT_EQ(network.liars_verified(judgement), 0);
}

// The newcomers are 1,020 km away, by a route of 20 ms.
TEST(Line, OfTwoHomesIsNotCreditedToEachOfThem) {
  Network network = Network::with(kJohannesburg, 12, 10);
  const std::uint32_t first = network.add_many(20, kJohannesburg, {-246, 180}, {});
  const auto is_home = [&](std::uint32_t relay) { return network.sites[relay] == kJohannesburg.position; };
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (std::max(from, to) >= first && is_home(std::min(from, to))) time = RoundTrip::of(Milliseconds{20});
    for (const std::uint32_t end : {from, to}) add_delay(time, is_home(end) ? 6 : 0);
  });
  EXPECT_EQ(network.verified(judgement, kJohannesburg, true), 0);
  EXPECT_EQ(network.verified(judgement, kJohannesburg, false), 12);
}

TEST(Obstacle, IsNamedWhereTheTimesDoNotShowIt) {
  Network network = Network::with(kJohannesburg, 20, 10);
  network.subjects.front().families = kIpv4 | kIpv6;
  const std::uint32_t rare = network.add(kFrankfurt, kFrankfurt.position);
  network.subjects[rare].families = kIpv6;
  const std::uint32_t first = network.add_many(5, kJohannesburg, kJohannesburg.position, {});
  const Schedule schedule = network.schedule();
  Measurements measurements;
  for (std::uint32_t relay = 0; relay < network.sites.size(); ++relay) {
    for (const RelayIndex partner : schedule.partners_of({relay})) {
      measurements.push_back(network.median(relay, partner.value));
      if (std::max(relay, partner.value) >= first) add_delay(measurements.back(), 14);
    }
  }
  const Explainer explainer = explain(network.parameters, network.subjects, schedule, measurements, Epoch{1});
  EXPECT_EQ(explainer({rare}).obstacle, Explanation::Obstacle::kRareFamily);
  EXPECT_EQ(explainer({first}).obstacle, Explanation::Obstacle::kNone);
  EXPECT_EQ(explainer({first + 4}).obstacle, Explanation::Obstacle::kRationed);
}

}  // namespace
}  // namespace driftway::test
