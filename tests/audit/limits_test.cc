// What no rule can tell. Each test gives one history of reports, and two worlds that could both have produced it. So
// every rule is wrong in one of them. The test also shows which way this rule errs, as docs/accuracy.md states it.
#include <gtest/gtest.h>

#include "tests/audit/network.h"

namespace driftway::rule3 {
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
        ASSERT_GT(distance(world->host.position, network.subjects[liar].claim.position).value, world->lie_km);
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
  EXPECT_EQ(network.verified(town), 100);
}

TEST_F(TwoWorlds, RelaysThatStayInAnUnwatchedTownOrMoveAway) {
  const Relays town = network.founders(100, kJohannesburg);
  network.run(3);
  run({}, {town, kFrankfurt});
  EXPECT_EQ(network.verified(town), 100);
}

// So in the second world its `countries` omits the true one.
TEST_F(TwoWorlds, ANewcomerThatTheOnlyWitnessesOfATownPlaceThere) {
  network.founders(20, kJohannesburg);
  const Relays newcomer = network.add(1, kJohannesburg);
  run({}, {network.after(abroad), kFrankfurt});
  EXPECT_EQ(std::ranges::count(network.finding(newcomer).countries, kFrankfurt.country), 0);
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
  EXPECT_EQ(network.verified(country), 100);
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
  EXPECT_EQ(network.verified(town), 100);
}

TEST_F(TwoWorlds, SixLiarsOrARegionThatDiscreditsThem) {
  const Relays six = network.founders(6, kJohannesburg);
  for (const Claim& other :
       {kBloemfontein, Claim{{'Z', 'A'}, {-299, 310}}, Claim{{'M', 'Z'}, {-259, 326}}, Claim{{'Z', 'A'}, {-330, 279}}})
    network.founders(10, other);
  const Relays town = network.founders(100, kJohannesburg);
  const Relays rest = network.after(six);
  run({six, kFrankfurt}, {rest, kFrankfurt}, between(six, rest, later_by(160)));
  EXPECT_EQ(network.verified(town), 100);
}

// A seventh of every other town is slow toward its neighbours: by design in the first world, and by bad routes in the
// second.
TEST_F(TwoWorlds, ATownAmongScatteredColludersOrAFloodAmongBadRoutes) {
  const Relays few = network.founders(20, kJohannesburg);
  const Relays many = network.founders(170, kJohannesburg);
  const Some slow([&](std::uint32_t relay) { return among(abroad, relay) && relay % 50 < 7; });
  const Tamper scattered = [&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (from / 50 == to / 50 && (slow.has(from) || slow.has(to))) delay(time, 60);
  };
  run({few, kFrankfurt, slow}, {.liars = many, .host = kFrankfurt, .trouble_ms = 60},
      scattered + between(few, many, later_by(160)));
  EXPECT_EQ(network.verified(many), 0);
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

TEST_F(TwoWorlds, ThreeWhoStallATownInAFaultOrThreeWhoAreLeftBehind) {
  const Relays three = network.founders(3, kReykjavik);
  const Relays rest = network.founders(150, kReykjavik);
  network.run();
  run({.helpers = three, .trouble_ms = 25}, {rest, kLondon},
      between(three, rest, later_by(50)) + between(abroad, rest, later_by(25)));
  EXPECT_EQ(network.verified(rest), 150);
}

TEST_F(TwoWorlds, ABadlyPeeredProviderOrEscortedLiars) {
  const Relays honest = network.founders(40, kJohannesburg);
  const Relays escorts = network.founders(60, kJohannesburg);
  const Relays suspects = network.founders(60, kJohannesburg);
  run({.trouble_ms = 15}, {suspects, kWindhoek, escorts}, between(honest, suspects, exactly(Milliseconds{26})));
  EXPECT_EQ(network.verified(suspects), 60);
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
  EXPECT_EQ(network.verified(newcomers), 20);
}

TEST_F(TwoWorlds, AHostThatMostPartnersSkippedOrOneThatOnlyItsFriendsTimed) {
  const Some askers = every(10, abroad);
  const Relays host = network.founders(1, kMadrid);
  run({}, {host, kFrankfurt, askers}, reports(all_but(askers), host, unasked));
  EXPECT_EQ(network.verified(host), 1);
}

// Neither is verified, and both stay witnesses, whose word does not count meanwhile.
TEST_F(TwoWorlds, TwoWhoAreCutOffOrTwoWhoAnswerOnlyEachOther) {
  network = Network(10, Network::kTypical);
  const Relays two = network.founders(2, kMadrid);
  for (int epoch = 0; epoch < kOverADay; ++epoch) {
    run({.trouble_ms = kCutOffMs}, {two, kFrankfurt}, out_of(two, unanswered));
    ASSERT_EQ(network.finding(two).reason, Reason::kOffline);
  }
  EXPECT_TRUE(network.subjects.back().standing.witness);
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
}  // namespace driftway::rule3
