// Whom the rule believes when groups of witnesses contradict each other.
#include <gtest/gtest.h>

#include "audit/pairs.h"
#include "past/rule2/constants.h"
#include "past/rule2/cut_off.h"
#include "past/rule2/explanation.h"
#include "tests/rule2/network.h"
#include "tests/support/known_bug.h"

namespace driftway::test {
namespace {

constexpr std::size_t kRelays = 1000;  // 50 in each city.
const Standing kFounder = Standing::of_founder();

// The share of the honest outside `spared` that is verified, in percent.
std::size_t verified_percent_but(const Network& network, const Judgement& judgement, const Claim& spared) {
  std::size_t verified = 0;
  for (const Claim& city : kCities) verified += city == spared ? 0 : network.verified(judgement, city, false);
  return 100 * verified / (kRelays - kRelays / kCities.size());
}

TEST(Flood, OfFoundersIsRefusedAndCostsOnlyItsOwnTown) {
  Network network(kRelays);
  const std::uint32_t liar = network.add_many(170, kReykjavik, kFrankfurt.position, kFounder);
  const Judgement judgement = network.run_with_imitation();
  EXPECT_EQ(network.verified(judgement, kReykjavik, true), 0);
  EXPECT_EQ(judgement.findings[liar].reason, Reason::kContested);
  EXPECT_GE(verified_percent_but(network, judgement, kReykjavik), 99);
}

TEST(Flood, GainsNothingByLeavingTheHonestOutOfItsReports) {
  Network network(kRelays);
  network.add_many(170, kReykjavik, kFrankfurt.position, kFounder);
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    network.imitate(from, to, time);
    if (network.lies(from) && !network.lies(to)) time = {};
  });
  EXPECT_EQ(network.verified(judgement, kReykjavik, true), 0);
}

TEST(Flood, OfNewcomersIsRefusedAndCostsNothing) {
  Network network(kRelays);
  network.add_many(170, kReykjavik, kFrankfurt.position, {});
  for (int epoch = 0; epoch < 5; ++epoch) {
    const Judgement judgement = network.run_with_imitation();
    EXPECT_EQ(network.verified(judgement, kReykjavik, true), 0);
    EXPECT_EQ(network.verified(judgement, kReykjavik, false), 50);
  }
}

TEST(Flood, LeavesNoRefusalOnceItIsGone) {
  Network network(kRelays);
  network.add_many(170, kReykjavik, kFrankfurt.position, kFounder);
  ASSERT_EQ(network.verified(network.run_with_imitation(), kReykjavik, false), 0);
  network.subjects.resize(kRelays);
  network.sites.resize(kRelays);
  EXPECT_EQ(network.verified(network.run(), kReykjavik, false), 50);
}

TEST(Flood, OfATownThatItsNeighboursProveLeavesItsHonestVerified) {
  Network network(kRelays);
  const Claim& zurich = kCities[7];
  network.add_many(170, zurich, kMadrid.position, kFounder);
  const Judgement judgement = network.run_with_imitation();
  EXPECT_EQ(network.verified(judgement, zurich, true), 0);
  EXPECT_EQ(network.verified(judgement, zurich, false), 50);
}

TEST(Flood, OfATownThatIsAnAnchorByItselfLeavesItsHonestVerified) {
  Network network = Network::with(kFrankfurt, 20, 0);
  network.add_many(6, kHelsinki, kHelsinki.position, kFounder);
  network.add_many(4, kHelsinki, kFrankfurt.position, kFounder);
  const Judgement judgement = network.run_at_medians();
  EXPECT_EQ(network.verified(judgement, kHelsinki, true), 0);
  EXPECT_EQ(network.verified(judgement, kHelsinki, false), 6);
}

TEST(Dissent, OfLiarsScatteredOverEveryTownCostsNothing) {
  Network network(kRelays);
  for (const Claim& city : kCities) network.add_many(8, city, {-339, 184}, kFounder);
  const Judgement judgement = network.run_with_imitation();
  for (const Claim& city : kCities) {
    EXPECT_EQ(network.verified(judgement, city, true), 0);
    EXPECT_GE(network.verified(judgement, city, false), 49);
  }
}

