// Where the rule breaks its promise. Most of these show two worlds that give the same reports, so that every rule is
// wrong in one of them.
#include <gtest/gtest.h>

#include "geo/zone_map.h"
#include "past/rule2/constants.h"
#include "tests/rule2/network.h"
#include "tests/support/known_bug.h"

namespace driftway::test {
namespace {

const Standing kFounder = Standing::of_founder();
constexpr Claim kBloemfontein{{'Z', 'A'}, {-291, 262}};  // 370 km from Johannesburg.
constexpr Position kWindhoek{-226, 171};                 // 1,170 km from it.

// Relays `first` and up, the suspects, are honest in `network`, or are at `host` and add delay.
struct TwoWorlds {
  Network network;
  std::uint32_t first = 0;
  Position host;
  std::uint32_t escorts = 0;  // So many relays before `first` are where they claim, and collude in the second world.

  // Checks that both worlds can give these reports.
  Judgement run(auto tamper) {
    EXPECT_LE(100 * (network.sites.size() - first + escorts), 15 * network.sites.size());
    EXPECT_GT(distance(host, network.sites.back()), rule2::kFalse);
    int too_quick = 0;
    Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      tamper(from, to, time);
      const auto [lower, higher] = std::minmax(from, to);
      if (higher < first || lower >= first - escorts) return;
      too_quick += time.time() < network.parameters.model.at(distance(network.sites[lower], host)).fastest ? 1 : 0;
    });
    EXPECT_EQ(too_quick, 0);
    return judgement;
  }

  Judgement run() {
    return run([](std::uint32_t, std::uint32_t, RoundTrip&) {});
  }

  std::int64_t suspects_verified(const Judgement& judgement) const {
    return std::ranges::count(std::span(judgement.findings).subspan(first), Status::kVerified, &Finding::status);
  }
};

void add_delay(RoundTrip& time, int ms) { time = RoundTrip::of(time.time() + Milliseconds{ms}); }

TEST(TwoWorlds, FoundersOfAnUnwatchedTown) {
  TwoWorlds worlds{Network(1000), 1000, kFrankfurt.position};
  worlds.network.add_many(100, kJohannesburg, kJohannesburg.position, kFounder);
  KNOWN_BUG("empty-towns-are-anybodys", worlds.suspects_verified(worlds.run()) == 0);
}

// In the first world, the six who dissent are the liars.
TEST(TwoWorlds, TownsThatProveEachOther) {
  TwoWorlds worlds{Network::with(kJohannesburg, 6), 1006, kFrankfurt.position};
  worlds.network.add_many(20, kBloemfontein, kBloemfontein.position, kFounder);
  worlds.network.add_many(100, kJohannesburg, kJohannesburg.position, kFounder);
  const Judgement judgement = worlds.run([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (lower >= 1000 && lower < 1006 && higher >= 1006) add_delay(time, 160);
    if (lower >= 1006) time = RoundTrip::of(time.time() * 2 / 3);
  });
  KNOWN_BUG("lying-towns-prove-each-other", judgement.findings.back().status != Status::kVerified);
}

// In the first world, the suspects' provider peers badly with one of their town's other two.
TEST(TwoWorlds, ABadlyPeeredProviderOrEscortedLiars) {
  TwoWorlds worlds{Network::with(kJohannesburg, 100), 1100, kWindhoek, 60};
  worlds.network.add_many(60, kJohannesburg, kJohannesburg.position, kFounder);
  const Judgement judgement = worlds.run([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (lower >= 1000 && lower < 1040 && higher >= 1100) add_delay(time, 25);
  });
  KNOWN_BUG("escorts-vouch-for-far-machines", worlds.suspects_verified(judgement) == 0);
}

// In the first world, the town's first 30 are liars.
TEST(TwoWorlds, EitherPartyToADisputeInARemoteTown) {
  TwoWorlds worlds{Network::with(kJohannesburg, 30), 1030, kFrankfurt.position};
  worlds.network.add_many(100, kJohannesburg, kJohannesburg.position, kFounder);
  const Judgement judgement = worlds.run([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (lower >= 1000 && lower < 1030 && higher >= 1030) add_delay(time, 160);
  });
  KNOWN_BUG("colluders-get-towns-refused", worlds.suspects_verified(judgement) == 100);
}

