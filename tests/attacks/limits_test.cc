// What no rule can tell. Each test gives one history of reports, and two worlds that could both have produced it. So
// every rule is wrong in one of them. The test also shows which way this rule errs, as docs/accuracy.md states it.
// Where it verifies, and a safer choice may well be affordable, that is a known bug.
#include <gtest/gtest.h>

#include "frozen/locate/locate_region.h"
#include "tests/attacks/scenario.h"

namespace driftway::attacks {
namespace limits_test {
namespace {

// One account of the reports. Relays that it does not name are honest, and are where they claim.
struct World {
  Relays liars;
  Claim host;               // Where the liars are.
  Some helpers = Relays();  // They collude, and are where they claim.
  int trouble_ms = 0;       // What bad lines and routes may add, beyond the model's slow curve.
  int lie_km = 1000;        // The liars are farther than this from their claims.
  bool lucky_host = false;  // The liars' routes may beat the fastest curve, but not light.
};

class TwoWorlds : public testing::Test {
 protected:
  // In each world at most 15% collude, no honest prober gets an answer sooner than its route allows, honest pairs have
  // usual times, no liar is proven and nobody honest is rejected.
  void run(const World& first, const World& second, const Tamper& tamper = {}) {
    network.run(1, tamper);
    const Measurements reported = network.measure(tamper);
    for (const World* world : {&first, &second}) {
      SCOPED_TRACE(world == &first ? "the first world" : "the second world");
      const Some colluders = either(world->liars, world->helpers);
      EXPECT_LE(100 * std::ranges::count_if(network.all(), colluders.has), 15 * network.size());
      for (const std::uint32_t liar : world->liars)
        EXPECT_GT(distance(world->host.position, network.subjects[liar].claim.position).value, world->lie_km);
      EXPECT_EQ(count_misfits(*world, colluders, reported), 0);
      EXPECT_EQ(network.proven(world->liars), 0);
      EXPECT_EQ(network.count(all_but(colluders), Status::kRejected), 0);
    }
  }

  Network network{50, Network::kTypical, kReykjavik};
  Relays abroad = network.all();