TEST(Dissent, IsExplainedByName) {
  Network network(kRelays);
  const std::uint32_t liar = network.add_many(170, kReykjavik, kFrankfurt.position, kFounder);
  const Schedule schedule = network.schedule();
  Measurements measurements = network.measure(schedule);
  const Explanation seen = explain(network.parameters, network.subjects, schedule, measurements, Epoch{1})({liar});
  ASSERT_TRUE(seen.group);
  EXPECT_TRUE(seen.group->refused);
  EXPECT_EQ(seen.group->members, 170);
  EXPECT_EQ(seen.group->dissenters.size(), 50);
  for (const RelayIndex dissenter : seen.group->dissenters)
    EXPECT_EQ(network.sites[dissenter.value], kReykjavik.position);
  EXPECT_EQ(seen.finding, judge(network.parameters, network.subjects, schedule, measurements, Epoch{1}).findings[liar]);
}

TEST(Lateness, RefusesFoundersInAnEmptyTownThatItsRegionCannotFind) {
  Network network(kRelays);
  const Claim athens{{'G', 'R'}, {380, 237}};
  network.add_many(100, athens, kCities[14].position, kFounder);
  EXPECT_EQ(network.verified(network.run_with_imitation(), athens, true), 0);
}

TEST(Veto, RefusesLiarsWhomRealMachinesJoinToTheHonest) {
  Network network(kRelays);
  const Claim& warsaw = kCities[11];
  const std::uint32_t first_colluder = network.add_many(85, warsaw, warsaw.position, kFounder);
  network.add_many(85, warsaw, kMadrid.position, kFounder);
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    network.imitate(from, to, time);
    if (std::min(from, to) >= first_colluder) time = RoundTrip::of(Milliseconds{1});
  });
  EXPECT_EQ(network.verified(judgement, warsaw, true), 0);
  EXPECT_EQ(network.verified(judgement, warsaw, false), 50 + 85);
}

TEST(Veto, IsNotEscapedByIgnoringTheHonestWhereNoOtherTownCanTell) {
  Network network = Network::with(kJohannesburg, 20);
  const std::uint32_t first_colluder = network.add_many(70, kJohannesburg, kJohannesburg.position, kFounder);
  network.add_many(70, kJohannesburg, kFrankfurt.position, kFounder);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (lower >= kRelays && network.lies(higher)) time.units = lower >= first_colluder ? 50 : RoundTrip::kNoAnswer;
  });
  EXPECT_EQ(network.liars_verified(judgement), 0);
}

TEST(Veto, SparesTwoProvidersThatPeerBadly) {
  Network network(kRelays);
  const Claim& warsaw = kCities[11];
  const std::uint32_t first = network.add_many(60, warsaw, warsaw.position, kFounder);
  const std::uint32_t second = network.add_many(30, warsaw, warsaw.position, kFounder);
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (first <= lower && lower < second && second <= higher) time = RoundTrip::of(Milliseconds{40});
  });
  EXPECT_EQ(network.verified(judgement, warsaw, false), 50 + 90);
}

// A fifth of the honest, in every town.
bool is_struck(std::uint32_t relay) { return relay < kRelays && relay / kCities.size() % 5 == 0; }

void partition(std::uint32_t from, std::uint32_t to, RoundTrip& time) {
  if (is_struck(from) != is_struck(to)) time.units = RoundTrip::kNoAnswer;
}

template <int kDelayMs>
void congest(std::uint32_t from, std::uint32_t to, RoundTrip& time) {
  if (is_struck(from) || is_struck(to)) time = RoundTrip::of(time.time() + Milliseconds{kDelayMs});
}

Judgement run_with_imitation_during(Network& network, auto fault) {
  return network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    network.imitate(from, to, time);
    fault(from, to, time);
  });
}