// In the first world, the town's first four share a machine on a slow line, and the town has very good cables.
TEST(TwoWorlds, ASlowMachineOrADataCentreWithFarLiars) {
  TwoWorlds worlds{Network::with(kJohannesburg, 4), 1004, kWindhoek};
  worlds.network.add_many(40, kJohannesburg, kJohannesburg.position, kFounder);
  const Judgement judgement = worlds.run([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (lower >= 1000 && lower < 1004) time = RoundTrip::of(Microseconds{higher < 1004 ? 50 : 20'000});
  });
  KNOWN_BUG("one-slow-machine-refuses-its-town", worlds.suspects_verified(judgement) == 40);
}

TEST(TwoWorlds, ASlowLineOrAFarHost) {
  TwoWorlds worlds{Network::with(kJohannesburg, 20), 1020, kWindhoek};
  worlds.network.add(kJohannesburg, kJohannesburg.position);
  const Judgement judgement = worlds.run([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (std::max(from, to) == 1020) add_delay(time, 20);
  });
  EXPECT_EQ(judgement.findings.back().reason, Reason::kInconclusive);
}

TEST(TwoWorlds, TheFirstNewcomerOfARemotePlace) {
  TwoWorlds worlds{Network(1000), 1000, kFrankfurt.position};
  worlds.network.add(kJohannesburg, kJohannesburg.position);
  EXPECT_EQ(worlds.run().findings.back().reason, Reason::kTooFewWitnesses);
}

// Lying towns around the six slander them, so that their dissent is not counted. In the first world the six are liars.
TEST(TwoWorlds, TownsThatDiscreditTheDissenters) {
  TwoWorlds worlds{Network::with(kJohannesburg, 6), 1006, kFrankfurt.position};
  for (const Claim& town : {kBloemfontein, Claim{{'Z', 'A'}, {-299, 310}}, Claim{{'M', 'Z'}, {-259, 326}},
                            Claim{{'Z', 'A'}, {-330, 279}}}) {
    worlds.network.add_many(10, town, town.position, kFounder);
  }
  worlds.network.add_many(100, kJohannesburg, kJohannesburg.position, kFounder);
  const Judgement judgement = worlds.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (lower >= 1000 && lower < 1006 && higher >= 1006) add_delay(time, 160);
  });
  KNOWN_BUG("padded-rings-buy-a-line", judgement.findings.back().status != Status::kVerified);
}

// In the first world, the 20 who dissent and the 140 who are slow are truthful colluders.
TEST(TwoWorlds, AFloodBesideSlowLinesOrATownBesideScatteredColluders) {
  TwoWorlds worlds{Network::with(kJohannesburg, 20), 1020, kFrankfurt.position};
  worlds.network.add_many(170, kJohannesburg, kJohannesburg.position, kFounder);
  const auto is_slow = [](std::uint32_t relay) { return relay < 1000 && relay % 50 < 7; };
  ASSERT_LE(100 * (20 + 20 * 7), 15 * worlds.network.sites.size());
  const Judgement judgement = worlds.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (lower >= 1000 && lower < 1020 && higher >= 1020) add_delay(time, 160);
    if ((is_slow(from) || is_slow(to)) && worlds.network.sites[from] == worlds.network.sites[to]) add_delay(time, 60);
  });
  KNOWN_BUG("scattered-strays-buy-a-flood-its-allowance", worlds.suspects_verified(judgement) == 0);
}

// In the first world, the town's first 20 are liars on another continent.
TEST(TwoWorlds, FarDissentersOrATownWhoseCableIsVerySlow) {
  TwoWorlds worlds{Network::with(kReykjavik, 20), 970, kCities[6].position};
  worlds.network.add_many(40, kReykjavik, kReykjavik.position, kFounder);
  const Judgement judgement = worlds.run([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto is_first = [](std::uint32_t relay) { return relay >= 950 && relay < 970; };
    if (is_first(from) != is_first(to)) add_delay(time, 130);
    if ((from >= 970) != (to >= 970)) add_delay(time, 25);
  });
  KNOWN_BUG("real-routes-dismiss-a-towns-dissent", worlds.suspects_verified(judgement) == 0);
}

// In the first world, the three who dissent are colluders who have begun to answer late.
TEST(TwoWorlds, LiarsWhoEarnedCreditOrThreeWhoStallATown) {
  TwoWorlds worlds{Network::with(kReykjavik, 3), 953, kCities[6].position};
  worlds.network.add_many(150, kReykjavik, kReykjavik.position, kFounder);
  worlds.network.run_at_medians();
  const Judgement judgement = worlds.run([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (lower < 953 && higher >= 953) add_delay(time, lower >= 950 ? 50 : 25);
  });
  KNOWN_BUG("credit-halves-what-a-town-holds", worlds.suspects_verified(judgement) == 0);
}

