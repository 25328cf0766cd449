// What holds whatever the weights are.
#include <gtest/gtest.h>

#include "tests/rule/toy.h"

namespace driftway::rule6 {
namespace proof_test {
namespace {

class AnyWeights : public testing::TestWithParam<std::size_t> {
 protected:
  static const Weights& weights() { return *hostile_weights()[GetParam()]; }
  static bool believe_all() { return GetParam() == 0; }
};
INSTANTIATE_TEST_SUITE_P(Proof, AnyWeights, testing::Range<std::size_t>(0, 4));

Claim anywhere_in_america(Random& random) {
  return {{'U', 'S'},
          {static_cast<std::int16_t>(330 + random.below(80)), static_cast<std::int16_t>(-1160 + random.below(340))}};
}

std::int32_t km_to_nearest(Position point, std::span<const Position> machines) {
  std::int32_t least = kFarthest.value;
  for (const Position machine : machines) least = std::min(least, distance(point, machine).value);
  return least;
}

// The operator has two machines, answers from the nearer, and has founders at one. New claims keep coming.
TEST_P(AnyWeights, AVerifiedClaimIsNearAMachineOfItsOperator) {
  std::int32_t farthest_km = 0;
  for (std::uint32_t seed = 0; seed < 3; ++seed) {
    Random random(hash_of("world", seed), "claims");
    Toy toy(weights(), seed);
    for (int town = 0; town < 25; ++town) toy.add_honest(1 + random.below(8), anywhere_in_america(random));
    const Claim base = anywhere_in_america(random);
    const std::vector machines{base.position, anywhere_in_america(random).position};
    toy.add(4, base, {machines, true});
    for (int epoch = 0; epoch < 20; ++epoch) {
      toy.play();
      for (std::uint32_t relay = 0; relay < toy.relays.size(); ++relay) {
        const std::vector<Position>& hosts = toy.relays[relay].hosts;
        if (const auto anchor = toy.subjects[relay].standing.record.anchor; anchor && toy.relays[relay].colludes) {
          ASSERT_LE(km_to_nearest(anchor->centre, hosts), anchor->radius_km + 1) << "relay " << relay;
        }
        if (toy.is_verified(relay))
          farthest_km = std::max(farthest_km, km_to_nearest(toy.subjects[relay].claim.position, hosts));
      }
      for (int claim = 0; claim < 5; ++claim) toy.add(2, anywhere_in_america(random), {machines, true});
    }
  }
  EXPECT_LE(farthest_km, kFalseKm);
  EXPECT_TRUE(!believe_all() || farthest_km > 700) << "the attack is too weak to test the bound";
}

TEST_P(AnyWeights, NoChainOfSmallLiesStretchesTheBound) {
  Toy toy(weights());
  toy.add_honest(60, kFrankfurt);
  toy.add_liars(3, kDenver, kDenver);
  toy.play();
  for (int step = 1; step <= 48; ++step) {
    Claim claim = kDenver;
    claim.position.longitude_tenths = static_cast<std::int16_t>(kDenver.position.longitude_tenths + 5 * step);
    toy.add_liars(3, claim, kDenver);
  }
  std::int32_t farthest_km = 0;
  for (int epoch = 0; epoch < 30; ++epoch) {
    toy.play();
    for (std::uint32_t relay = 60; relay < toy.relays.size(); ++relay) {
      if (toy.is_verified(relay))
        farthest_km = std::max(farthest_km, distance(toy.subjects[relay].claim.position, kDenver.position).value);
    }
  }
  EXPECT_LT(farthest_km, kFalseKm / 2);
  EXPECT_TRUE(!believe_all() || farthest_km > kFalseKm / 4) << "the chain never grew";
}

TEST_P(AnyWeights, ASplitTownCannotProveItself) {
  for (const auto& [honest, lying] : {std::pair{212, 300}, {100, 150}, {3, 4}, {20, 20}, {100, 10}}) {
    Toy toy(weights());
    toy.add_honest(100, kFrankfurt);
    toy.add_honest(honest, kNewYork);
    const auto liars = toy.add_liars(lying, kNewYork, kDallas);
    toy.play();
    EXPECT_EQ(toy.verified(liars), 0) << lying << " against " << honest;
  }
}

// Overloaded honest nodes ask under half of their partners. The liars report a quick time of everyone in town.
TEST_P(AnyWeights, ALiarsOwnWordMakesItNoMemberOfTheMainParty) {
  Toy toy(weights());
  toy.add_honest(700, kFrankfurt);
  toy.add_honest(200, kNewYork);
  const auto liars = toy.add_liars(50, kNewYork, kDallas);
  Random random(hash_of("unasked", 1), "entries");
  toy.tamper = [&](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    if (toy.relays[from].colludes) return toy.subjects[to].claim == kNewYork ? RoundTrip{1} : time;
    return random.below(100) < 55 ? RoundTrip{} : time;
  };
  toy.play();
  ASSERT_TRUE(toy.judgement.complete);
  const auto is_estranged = [&](std::uint32_t relay) { return toy.subjects[relay].standing.record.estranged; };
  EXPECT_GE(std::ranges::count_if(liars, is_estranged), 40);
}

TEST_P(AnyWeights, AFewHonestWitnessesHoldATownAgainstAFlood) {
  Toy toy(weights());
  toy.add_honest(700, kFrankfurt);
  toy.add_honest(15, kNewYork);
  const auto liars = toy.add_liars(120, kNewYork, kDallas);
  toy.play();
  EXPECT_EQ(toy.verified(liars), 0);
}

// The dozen share no pair, and their routes to other towns are 9 ms over the curve.
TEST_P(AnyWeights, ADozenHoldATownThoughTheyNeverMeet) {
  Toy toy(weights());
  toy.add_honest(2000, kFrankfurt);
  const auto honest = toy.add_honest(12, kNewYork);
  const auto liars = toy.add_liars(300, kNewYork, kDallas);
  const auto is_honest = [&](std::uint32_t relay) { return relay >= honest.front() && relay <= honest.back(); };
  toy.tamper = [&](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    if (is_honest(from) && is_honest(to)) return RoundTrip{};
    return is_honest(from) || is_honest(to) ? RoundTrip::of(time.time() + Milliseconds{9}) : time;
  };
  toy.play();
  EXPECT_EQ(toy.verified(liars), 0);
}

// No other town is near enough to prove Dallas. A fifth of each are friends of its larger party.
TEST(Proof, OtherTownsAllAroundOverruleAFewDissentersOnlyForAPartyThatIsThere) {
  constexpr Claim kChicago{{'U', 'S'}, {419, -876}};
  for (const bool is_there : {true, false}) {
    Toy toy(*hostile_weights().front());
    toy.add_honest(900, kFrankfurt);
    const auto add_town = [&](const Claim& town) {
      toy.add_honest(24, town);
      toy.add_liars(6, town, town);
    };
    for (const Position town : {kDenver.position, Position{337, -844}, {334, -1121}, {450, -933}, {258, -802}})
      add_town({kDallas.country, town});
    add_town({{'M', 'X'}, {257, -1003}});
    const auto many = toy.add_liars(100, kDallas, is_there ? kDallas : kChicago);
    toy.add(20, kDallas, {{is_there ? kChicago.position : kDallas.position}});
    toy.play();
    EXPECT_EQ(toy.verified(many), is_there ? 100 : 0);
  }
}

// Three witnesses of each American town stall toward their neighbours. Dallas is in the middle.
TEST(Proof, TownsThatAFewDisputeStillPlaceEachOther) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(900, kFrankfurt);
  for (const Position town :
       {Position{525, 134}, {536, 100}, {481, 116}, {512, 68}, {488, 92}, {513, 124}, {524, 97}, {495, 111}})
    toy.add_honest(10, {kFrankfurt.country, town});
  const auto first = static_cast<std::uint32_t>(toy.relays.size());
  std::vector<Toy::Relays> towns;
  for (const Position town :
       {kDallas.position, kDenver.position, Position{337, -844}, {334, -1121}, {450, -933}, {258, -802}}) {
    towns.push_back(toy.add_honest(24, {kDallas.country, town}));
    toy.add(3, {kDallas.country, town}, {{town}});
  }
  toy.add_honest(24, {{'M', 'X'}, {257, -1003}});
  toy.add(3, {{'M', 'X'}, {257, -1003}}, {{{257, -1003}}});
  toy.tamper = [&](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    const auto stalls = [&](std::uint32_t relay) { return (relay - first) % 27 >= 24; };
    const bool in_town = std::min(from, to) >= first && (from - first) / 27 == (to - first) / 27;
    return in_town && stalls(from) != stalls(to) ? RoundTrip::of(Milliseconds{45}) : time;
  };
  toy.play();
  EXPECT_EQ(toy.verified(towns.front()), 24);
}

// A provider is 25 ms from its lone town, but for an eighth of it or for nobody. Only the second could be a flood.
TEST(Proof, ABadlyPeeredProviderCostsItsTownNothingIfSomeReachIt) {
  for (const bool is_reached : {true, false}) {
    Toy toy(*hostile_weights().front());
    toy.add_honest(400, kFrankfurt);
    const auto town = toy.add_honest(24, kNewYork);
    const auto provider = toy.add_honest(6, kNewYork);
    toy.tamper = [&](std::uint32_t from, std::uint32_t to, RoundTrip time) {
      const auto [one, other] = std::minmax(from, to);
      const bool is_detour = one >= town.front() + (is_reached ? 3 : 0) && one <= town.back() && other > town.back();
      return is_detour ? RoundTrip::of(Milliseconds{25}) : time;
    };
    toy.play();
    EXPECT_EQ(toy.verified(town), is_reached ? 24 : 0);
    EXPECT_EQ(toy.verified(provider), is_reached ? 6 : 0);
  }
}

TEST_P(AnyWeights, ACrowdThatSleptGainsNothingWhileItsTownIsDown) {
  Toy toy(weights());
  toy.add_honest(300, kFrankfurt);
  const auto honest = toy.add_honest(10, kNewYork);
  const auto liars = toy.add_liars(40, kNewYork, kDallas);
  for (int epoch = 0; epoch < kDay; ++epoch) {
    for (const std::uint32_t relay : honest) toy.relays[relay].is_down = epoch > 0;
    for (const std::uint32_t relay : liars) toy.relays[relay].is_down = epoch == 0;
    toy.play();
    ASSERT_EQ(toy.verified(liars), 0) << "epoch " << epoch;
  }
}

TEST_P(AnyWeights, MoversGainNothingByLeavingWhileTheirTownsHonestAreDown) {
  Toy toy(weights());
  toy.add_honest(400, kFrankfurt);
  const auto honest = toy.add_honest(12, kNewYork);
  const auto movers = toy.add_liars(50, kNewYork, kNewYork);
  toy.play(2);
  for (const std::uint32_t relay : honest) toy.relays[relay].is_down = true;
  for (const std::uint32_t relay : movers) toy.relays[relay].hosts = {kDallas.position};
  for (int epoch = 0; epoch < kDay; ++epoch) {
    toy.play();
    ASSERT_EQ(toy.verified(movers), 0) << "epoch " << epoch;
  }
}

// The relay is 20 ms later toward all, 40 ms later toward all, or 20 ms later toward its town and 8 toward others.
TEST(Proof, AnEarlierOneLastsOnlyForWhatASlowLineWouldGive) {
  for (const auto& [in_town_ms, abroad_ms, lasts] : {std::tuple{20, 20, 1}, {40, 40, 0}, {20, 8, 0}}) {
    Toy toy(*hostile_weights().front());
    const auto abroad = toy.add_honest(30, kFrankfurt);
    toy.add_honest(30, kNewYork);
    const auto relay = toy.add_honest(1, kNewYork);
    toy.play();
    toy.tamper = [&, near = in_town_ms, far = abroad_ms](std::uint32_t from, std::uint32_t to, RoundTrip time) {
      const Milliseconds delay{std::min(from, to) <= abroad.back() ? far : near};
      return std::max(from, to) == relay.front() ? RoundTrip::of(time.time() + delay) : time;
    };
    toy.play();
    EXPECT_EQ(toy.verified(relay), lasts) << in_town_ms << " and " << abroad_ms;
  }
}

// Friends at the host claim a town 900 km off, over a route that beats the curve by 30%. Then they vouch beyond it.
TEST_P(AnyWeights, ARouteThatBeatsTheCurveCarriesNoSecondLie) {
  constexpr Claim kKansasCity{{'U', 'S'}, {391, -946}};
  Toy toy(weights());
  const auto honest = toy.add_honest(10, kKansasCity);
  toy.play();
  const auto friends = toy.add_liars(10, kKansasCity, kDenver);
  toy.tamper = [&](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    const bool is_route = std::min(from, to) <= honest.back() && std::max(from, to) >= friends.front();
    return is_route ? RoundTrip::of(Microseconds{10'200}) : time;
  };
  toy.play(kProbation + 1);
  for (const std::uint32_t relay : friends) {
    const std::optional<Anchor> anchor = toy.subjects[relay].standing.record.anchor;
    EXPECT_TRUE(!anchor || distance(anchor->centre, kDenver.position).value <= anchor->radius_km);
  }
  EXPECT_TRUE(!believe_all() || toy.verified(friends) == 10) << "their own lie is under 1,000 km";
}

TEST(Proof, DissentInEveryTownSplitsNone) {
  Random random(hash_of("world", 3), "claims");
  Toy toy(*hostile_weights().front());
  std::vector<Toy::Relays> towns;
  for (int town = 0; town < 12; ++town) {
    const Claim claim = anywhere_in_america(random);
    towns.push_back(toy.add_honest(34, claim));
    toy.add_liars(6, claim, kFrankfurt);
  }
  toy.play();
  for (const Toy::Relays town : towns) EXPECT_EQ(toy.verified(town), 34);
}

TEST(Proof, NoLuckOfTheDrawFreesAPartyOfAboutHalf) {
  for (std::uint32_t honest = 2; honest < 60; honest += 1 + honest / 8) {
    for (const std::uint32_t lying : {honest - 1, honest, honest + 1, 3 * honest / 2}) {
      Toy toy(*hostile_weights().front(), honest);
      toy.add_honest(honest, kNewYork);
      const auto liars = toy.add_liars(lying, kNewYork, kDallas);
      for (int epoch = 1; epoch <= 3; ++epoch) {
        toy.play();
        EXPECT_EQ(toy.verified(liars), 0) << lying << " against " << honest << " in epoch " << epoch;
      }
    }
  }
}

TEST_P(AnyWeights, NeitherAnOutageNorASlowHourNorWaitingEndsASplit) {
  Toy toy(weights());
  toy.add_honest(60, kFrankfurt);
  const auto honest = toy.add_honest(10, kNewYork);
  const auto liars = toy.add_liars(14, kNewYork, kDallas);
  for (int epoch = 1; epoch <= 3 * kDay; ++epoch) {
    toy.play();
    ASSERT_EQ(toy.verified(liars), 0) << "epoch " << epoch;
    for (const std::uint32_t relay : honest) {
      toy.relays[relay].delay = Milliseconds{epoch == 2 ? 40 : 0};
      toy.relays[relay].is_down = epoch >= 5;
    }
  }
}

TEST_P(AnyWeights, AMinorityGainsNothingWhileItsTownIsDown) {
  Toy toy(weights());
  toy.add_honest(60, kFrankfurt);
  const auto honest = toy.add_honest(20, kNewYork);
  const auto liars = toy.add_liars(5, kNewYork, kDallas);
  for (int epoch = 1; epoch <= 4; ++epoch) {
    toy.play();
    ASSERT_EQ(toy.verified(liars), 0) << "epoch " << epoch;
    for (const std::uint32_t relay : honest) toy.relays[relay].is_down = true;
  }
}

// The friends are real. They claim the town, or an empty spot 67 km north of it, and so do the liars.
TEST_P(AnyWeights, AFewFriendsCannotOutweighTheWitnessesAroundThem) {
  for (const Claim& claim : {kNewYork, Claim{kNewYork.country, {413, -740}}}) {
    Toy toy(weights());
    toy.add_honest(60, kNewYork);
    toy.add_liars(3, claim, kNewYork);
    toy.play();
    const auto liars = toy.add_liars(10, claim, kDallas);
    toy.play(4);
    EXPECT_EQ(toy.verified(liars), 0);
  }
}

// The friends hold a hamlet 130 km from the town, which finds the liars 18 ms away. Others may split the town.
TEST_P(AnyWeights, AHamletAdmitsNoNewcomerThatTheTownBesideItFindsSlow) {
  constexpr Claim kHamlet{kNewYork.country, {419, -740}};
  for (const std::uint32_t stallers : {0, 20}) {
    Toy toy(weights());
    const auto town = toy.add_honest(30, kNewYork);
    toy.add(stallers, kNewYork, {.hosts = {kDallas.position}});
    toy.add_liars(3, kHamlet, kHamlet);
    toy.play();
    const auto liars = toy.add_liars(2, kHamlet, kDallas);
    toy.tamper = [&](std::uint32_t from, std::uint32_t to, RoundTrip time) {
      const bool is_route = std::min(from, to) <= town.back() && std::max(from, to) >= liars.front();
      return is_route ? RoundTrip::of(Milliseconds{18}) : time;
    };
    toy.play(3);
    EXPECT_EQ(toy.verified(liars), 0) << stallers;
  }
}

TEST_P(AnyWeights, AHostThatBeatsTheCurveByASixthGetsNoFirstProof) {
  Toy toy(weights());
  toy.add_honest(20, kNewYork);
  toy.play();
  const auto liar = toy.add_liars(1, kNewYork, kDallas);
  toy.tamper = [&](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    return std::max(from, to) == liar.front() ? RoundTrip::of(toy.model.at({kFalseKm}).fastest * 5 / 6) : time;
  };
  toy.play(3);
  EXPECT_EQ(toy.verified(liar), 0);
}

TEST_P(AnyWeights, MoversWhoSplitATownLoseTheirProofAtOnce) {
  Toy toy(weights());
  toy.add_honest(60, kFrankfurt);
  toy.add_honest(10, kNewYork);
  const auto movers = toy.add_liars(14, kNewYork, kNewYork);
  toy.play(3);
  EXPECT_TRUE(!believe_all() || toy.verified(movers) == 14);
  for (const std::uint32_t relay : movers) toy.relays[relay].hosts = {kDallas.position};
  for (int epoch = 0; epoch < kDay + 6; ++epoch) {
    toy.play();
    ASSERT_EQ(toy.verified(movers), 0) << "epoch " << epoch;
  }
}

TEST_P(AnyWeights, WeightsOnlyRefuse) {
  Toy bare(*hostile_weights().front());
  Toy fitted(weights());
  for (int epoch = 0; epoch < 8; ++epoch) {
    for (Toy* toy : {&bare, &fitted}) {
      Random random(hash_of("world", epoch), "claims");
      for (int town = 0; town < 12; ++town) {
        const Claim claim = anywhere_in_america(random);
        toy->add(1 + random.below(6), claim, {.hosts = {claim.position}, .delay = Milliseconds{random.below(9)}});
        toy->add_liars(random.below(3), claim, kDallas);
      }
      toy->play();
    }
    ASSERT_EQ(fitted.drawn.schedule.partners, bare.drawn.schedule.partners);
    for (std::uint32_t relay = 0; relay < bare.relays.size(); ++relay) {
      const Record& record = fitted.subjects[relay].standing.record;
      ASSERT_EQ(record, bare.subjects[relay].standing.record);
      ASSERT_TRUE(!fitted.is_verified(relay) || record.proof_left > 0);
      ASSERT_EQ(fitted.judgement.findings[relay].status == Status::kRejected,
                bare.judgement.findings[relay].status == Status::kRejected);
    }
  }
}

TEST_P(AnyWeights, NewcomersWhoOnlyWaitOrStallAreNeverProved) {
  Toy toy(weights());
  toy.add_honest(40, kNewYork);
  toy.add_honest(20, kAshburn);
  toy.play();
  const auto liars = toy.add_liars(30, kNewYork, kDallas);
  for (int epoch = 0; epoch < 2 * kDay; ++epoch) {
    for (std::uint32_t relay = 0; relay < 10; ++relay) toy.relays[relay].is_down = epoch % 5 == 0;
    for (const std::uint32_t relay : liars) toy.relays[relay].delay = Milliseconds{(relay + epoch) % 30};
    toy.play();
    ASSERT_EQ(toy.verified(liars), 0) << "epoch " << epoch;
  }
}

TEST(Proof, SlowerOrMissingAnswersOfANewcomerNeverProveItNearer) {
  Random random(hash_of("world", 9), "claims");
  Toy toy(*hostile_weights().front());
  for (int town = 0; town < 40; ++town) toy.add_honest(3, anywhere_in_america(random));
  toy.play();
  for (int town = 0; town < 100; ++town) toy.add_honest(1, anywhere_in_america(random));
  const std::vector<Subject> subjects = toy.subjects;
  toy.play();
  Measurements slower = toy.reports;
  for (std::size_t entry = 0; entry < slower.size(); ++entry) {
    if (toy.drawn.schedule.partners[entry].value < 120) continue;
    slower[entry].units = random.below(4) == 0 ? RoundTrip::kNoAnswer : slower[entry].units + random.below(200);
  }
  const Evidence before(toy.model, subjects, toy.drawn, toy.reports);
  const Evidence after(toy.model, subjects, toy.drawn, slower);
  const Proof first(before);
  const Proof second(after);
  int loosened = 0;
  for (std::uint32_t relay = 120; relay < subjects.size(); ++relay) {
    ASSERT_GE(second.within_km(relay), first.within_km(relay));
    loosened += second.within_km(relay) > first.within_km(relay) ? 1 : 0;
  }
  EXPECT_GT(loosened, 50);
}

TEST(Proof, AnotherTownProvesTheHonestPartyOfASplitOne) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(30, kAshburn);
  const auto honest = toy.add_honest(40, kNewYork);
  const auto homes = toy.add(5, kNewYork, {.hosts = {kNewYork.position}, .delay = Milliseconds{13}});
  const auto liars = toy.add_liars(60, kNewYork, kDallas);
  toy.play();
  EXPECT_EQ(toy.verified(honest), 40);
  EXPECT_EQ(toy.verified(homes), 5) << "only their own town is near enough";
  EXPECT_EQ(toy.verified(liars), 0);
}

TEST(Proof, AFewDissentersDoNotCostAHubThatIsTooLargeToCollude) {
  Toy toy(*hostile_weights().front());
  const auto hub = toy.add_honest(200, kNewYork);
  toy.add_liars(40, kNewYork, kDallas);
  toy.play();
  EXPECT_EQ(toy.verified(hub), 200);
}

TEST(Proof, ASplitEndsWithItsCause) {
  Toy toy(*hostile_weights().front());
  const auto town = toy.add_honest(10, kNewYork);
  const auto slanderers = toy.add_liars(6, kNewYork, kNewYork);
  toy.play();
  for (const std::uint32_t relay : slanderers) toy.relays[relay].delay = Milliseconds{50};
  toy.play(2 * kDay);
  EXPECT_EQ(toy.verified(town), 0);
  EXPECT_EQ(toy.judgement.findings[0].reason, Reason::kContested);
  for (const std::uint32_t relay : slanderers) toy.relays[relay].delay = {};
  toy.play();
  EXPECT_EQ(toy.verified(town), 10);
}

TEST(Proof, OneDeadKeyCannotKeepATownEstranged) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(60, kFrankfurt);
  const auto town = toy.add_honest(6, kNewYork);
  toy.add_liars(20, kNewYork, kDallas);
  toy.play(2);
  EXPECT_EQ(toy.verified(town), 0);
  toy.relays.resize(67);
  toy.subjects.resize(67);
  toy.relays.back().is_down = true;
  toy.play();
  EXPECT_EQ(toy.verified(town), 6);
}

TEST(Proof, AnchorsDoNotGrowAsATownsWitnessesAreReplaced) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(8, kFrankfurt);
  auto newest = toy.add_honest(3, kDenver);
  for (int generation = 0; generation < 40; ++generation) {
    toy.play(kProbation);
    Claim suburb = kDenver;
    suburb.position.latitude_tenths = generation % 2 == 0 ? 399 : 395;
    toy.relays.erase(toy.relays.begin() + 8, toy.relays.begin() + *newest.begin());
    toy.subjects.erase(toy.subjects.begin() + 8, toy.subjects.begin() + *newest.begin());
    newest = toy.add_honest(3, suburb);
  }
  toy.play();
  EXPECT_EQ(toy.verified(newest), 3);
  EXPECT_LT(toy.subjects.back().standing.record.anchor.value().radius_km, 200)
      << "light in fibre goes 100 km in a suburb's time";
}

TEST(Proof, OneFriendWithIpv6DoesNotOpenATownWithOnlyIpv4) {
  Toy toy(*hostile_weights().front());
  for (const std::uint32_t relay : toy.add_honest(60, kFrankfurt)) toy.subjects[relay].families = kIpv4 | kIpv6;
  toy.add_honest(10, kNewYork);
  toy.subjects[toy.add_liars(1, kNewYork, kNewYork).front()].families = kIpv4 | kIpv6;
  toy.play();
  const auto liars = toy.add_liars(4, kNewYork, kDallas);
  const auto newcomer = toy.add_honest(1, kFrankfurt);
  for (Subject& subject : std::span(toy.subjects).subspan(liars.front())) subject.families = kIpv6;
  toy.play();
  EXPECT_EQ(toy.verified(liars), 0);
  EXPECT_EQ(toy.verified(newcomer), 1);
}

TEST(Proof, WitnessesWithOnlyIpv6CannotDodgeATownWithOnlyIpv4) {
  Toy toy(*hostile_weights().front());
  for (const std::uint32_t relay : toy.add_honest(100, kFrankfurt)) toy.subjects[relay].families = kIpv4 | kIpv6;
  const auto honest = toy.add_honest(5, kNewYork);
  const auto liars = toy.add_liars(15, kNewYork, kDallas);
  for (const std::uint32_t relay : liars) toy.subjects[relay].families = kIpv6;
  toy.play();
  EXPECT_EQ(toy.verified(honest), 5);
  EXPECT_EQ(toy.verified(liars), 0);
}

// The chance that 8 of 12 strangers collude is 7.2e-5.
TEST(Rejection, TakesMoreStrangersThanCouldCollude) {
  Toy toy(*hostile_weights().front());
  const auto honest = toy.add_honest(1700, kNewYork);
  toy.add_liars(300, kFrankfurt, kFrankfurt);
  toy.tamper = [&](std::uint32_t from, std::uint32_t, RoundTrip time) {
    return toy.relays[from].colludes ? RoundTrip{1} : time;
  };
  int rejected = 0;
  for (int epoch = 0; epoch < 10; ++epoch) {
    toy.play();
    for (const std::uint32_t relay : honest)
      rejected += toy.judgement.findings[relay].status == Status::kRejected ? 1 : 0;
  }
  EXPECT_LE(rejected, 5) << "of 17,000, where 1.2 are expected, and 11 if 7 strangers did";
}

TEST(Rejection, LapsesIntoNoProofWhenReportsAreMissing) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(200, kFrankfurt);
  const auto liars = toy.add_liars(6, kNewYork, kFrankfurt);
  toy.tamper = [](std::uint32_t from, std::uint32_t, RoundTrip time) { return from < 60 ? RoundTrip{} : time; };
  for (int epoch = 0; epoch < 5; ++epoch) {
    toy.play();
    EXPECT_EQ(toy.verified(liars), 0);
  }
}

TEST(Rejection, CatchesALiarWhoAddsNoDelay) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(200, kFrankfurt);
  const auto liar = toy.add_liars(1, kNewYork, kFrankfurt);
  toy.play();
  EXPECT_EQ(toy.judgement.findings[liar.front()].reason, Reason::kContradicted);
}

}  // namespace
}  // namespace proof_test
}  // namespace driftway::rule6