TEST(Outage, SparesNoOutvotedLiars) {
  for (const auto fault : {partition, congest<20>, congest<40>}) {
    Network network(kRelays);
    for (const Claim& city : kCities) network.add_many(8, city, {-339, 184}, kFounder);
    const Judgement judgement = run_with_imitation_during(network, fault);
    for (const Claim& city : kCities) EXPECT_EQ(network.verified(judgement, city, true), 0);
  }
}

TEST(Outage, LetsNoFloodIn) {
  Network network(kRelays);
  network.add_many(170, kReykjavik, kFrankfurt.position, kFounder);
  const Judgement judgement = run_with_imitation_during(network, partition);
  EXPECT_EQ(network.verified(judgement, kReykjavik, true), 0);
  EXPECT_EQ(network.verified(judgement, kMadrid, false), 40);
}

TEST(Outage, ByCongestionAtAnAnchorLetsNoFloodIn) {
  Network network(kRelays);
  const std::uint32_t first = network.add_many(600, kFrankfurt, kFrankfurt.position, kFounder);
  network.add_many(270, kReykjavik, kFrankfurt.position, kFounder);
  const auto is_congested = [first](std::uint32_t relay) { return relay >= first && relay < first + 300; };
  const Judgement judgement =
      run_with_imitation_during(network, [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
        if (is_congested(from) || is_congested(to)) time = RoundTrip::of(time.time() + Milliseconds{40});
      });
  EXPECT_EQ(network.verified(judgement, kReykjavik, true), 0);
}

TEST(Outage, IsNotInferredFromFarRoutesAlone) {
  Network network(kRelays);
  const Claim auckland{{'N', 'Z'}, {-369, 1748}};
  const std::uint32_t first = network.add_many(4, auckland, auckland.position, kFounder);
  network.add_many(150, auckland, kFrankfurt.position, kFounder);
  const auto is_remote = [first](std::uint32_t relay) { return relay >= first && relay < first + 4; };
  const Judgement judgement =
      run_with_imitation_during(network, [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
        if (is_remote(from) || is_remote(to)) time = RoundTrip::of(time.time() + Milliseconds{40});
      });
  EXPECT_EQ(network.verified(judgement, auckland, true), 0);
}

TEST(Outage, OfTwoFifthsLetsNoFloodIn) {
  Network network(kRelays);
  network.add_many(170, kReykjavik, kFrankfurt.position, kFounder);
  const auto is_cut_off = [](std::uint32_t relay) { return relay < kRelays && relay / kCities.size() % 5 < 2; };
  const Judgement judgement =
      run_with_imitation_during(network, [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
        if (is_cut_off(from) != is_cut_off(to)) time.units = RoundTrip::kNoAnswer;
      });
  EXPECT_EQ(network.verified(judgement, kReykjavik, true), 0);
  EXPECT_EQ(network.verified(judgement, kMadrid, false), 30);
}

Judgement run_without(Network& network, auto is_down) {
  return run_with_imitation_during(network, [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (is_down(to)) time.units = RoundTrip::kNoAnswer;
    if (is_down(from)) time = {};
  });
}

TEST(Outage, OfAWholeTownDoesNotHandItToThoseWhomItKeptOut) {
  Network network(kRelays);
  network.add(kReykjavik, kFrankfurt.position, kFounder);
  ASSERT_EQ(network.verified(network.run_with_imitation(), kReykjavik, false), 50);
  const auto is_down = [&](std::uint32_t relay) { return network.sites[relay] == kReykjavik.position; };
  EXPECT_EQ(network.verified(run_without(network, is_down), kReykjavik, true), 0);
}