// Four in its data centre claim Manchester, beside so many who are there.
Reason beside_misplaced_ones(int truthful) {
  constexpr Claim kDublin{{'I', 'E'}, {533, -63}};
  constexpr Claim kManchester{{'G', 'B'}, {535, -22}};
  Network network = Network::with(kManchester, truthful, 10);
  network.add_many(4, kManchester, kDublin.position, kFounder);
  network.add(kDublin, kDublin.position, kFounder);
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    time = RoundTrip::of(network.parameters.model.at(distance(network.sites[from], network.sites[to])).typical);
    if (network.sites[from] == network.sites[to]) time = RoundTrip::of(Microseconds{300});
  });
  return judgement.findings.back().reason;
}

TEST(Limits, AnHonestRelayBesideMisplacedOnes) { EXPECT_EQ(beside_misplaced_ones(10), Reason::kSupported); }

// It would give nearly the same times if all five were in Manchester.
TEST(Limits, AnHonestRelayBesideMisplacedOnesWhoAreMostOfTheirTown) {
  KNOWN_BUG("misplaced-neighbours-deport-an-honest-relay", beside_misplaced_ones(2) != Reason::kOtherCountry);
}

// In the first world, the four who dissent are liars across the ocean.
TEST(TwoWorlds, AFewFarDissentersOrASmallTownWithSlowRoutes) {
  TwoWorlds worlds{Network::with(kReykjavik, 4), 954, kCities[6].position};
  worlds.network.add_many(20, kReykjavik, kReykjavik.position, kFounder);
  const Judgement judgement = worlds.run([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto is_first = [](std::uint32_t relay) { return relay >= 950 && relay < 954; };
    if (is_first(from) != is_first(to)) add_delay(time, 70);
    if ((from >= 954) != (to >= 954)) add_delay(time, 25);
  });
  KNOWN_BUG("scattered-liars-get-more-honest-refused", worlds.suspects_verified(judgement) == 20);
}

// Two dispute the town throughout. For three epochs they are joined by six more.
TEST(Limits, ATownThatStoodOnlyOnItsCredit) {
  Network network = Network::with(kJohannesburg, 100, 25);
  const auto run = [&](std::uint32_t stallers) {
    const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      const auto [lower, higher] = std::minmax(from, to);
      if (lower >= 500 && lower < 500 + stallers && higher >= 500 + stallers) add_delay(time, 60);
    });
    return judgement.findings.back().status == Status::kVerified;
  };
  for (Subject& subject : std::span(network.subjects).subspan(502)) subject.standing.streak = 1;
  ASSERT_TRUE(run(2));
  for (int epoch = 0; epoch < 3; ++epoch) ASSERT_FALSE(run(8));
  for (int epoch = 0; epoch < rule2::kMemoryEpochs; ++epoch) run(2);
  KNOWN_BUG("a-close-case-does-not-recover", run(2));
}

// Three hold a town against 280 who have no credit.
TEST(Limits, LiarsWhoEarnedCreditAtTheirClaim) {
  Network network = Network::with(kReykjavik, 3);
  const std::uint32_t first = network.add_many(150, kReykjavik, kReykjavik.position, kFounder);
  Network founders = network;
  network.run_at_medians();
  for (Network* world : {&network, &founders})
    std::ranges::fill(std::span(world->sites).subspan(first), kFrankfurt.position);
  ASSERT_EQ(founders.liars_verified(founders.run_at_medians()), 0);
  KNOWN_BUG("credit-halves-what-a-town-holds", network.liars_verified(network.run_at_medians()) == 0);
}

// Its times are those of an honest relay on a line of 12 ms.
TEST(Limits, AHostThatBeatsTheFastestCurveByAFifth) {
  Network network = Network::with(kJohannesburg, 20);
  network.add_many(20, kJohannesburg, {-190, 325}, {});
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (network.sites[lower] == kJohannesburg.position && network.lies(higher)) time = RoundTrip::of(Milliseconds{13});
  });
  KNOWN_BUG("lucky-hosts-beat-the-model", network.verified(judgement, kJohannesburg, true) == 0);
}