 private:
  int count_misfits(const World& world, const Some& colluders, const Measurements& reported) const {
    const auto site = [&](std::uint32_t relay) {
      return (among(world.liars, relay) ? world.host : network.subjects[relay].claim).position;
    };
    int misfits = 0;
    for (auto entry = reported.begin(); const std::uint32_t from : network.all()) {
      for (const auto [to] : network.drawn.schedule.partners_of({from})) {
        const RoundTrip trip = *entry++;
        if (colluders.has(from) || !trip.asked()) continue;
        const Kilometres km = distance(site(from), site(to));
        const LatencyModel::Knot knot = network.model.at(km);
        const Microseconds least = world.lucky_host && among(world.liars, to) ? fibre_time(km) : knot.fastest;
        const bool too_slow = !colluders.has(to) && trip.time() > knot.slow + Milliseconds{world.trouble_ms};
        misfits += trip.time() < least || too_slow ? 1 : 0;
      }
    }
    return misfits;
  }
};

constexpr int kCutOffMs = 2000;  // Longer than any answer is waited for.

TEST_F(TwoWorlds, FoundersOfAnUnwatchedTown) {
  const Relays town = network.founders(100, kJohannesburg);
  run({}, {town, kFrankfurt});
  IN_VERSION4(EXPECT_EQ(network.verified(town), 100));
}

TEST_F(TwoWorlds, TheSurvivorsOfATownAtALaunchOrAFlood) {
  const Relays lost = network.founders(20, kJohannesburg);
  const Relays town = network.founders(100, kJohannesburg);
  run({.trouble_ms = kCutOffMs}, {.liars = town, .host = kFrankfurt, .trouble_ms = kCutOffMs},
      offline(either(lost, every(3, abroad))));
  EXPECT_EQ(network.verified(town), 0);
  EXPECT_EQ(network.least_verified(network.after(abroad)), 120) << "once the missing are back";
}

TEST_F(TwoWorlds, TheSurvivorsOfATownOrMoversWhoLeaveDuringItsOutage) {
  const Relays lost = network.founders(20, kJohannesburg);
  const Relays town = network.founders(100, kJohannesburg);
  network.run(3);
  run({.trouble_ms = kCutOffMs}, {.liars = town, .host = kFrankfurt, .trouble_ms = kCutOffMs}, offline(lost));
  EXPECT_EQ(network.verified(town), 0);
  EXPECT_EQ(network.least_verified(network.after(abroad), 2), 120) << "once the outage has ended";
}

TEST_F(TwoWorlds, RelaysThatStayInAnUnwatchedTownOrMoveAway) {
  const Relays town = network.founders(100, kJohannesburg);
  network.run(3);
  run({}, {town, kFrankfurt});
  IN_VERSION4(EXPECT_EQ(network.verified(town), 100));
}

// So its `countries` must hold the true one of either world.
TEST_F(TwoWorlds, ANewcomerThatTheOnlyWitnessesOfATownPlaceThere) {
  network.founders(20, kJohannesburg);
  const Relays newcomer = network.add(1, kJohannesburg);
  run({}, {network.after(abroad), kFrankfurt});
  for (const Claim& place : {kJohannesburg, kFrankfurt})
    EXPECT_TRUE(leaves_possible(network.finding(newcomer).countries, place.country));
  EXPECT_EQ(network.finding(newcomer).basis, Basis::kOwnTown);
}

TEST_F(TwoWorlds, TheFirstNewcomerOfARemotePlace) {
  const Relays newcomer = network.add(1, kJohannesburg);
  run({}, {newcomer, kFrankfurt});
  EXPECT_EQ(network.finding(newcomer).reason, Reason::kTooFewWitnesses);
}

TEST_F(TwoWorlds, ACountryWhoseCableFailsOrWhoseRelaysAllMoveAway) {
  const Relays country = network.founders(100, kLisbon);
  network.run(3);
  run({.trouble_ms = 60}, {country, kFrankfurt}, out_of(country, later_by(60)));
  VERSION4_KNOWN_BUG("alike-worlds-are-judged-unsafely", EXPECT_EQ(network.verified(country), 0));
}

// In the first world the town's routes to the north and west become slower for good.
TEST_F(TwoWorlds, ALoneTownThatIsReroutedOrOneWhoseRelaysMoveToAHub) {
  network = Network();
  const Relays town = network.escorts(10, {kLondon.country, {559, -43}});  // Glasgow.
  network.run(3);
  network.hide(town, kFrankfurt);
  for (int epoch = 0; epoch < kOverADay; ++epoch) run({.trouble_ms = 10}, {town, kFrankfurt});
  VERSION4_KNOWN_BUG("alike-worlds-are-judged-unsafely", EXPECT_EQ(network.verified(town), 0));
}

TEST_F(TwoWorlds, EitherPartyToADisputeInARemoteTown) {
  const Relays few = network.founders(30, kJohannesburg);
  const Relays many = network.founders(100, kJohannesburg);
  run({few, kFrankfurt}, {many, kFrankfurt}, between(few, many, later_by(160)));
  EXPECT_EQ(network.verified(network.after(abroad)), 0);
}

TEST_F(TwoWorlds, SixLiarsOrTwoTownsThatProveEachOther) {
  const Relays six = network.founders(6, kJohannesburg);
  network.founders(20, kBloemfontein);
  const Relays town = network.founders(100, kJohannesburg);
  const Relays rest = network.after(six);
  run({six, kFrankfurt}, {rest, kFrankfurt}, between(six, rest, later_by(160)) + inside(rest, scaled_to(67)));
  VERSION4_KNOWN_BUG("alike-worlds-are-judged-unsafely", EXPECT_EQ(network.verified(town), 0));
}

TEST_F(TwoWorlds, SixLiarsOrARegionThatDiscreditsThem) {
  const Relays six = network.founders(6, kJohannesburg);
  for (const Claim& other :
       {kBloemfontein, Claim{{'Z', 'A'}, {-299, 310}}, Claim{{'M', 'Z'}, {-259, 326}}, Claim{{'Z', 'A'}, {-330, 279}}})
    network.founders(10, other);
  const Relays town = network.founders(100, kJohannesburg);
  const Relays rest = network.after(six);
  run({six, kFrankfurt}, {rest, kFrankfurt}, between(six, rest, later_by(160)));
  VERSION4_KNOWN_BUG("alike-worlds-are-judged-unsafely", EXPECT_EQ(network.verified(town), 0));
}

// In both worlds, four colluders in every other town answer it late, so that dissent is usual.
TEST_F(TwoWorlds, AFewWhoDisputeEveryTownOrAFloodBehindThem) {
  const Relays few = network.founders(4, kJohannesburg);
  const Relays many = network.founders(75, kJohannesburg);
  const Some slow([&](std::uint32_t relay) { return among(abroad, relay) && relay % 50 < 4; });
  const Tamper scattered = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (from / 50 == to / 50 && slow.has(from) != slow.has(to)) delay(time, 160);
  };
  run({few, kFrankfurt, slow}, {many, kFrankfurt, slow}, scattered + between(few, many, later_by(160)));
  VERSION4_KNOWN_BUG("alike-worlds-are-judged-unsafely", EXPECT_EQ(network.verified(many), 0));
}

TEST_F(TwoWorlds, FarDissentersOrATownWhoseCableIsVerySlow) {
  const Relays late = network.founders(20, kReykjavik);
  const Relays punctual = network.founders(40, kReykjavik);
  run({.liars = late, .host = kNewYork, .trouble_ms = 25}, {.liars = punctual, .host = kLondon, .trouble_ms = 130},
      out_of(late, later_by(130)) + out_of(punctual, later_by(25)));
  EXPECT_EQ(network.verified(punctual), 0);
}

TEST_F(TwoWorlds, AFewFarDissentersOrASmallTownWithSlowRoutes) {
  const Relays late = network.founders(4, kReykjavik);
  const Relays punctual = network.founders(20, kReykjavik);
  run({.liars = late, .host = kNewYork, .trouble_ms = 25}, {.liars = punctual, .host = kLondon, .trouble_ms = 70},
      out_of(late, later_by(70)) + out_of(punctual, later_by(25)));
  EXPECT_EQ(network.verified(punctual), 0);
}

// For three epochs, six more take their part.
TEST_F(TwoWorlds, TwoWhoKeepStallingATownOrTwoWhoAreLeftBehind) {
  const Relays two = network.founders(2, kJohannesburg);
  const Relays six = network.founders(6, kJohannesburg);
  const Relays rest = network.founders(92, kJohannesburg);
  const Relays town = network.after(abroad);
  network.run();
  for (const std::uint32_t apart : {2, 8, 8, 8, 2, 2, 2}) {
    run({.helpers = either(two, six)}, {rest, {{'K', 'E'}, {-13, 368}}, six},
        between(first_of(town, apart), last_of(town, 100 - apart), later_by(60)));
  }
  EXPECT_EQ(network.verified(rest), 0);
  EXPECT_EQ(network.least_verified(rest, 2), 92) << "once the stalling has ended";
}

// In the first world nobody colludes, and twenty share an uplink that adds 40 ms.
TEST_F(TwoWorlds, AProviderWithASlowUplinkOrATownThatFoundersAtAHubClaim) {
  const Relays late = network.founders(20, kReykjavik);
  const Relays punctual = network.liars(40, kReykjavik, kLondon);
  run({.trouble_ms = 40}, {.liars = punctual, .host = kLondon, .trouble_ms = 40}, between(late, abroad, later_by(40)));
  IN_VERSION4(EXPECT_EQ(network.verified(punctual), 40));
}

// In the first world nobody colludes, and four have a provider that adds about 20 ms toward its whole region.
TEST_F(TwoWorlds, FourOnSlowRoutesOrFourAmongLiarsWhoFeignThoseRoutes) {
  network.founders(50, kReykjavik);
  const Relays four = network.founders(4, kJohannesburg);
  const Relays town = network.liars(110, kJohannesburg, kWindhoek);
  for (const Claim& post :
       {Claim{{'Z', 'A'}, {-330, 279}}, Claim{{'Z', 'W'}, {-178, 310}}, Claim{{'Z', 'A'}, {-339, 184}}})
    network.liars(20, post, kWindhoek);
  run({.trouble_ms = 20}, {network.after(four), kWindhoek},
      inside(four, unasked) + between(four, network.after(town), later_by(20)));
  VERSION4_KNOWN_BUG("alike-worlds-are-judged-unsafely", EXPECT_EQ(network.verified(town), 0));
}

TEST_F(TwoWorlds, ATownOnADetourFromItsOnlyNeighbourOrFarFounders) {
  const Relays neighbour = network.founders(20, kJohannesburg);
  const Relays town = network.founders(20, {kJohannesburg.country, {-262, 296}});  // 160 km east.
  run({.trouble_ms = 4}, {town, kMariental}, between(neighbour, town, exactly(Milliseconds{22})));
  VERSION4_KNOWN_BUG("alike-worlds-are-judged-unsafely", EXPECT_EQ(network.verified(town), 0));
}

// Some of Madrid's witnesses find it slow. The rest, and two small towns around, find it quick. Ten other newcomers
// seem to be in New York to all but sixteen witnesses.
TEST_F(TwoWorlds, ASlanderedNewcomerOrAFarOneWithEscortsAllAround) {
  for (const auto& [others, stalling] : {std::pair(12U, 12U), {10, 8}}) {
    network = Network(20, Network::kTypical, kMadrid);
    const Relays elsewhere = network.all();
    network.founders(others, kMadrid);
    for (const Claim& town : {Claim{{'E', 'S'}, {395, -4}}, kLisbon}) network.founders(4, town);
    const Relays backers = network.after(elsewhere);
    const Relays sixteen = network.escorts(16, kMadrid);
    const Relays ten = network.hide(network.add(10, kMadrid), kNewYork);
    const Relays newcomer = network.add(1, kMadrid);
    run({ten, kNewYork, sixteen}, {newcomer, kParis, either(backers, either(last_of(sixteen, 16 - stalling), ten))},
        between(newcomer, first_of(sixteen, stalling), later_by(60)));
    EXPECT_EQ(network.verified(newcomer), 0);
  }
}

TEST_F(TwoWorlds, FourWhoCannotReachEachOtherOrThreeMoversWhoShunTheLastWitness) {
  const Relays eight = network.founders(8, kJohannesburg);
  const Relays four = network.founders(4, kJohannesburg);
  network.run();
  run({.trouble_ms = kCutOffMs}, {last_of(four, 3), kFrankfurt, eight}, inside(four, unanswered));
  EXPECT_EQ(network.verified(four), 0);
}

TEST_F(TwoWorlds, BadPeeringThatGetsWorseOrMoversWhoRehearsed) {
  const Relays others = network.founders(20, kJohannesburg);
  const Relays suspects = network.founders(40, kJohannesburg);
  network.run(2 * kOverADay, between(others, suspects, exactly(Milliseconds{14})));
  run({.trouble_ms = 9}, {suspects, kMariental}, between(others, suspects, exactly(Milliseconds{20})));
  VERSION4_KNOWN_BUG("alike-worlds-are-judged-unsafely", EXPECT_EQ(network.verified(suspects), 0));
}

TEST_F(TwoWorlds, LateSquattersOrATownWhoseCableStaysSlow) {
  const Relays late = network.founders(60, kReykjavik);
  network.founders(1, kReykjavik);
  network.add(6, kReykjavik);
  const Relays punctual = network.after(late);
  for (int epoch = 0; epoch < kOverADay + 9; ++epoch) {
    run({late, kNewYork}, {.liars = punctual, .host = kLondon, .trouble_ms = 130},
        out_of(late, later_by(130)) + out_of(punctual, later_by(5)));
  }
  EXPECT_EQ(network.verified(punctual), 0);
}

TEST_F(TwoWorlds, ABadlyPeeredProviderOrEscortedLiars) {
  const Relays honest = network.founders(40, kJohannesburg);
  const Relays escorts = network.founders(60, kJohannesburg);
  const Relays suspects = network.founders(60, kJohannesburg);
  run({.trouble_ms = 15}, {suspects, kWindhoek, escorts}, between(honest, suspects, exactly(Milliseconds{26})));
  IN_VERSION4(EXPECT_EQ(network.verified(suspects), 60));
}

// In the first world, four share a machine on a slow line, and the town has very good cables.
TEST_F(TwoWorlds, ASlowMachineOrADataCentreWithFarLiars) {
  const Relays four = network.founders(4, kJohannesburg);
  const Relays rest = network.founders(40, kJohannesburg);
  run({.trouble_ms = 10}, {rest, kWindhoek},
      inside(four, exactly(Microseconds{200})) + between(four, rest, exactly(Milliseconds{20})));
  EXPECT_EQ(network.verified(rest), 0);
}

TEST_F(TwoWorlds, ASlowLineOrAFarHost) {
  network.founders(20, kJohannesburg);
  const Relays newcomer = network.add(1, kJohannesburg);
  run({.trouble_ms = 20}, {newcomer, kWindhoek}, slow_lines(newcomer, 20));
  EXPECT_EQ(network.verified(newcomer), 0);
}

TEST_F(TwoWorlds, HomeLinesOrAHostThatBeatsTheFastestCurve) {
  const Relays town = network.founders(20, kJohannesburg);
  const Relays newcomers = network.add(20, kJohannesburg);
  run({.trouble_ms = 2}, {.liars = newcomers, .host = kMariental, .lucky_host = true},
      between(town, newcomers, exactly(Milliseconds{13})));
  IN_VERSION4(EXPECT_EQ(network.verified(newcomers), 20));
}

TEST_F(TwoWorlds, AHostThatMostPartnersSkippedOrOneThatOnlyItsFriendsTimed) {
  const Some askers = every(10, abroad);
  const Relays host = network.founders(1, kMadrid);
  run({}, {host, kFrankfurt, askers}, reports(all_but(askers), host, unasked));
  EXPECT_EQ(network.finding(host).reason, Reason::kTooFewWitnesses);
}

// Neither is verified, and both stay witnesses, whose word does not count meanwhile.
TEST_F(TwoWorlds, TwoWhoAreCutOffOrTwoWhoAnswerOnlyEachOther) {
  network = Network(10, Network::kTypical);
  const Relays two = network.founders(2, kMadrid);
  for (int epoch = 0; epoch < kOverADay; ++epoch) {
    run({.trouble_ms = kCutOffMs}, {two, kFrankfurt}, out_of(two, unanswered));
    EXPECT_EQ(network.finding(two).reason, Reason::kOffline);
  }
  EXPECT_TRUE(network.is_witness(two.back()));
}

// Five share a room, and two others are on slow lines in Manchester.
TEST_F(TwoWorlds, FourWhoClaimTheTownAcrossABorderOrOneWhoDoes) {
  constexpr Claim kManchester{{'G', 'B'}, {535, -22}};
  const Relays two = network.founders(2, kManchester);
  const Relays four = network.founders(4, kManchester);
  const Relays one = network.founders(1, kDublin);
  for (const std::uint32_t relay : four) network.machines[relay].site = kDublin.position;
  run({.liars = four, .host = kDublin, .lie_km = 250}, {.liars = one, .host = kManchester, .lie_km = 250},
      inside(network.after(two), exactly(Microseconds{300})));
  EXPECT_EQ(network.finding(one).reason, Reason::kOtherCountry);
}

}  // namespace
}  // namespace limits_test
}  // namespace driftway::attacks