TEST(Outage, OfAWholeTownIsExplainedByName) {
  Network network(kRelays);
  const std::uint32_t liar = network.add(kReykjavik, kFrankfurt.position, kFounder);
  ASSERT_EQ(network.verified(network.run_with_imitation(), kReykjavik, false), 50);
  const Schedule schedule = network.schedule();
  Measurements measurements = network.measure(schedule);
  const auto is_down = [&](std::uint32_t relay) { return network.sites[relay] == kReykjavik.position; };
  for (std::uint32_t relay = 0; relay < network.sites.size(); ++relay) {
    for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
      const std::uint32_t partner = schedule.partners[entry].value;
      network.imitate(relay, partner, measurements[entry]);
      if (is_down(relay) || is_down(partner)) measurements[entry] = {RoundTrip::kNoAnswer};
    }
  }
  const Explanation seen = explain(network.parameters, network.subjects, schedule, measurements, network.epoch)({liar});
  ASSERT_TRUE(seen.group);
  EXPECT_TRUE(seen.group->refused && seen.group->disputed && seen.group->dissenters.empty());
  EXPECT_EQ(seen.group->absent.size(), 50);
  EXPECT_TRUE(std::ranges::all_of(seen.group->absent, is_down, &RelayIndex::value));
}

TEST(Outage, OfAFloodsFewDissentersNeverLiftsItsRefusal) {
  Network network(kRelays);
  const Claim auckland{{'N', 'Z'}, {-369, 1748}};
  const std::uint32_t first = network.add_many(2, auckland, auckland.position, kFounder);
  network.add_many(100, auckland, kFrankfurt.position, kFounder);
  ASSERT_EQ(network.verified(network.run_with_imitation(), auckland, true), 0);
  const auto is_down = [first](std::uint32_t relay) { return relay >= first && relay < first + 2; };
  for (int epoch = 0; epoch < rule2::kMemoryEpochs + 2; ++epoch) {
    EXPECT_EQ(network.verified(run_without(network, is_down), auckland, true), 0) << epoch;
  }
  EXPECT_EQ(network.verified(network.run_with_imitation(), auckland, true), 0);
}

TEST(Outage, DoesNotHandATownToLiarsWhoFiledNothingUntilThen) {
  Network network = Network::with(kReykjavik, 20);
  network.add_many(4, kReykjavik, kFrankfurt.position, kFounder);
  ASSERT_EQ(network.liars_verified(network.run_with_imitation()), 0);
  run_with_imitation_during(network, [&](std::uint32_t from, std::uint32_t, RoundTrip& time) {
    if (network.lies(from)) time = {};
  });
  const auto is_down = [&](std::uint32_t relay) { return network.sites[relay] == kReykjavik.position; };
  for (int epoch = 0; epoch < 2; ++epoch) EXPECT_EQ(network.liars_verified(run_without(network, is_down)), 0);
}

TEST(Outage, OfDissentersIsForgottenWithinADay) {
  Network network = Network::with(kJohannesburg, 24, 10);
  const auto is_gone = [&](std::uint32_t relay) { return relay + 4 >= network.sites.size(); };
  const Judgement disputed = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (network.sites[from] == network.sites[to] && is_gone(from) != is_gone(to)) time.units = RoundTrip::kNoAnswer;
  });
  ASSERT_EQ(network.verified(disputed, kJohannesburg, false), 0);
  for (int epoch = 1; epoch < 3 * rule2::kDissentEpochs; ++epoch) run_without(network, is_gone);
  EXPECT_EQ(network.verified(run_without(network, is_gone), kJohannesburg, false), 20);
}

TEST(Outage, ByMildCongestionNeverLiftsAFloodsRefusal) {
  Network network(kRelays);
  network.add_many(170, kReykjavik, kFrankfurt.position, kFounder);
  ASSERT_EQ(network.verified(network.run_with_imitation(), kReykjavik, true), 0);
  for (int epoch = 0; epoch < 2 * rule2::kDeepestRecord; ++epoch) {
    EXPECT_EQ(network.verified(run_with_imitation_during(network, congest<20>), kReykjavik, true), 0) << epoch;
  }
}

TEST(Outage, ThatSplitsTheNetworkEvenlyLiftsNoRefusal) {
  Network network(kRelays);
  network.add_many(170, kReykjavik, kFrankfurt.position, kFounder);
  ASSERT_EQ(network.verified(network.run_with_imitation(), kReykjavik, true), 0);
  const auto half = [](std::uint32_t relay) { return relay / kCities.size() % 2; };
  const Judgement judgement =
      run_with_imitation_during(network, [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
        if (std::max(from, to) < kRelays && half(from) != half(to)) time.units = RoundTrip::kNoAnswer;
      });
  ASSERT_TRUE(judgement.complete);
  EXPECT_EQ(network.verified(judgement, kReykjavik, true), 0);
}