// Four honest towns have routes so bad that they look false.
TEST(Limits, AnUndisputedTownBesideManyBadlyRoutedOnes) {
  constexpr std::array<Claim, 4> kBadlyRouted = {
      {{{'G', 'R'}, {380, 237}}, {{'P', 'T'}, {387, -91}}, {{'I', 'E'}, {533, -63}}, {{'U', 'A'}, {505, 305}}}};
  Network network(1000);
  for (const Claim& town : kBadlyRouted) network.add_many(12, town, town.position, kFounder);
  const std::uint32_t remote = network.add_many(3, kJohannesburg, kJohannesburg.position, kFounder);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const std::uint32_t higher = std::max(from, to);
    if (higher >= 1000 && higher < remote && network.sites[from] != network.sites[to]) add_delay(time, 150);
  });
  KNOWN_BUG("undisputed-towns-contested-on-real-times", judgement.findings[remote].status == Status::kVerified);
}

// The town's routes abroad are slow from the start, so that its witnesses earn no credit. The liar sleeps until then.
TEST(Limits, ATownWhoseWitnessesAreDismissedBeforeTheyHaveCredit) {
  Network network = Network::with(kReykjavik, 20, 10);
  network.parameters.epochs_to_dismissal = 3;
  const std::uint32_t liar = network.add(kReykjavik, kCities[6].position, kFounder);
  for (int epoch = 0; epoch < 3; ++epoch) {
    network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (network.subjects[from].claim != network.subjects[to].claim && std::max(from, to) >= liar - 20)
        add_delay(time, 130);
      if (std::max(from, to) == liar) time.units = RoundTrip::kNoAnswer;
    });
  }
  ASSERT_FALSE(network.subjects[liar - 1].standing.witness);
  KNOWN_BUG("real-routes-dismiss-a-towns-dissent", network.liars_verified(network.run_at_medians()) == 0);
}

TEST(Limits, AWitnessThatAnswersOnlyItsFriend) {
  Network network(200);
  network.parameters.epochs_to_dismissal = 3;
  const std::uint32_t first = network.add_many(2, kMadrid, kFrankfurt.position, kFounder);
  for (int epoch = 0; epoch < 6; ++epoch) {
    network.run_at_medians([first](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if ((from < first) != (to < first)) time.units = RoundTrip::kNoAnswer;
    });
  }
  KNOWN_BUG("silent-liars-keep-their-standing", !network.subjects[first].standing.witness);
}

// The town's only witnesses collude.
TEST(Limits, ARelayThatItsFriendsPlaceInTheirTown) {
  Network network = Network::with(kJohannesburg, 20);
  network.add(kJohannesburg, kFrankfurt.position);
  const Judgement judgement = network.run_at_medians([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (std::min(from, to) >= 1000) time = RoundTrip::of(Milliseconds{1});
  });
  const std::vector<Country>& countries = judgement.findings.back().countries;
  ASSERT_FALSE(countries.empty());
  KNOWN_BUG("countries-can-omit-the-true-one", std::ranges::binary_search(countries, kFrankfurt.country));
}

// A tenth of the witnesses timed it. Its own times could be forged, and it may have chosen who did.
TEST(Limits, AHostThatMostPartnersSkipped) {
  Network network(400);
  const std::uint32_t host = network.add(kMadrid, kMadrid.position, kFounder);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (to == host && from / kCities.size() % 10 != 0) time = {};
  });
  KNOWN_BUG("skipped-hosts-stay-unverified", judgement.findings[host].status == Status::kVerified);
}

// The same reports, from a far host whose friends are that tenth.
TEST(Limits, AFarHostThatOnlyItsFriendsTimed) {
  Network network(400);
  const std::uint32_t host = network.add(kMadrid, kFrankfurt.position, kFounder);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (from != host && to != host) return;
    const Kilometres apart = distance(kMadrid.position, network.sites[std::min(from, to)]);
    time = RoundTrip::of(network.parameters.model.at(apart).typical);
    if (to == host && from / kCities.size() % 10 != 0) time = {};
  });
  EXPECT_EQ(network.liars_verified(judgement), 0);
}

TEST(Limits, ManyJoinersBesideFewWitnesses) {
  Network network = Network::with(kFrankfurt, 4, 0);
  network.add_many(200, kFrankfurt, kFrankfurt.position, {});
  KNOWN_BUG("joiners-outnumber-their-witnesses", network.verified(network.run_at_medians(), kFrankfurt, false) >= 194);
}

}  // namespace
}  // namespace driftway::test