TEST(Outage, OfLongStandingDoesNotKeepTheLivingRefused) {
  Network network(kRelays);
  network.add_many(60, kReykjavik, kReykjavik.position, kFounder);
  network.run();
  const auto is_dead = [](std::uint32_t relay) { return relay >= kRelays; };
  for (int epoch = 0; epoch < 3 * rule2::kDissentEpochs; ++epoch) run_without(network, is_dead);
  for (Subject& subject : std::span(network.subjects).first(kRelays)) {
    if (subject.claim == kReykjavik) subject.standing = {.witness = true, .refusals = 1};
  }
  for (int epoch = 0; epoch < 2; ++epoch)
    EXPECT_EQ(network.verified(run_without(network, is_dead), kReykjavik, false), 50) << epoch;
}

// The living have the standing of liars who slept until the outage, and were refused in its first hour.
TEST(Outage, OfAnHourDoesNotKeepTheLivingRefused) {
  Network network(kRelays);
  network.add_many(60, kReykjavik, kReykjavik.position, kFounder);
  network.run();
  const auto is_dead = [](std::uint32_t relay) { return relay >= kRelays; };
  run_without(network, is_dead);
  for (Subject& subject : std::span(network.subjects).first(kRelays)) {
    if (subject.claim == kReykjavik) subject.standing = {.witness = true, .refusals = 1};
  }
  KNOWN_BUG("survivors-wait-for-the-absent", network.verified(run_without(network, is_dead), kReykjavik, false) == 50);
}

// The two are strays while both are up, so neither disputes a side.
TEST(Outage, OfATownsOnlyHonestWitnessDoesNotHandItToAStray) {
  Network network = Network::with(kJohannesburg, 1, 10);
  const std::uint32_t liar = network.add(kJohannesburg, kFrankfurt.position, kFounder);
  ASSERT_EQ(network.liars_verified(network.run_with_imitation()), 0);
  EXPECT_EQ(network.liars_verified(run_without(network, [&](std::uint32_t relay) { return relay + 1 == liar; })), 0);
  network.subjects[liar - 1].standing = network.subjects[liar - 1].standing.at_new_address();
  EXPECT_EQ(network.liars_verified(network.run_with_imitation()), 0);
}

TEST(Outage, OfATownsOnlyWitnessDoesNotHandItToOneWhoSlept) {
  Network network = Network::with(kJohannesburg, 1, 10);
  const std::uint32_t liar = network.add(kJohannesburg, kFrankfurt.position, kFounder);
  run_without(network, [&](std::uint32_t relay) { return relay == liar; });
  EXPECT_EQ(network.liars_verified(run_without(network, [&](std::uint32_t relay) { return relay + 1 == liar; })), 0);
}

TEST(Outage, DoesNotHandATownToLiarsWhoSleptUntilThen) {
  Network network = Network::with(kReykjavik, 20, 10);
  network.add_many(4, kReykjavik, kFrankfurt.position, kFounder);
  run_without(network, [&](std::uint32_t relay) { return network.lies(relay); });
  const auto is_down = [&](std::uint32_t relay) { return network.sites[relay] == kReykjavik.position; };
  for (int epoch = 0; epoch < 2 * rule2::kDissentEpochs; ++epoch)
    EXPECT_EQ(network.liars_verified(run_without(network, is_down)), 0) << epoch;
}

// A crowd this large fills the honest relays' partners, from next door and from the other side of the world.
TEST(Outage, CannotBeFeignedForATownsHonestByTheirPartners) {
  for (const Claim& other : {Claim{{'I', 'S'}, {657, -181}}, Claim{{'N', 'Z'}, {-369, 1748}}}) {
    Network network(0);
    for (const Claim& city : kCities) network.add_many(city == kReykjavik ? 20 : 300, city, city.position, kFounder);
    network.add_many(500, {{'F', 'O'}, {620, -68}}, kFrankfurt.position, kFounder);
    network.add_many(500, other, kFrankfurt.position, kFounder);
    const Schedule pairs = network.schedule();
    Measurements times = network.measure(pairs);
    for (std::uint32_t from = 0; from < network.sites.size(); ++from) {
      for (std::uint32_t entry = pairs.first[from]; entry < pairs.first[from + 1]; ++entry) {
        const auto [lower, higher] = std::minmax({from, pairs.partners[entry].value});
        if (network.sites[lower] == kReykjavik.position && network.lies(higher)) times[entry] = {RoundTrip::kNoAnswer};
      }
    }
    const std::vector<bool> cut_off =
        rule2::find_cut_off(network.subjects, rule2::Towns(network.subjects), pairs, times, incoming(pairs, times));
    EXPECT_LE(std::ranges::count(cut_off, true), 5) << other.country.text();
  }
}

// Every town falls into two halves that never answer each other.
TEST(Ceiling, BoundsRefusalWhateverIsReported) {
  Network network(kRelays);
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto half = [](std::uint32_t relay) { return relay / kCities.size() % 2; };
    if (network.sites[from] == network.sites[to] && half(from) != half(to)) time.units = RoundTrip::kNoAnswer;
  });
  const auto verified = std::ranges::count(judgement.findings, Status::kVerified, &Finding::status);
  EXPECT_GE(verified, kRelays * (rule2::kWhole - 2 * rule2::kCeiling) / rule2::kWhole);
  EXPECT_LT(verified, kRelays * 9 / 10);
}

// The same between towns. One half is then cut off, which is no refusal: it is offline, and its record is untouched.
TEST(Ceiling, BoundsRefusalWhenTheWholeNetworkSplitsEvenly) {
  Network network(kRelays);
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (from / kCities.size() % 2 != to / kCities.size() % 2) time.units = RoundTrip::kNoAnswer;
  });
  ASSERT_TRUE(judgement.complete);
  const auto is_refused = [](const Standing& standing) { return standing.refusals > 0; };
  EXPECT_LE(std::ranges::count_if(judgement.standings, is_refused), kRelays * rule2::kCeiling / rule2::kWhole);
  const auto verified = std::ranges::count(judgement.findings, Status::kVerified, &Finding::status);
  KNOWN_BUG("even-split-takes-half-offline", verified >= 520);
}

// Four witnesses dispute each of six remote towns, of which five fit under the ceiling.
std::int64_t refused_beside(std::uint32_t strays, bool dissenting) {
  constexpr std::array<Claim, 6> kRemote = {kJohannesburg,
                                            kCities[16],
                                            kCities[18],
                                            kCities[19],
                                            Claim{{'N', 'Z'}, {-369, 1748}},
                                            Claim{{'B', 'R'}, {-235, -466}}};
  Network network = Network::with(kFrankfurt, 700, 0);
  for (const Claim& town : kRemote) network.add_many(50, town, town.position, kFounder);
  const Judgement judgement = network.run_at_medians([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const bool is_dispute = from >= 700 && network.sites[from] == network.sites[to] && (from % 50 < 4) != (to % 50 < 4);
    if (is_dispute) time = RoundTrip::of(Milliseconds{200});
    if (std::min(from, to) >= strays) return;
    if (!dissenting) time = RoundTrip::of(time.time() + Milliseconds{20});
    if (dissenting && std::max(from, to) < 700) time = RoundTrip::of(Milliseconds{25});
  });
  return 300 - std::ranges::count(std::span(judgement.findings).subspan(700), Status::kVerified, &Finding::status);
}

TEST(Ceiling, IsUsedUpByStrays) {
  EXPECT_GT(refused_beside(0, true), 200);
  EXPECT_LT(refused_beside(120, true), 150);
  EXPECT_LT(refused_beside(120, false), 150);
}

}  // namespace
}  // namespace driftway::test
