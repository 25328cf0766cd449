// What a finding says of one relay, and what the relay can do about it.
#include <gmock/gmock.h>

#include "past/rule2/constants.h"
#include "tests/rule2/network.h"
#include "tests/support/known_bug.h"

namespace driftway::test {
namespace {

constexpr std::size_t kRelays = 1000;
const Standing kFounder = Standing::of_founder();
const Claim& kLuxembourg = kCities[13];

TEST(NotAsked, DoesNotLetLiarsChooseTheirWitnesses) {
  for (const Standing& standing : {kFounder, Standing{}}) {
    Network network(kRelays);
    network.add_many(20, kMadrid, kFrankfurt.position, kFounder);
    network.add_many(25, kMadrid, kFrankfurt.position, standing);
    const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      network.imitate(from, to, time);
      if (network.lies(from) != network.lies(to)) time = {};
    });
    EXPECT_EQ(network.verified(judgement, kMadrid, true), 0);
  }
}

TEST(NotAsked, ExcusesAskersThatRanOutOfTime) {
  Network network(kRelays);
  Random random({}, "skipped");
  const Judgement judgement = network.run([&](std::uint32_t, std::uint32_t, RoundTrip& time) {
    if (random.below(100) < 30) time = {};
  });
  EXPECT_GE(std::ranges::count(judgement.findings, Status::kVerified, &Finding::status), kRelays * 99 / 100);
}

TEST(NotAsked, ByMostWitnessesLeavesARelayUnverifiedAndNotRejected) {
  Network network(0);
  network.add_many(8, kFrankfurt, kFrankfurt.position, kFounder);
  const std::uint32_t newcomer = network.add(kFrankfurt, kFrankfurt.position);
  const Judgement judgement = network.run([newcomer](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (to == newcomer && from > 0) time = {};
  });
  EXPECT_EQ(judgement.findings[newcomer].status, Status::kUnverified);
}

TEST(NotAsked, ByOtherTownsDoesNotMakeARelayOffline) {
  Network network(kRelays);
  const std::uint32_t newcomer = network.add(kMadrid, kMadrid.position);
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (to == newcomer && network.sites[from] != kMadrid.position) time = {};
  });
  EXPECT_NE(judgement.findings[newcomer].reason, Reason::kOffline);
}

TEST(NotAsked, ByAnybodyCostsNoStanding) {
  Network network(kRelays);
  network.run();
  Standing expected = network.subjects[0].standing;
  expected.verified_since.reset();
  const Judgement judgement = network.run([](std::uint32_t /*from*/, std::uint32_t to, RoundTrip& time) {
    if (to == 0) time = {};
  });
  ASSERT_EQ(judgement.findings[0].reason, Reason::kTooFewWitnesses);
  EXPECT_EQ(judgement.standings[0], expected);
}

TEST(Country, ThatTheTimesRuleOutIsNotVerified) {
  Network network(0);
  network.add_many(6, kFrankfurt, kFrankfurt.position, kFounder);
  const std::uint32_t beside = network.add(kLuxembourg, kFrankfurt.position, kFounder);
  const Judgement judgement = network.run([](std::uint32_t, std::uint32_t, RoundTrip& time) { time.units = 5; });
  EXPECT_EQ(judgement.findings[beside].reason, Reason::kOtherCountry);
  EXPECT_EQ(network.verified(judgement, kFrankfurt, false), 6);
}

TEST(Country, CannotBeRuledOutByWitnessesAbroad) {
  for (const bool victims_report : {true, false}) {
    Network network(kRelays);
    const std::uint32_t first_framer = network.add_many(170, kFrankfurt, kFrankfurt.position, kFounder);
    const auto is_victim = [&](std::uint32_t relay) {
      return relay < 200 && network.sites[relay] == kLuxembourg.position;
    };
    const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if (from >= first_framer && is_victim(to)) time.units = 5;
      if (is_victim(from) && !victims_report) time = {};
    });
    EXPECT_EQ(network.verified(judgement, kLuxembourg, false), 50);
  }
}

TEST(Within, IsSmallOnlyForARelayThatIsInItsTown) {
  Network network(kRelays);
  const std::uint32_t real = network.add(kCities[6], kCities[6].position);
  const std::uint32_t padded = network.add(kCities[6], kCities[5].position);  // Paris, 340 km from London.
  const Judgement judgement = network.run_with_imitation();
  EXPECT_EQ(judgement.findings[real].within_km, 250);
  EXPECT_EQ(judgement.findings[padded].status, Status::kVerified);
  EXPECT_GT(judgement.findings[padded].within_km, 250);
}

TEST(Basis, IsTheOwnTownWhereNoOtherPlaceCanTellAndForThoseThatItVouchesFor) {
  Network network(kRelays);
  const std::uint32_t newcomer = network.add(kReykjavik, kReykjavik.position);
  const Judgement judgement = network.run();
  EXPECT_EQ(judgement.findings[0].basis, Basis::kOtherPlaces);
  EXPECT_EQ(judgement.findings[1].basis, Basis::kOwnTown);
  EXPECT_EQ(judgement.findings[newcomer].basis, Basis::kOwnTown);
}

TEST(SlowLine, IsUnverifiedAndNotRejected) {
  Network network(kRelays);
  const Judgement judgement = network.run([](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (from == 0 || to == 0) time = RoundTrip::of(time.time() + Milliseconds{25});
  });
  EXPECT_EQ(judgement.findings[0].reason, Reason::kInconclusive);
}

TEST(Congestion, IsForgivenOnceIfItIsRare) {
  const auto congested = [](Network& network, std::uint32_t relays) {
    return network
        .run([relays](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
          if (from < relays || to < relays) time = RoundTrip::of(time.time() + Milliseconds{25});
        })
        .findings[0];
  };
  Network steady(kRelays);
  for (int epoch = 0; epoch < rule2::kSteadyEpochs; ++epoch) steady.run();
  Network crowded = steady;
  const Finding forgiven = congested(steady, 2);
  EXPECT_EQ(forgiven.reason, Reason::kCarriedOver);
  EXPECT_EQ(forgiven.since, Epoch{1});
  EXPECT_EQ(congested(steady, 2).status, Status::kUnverified);
  EXPECT_EQ(congested(crowded, 20).status, Status::kUnverified);
}

class Vouching : public testing::Test {
 protected:
  // Relay 0 has an IPv6 address. Only dual witnesses time it, and only those of them that lie say that it answers.
  Families vouched_for_dead(auto is_dual, auto lies) {
    for (std::uint32_t relay = 0; relay < kRelays; ++relay) {
      if (relay == 0 || is_dual(relay)) network.subjects[relay].families = kIpv4 | kIpv6;
    }
    return network
        .run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
          if (to == 0 && is_dual(from) && !lies(from)) time.units = RoundTrip::kNoAnswer;
        })
        .vouched[0];
  }
  static auto one_in(std::uint32_t count) {
    return [count](std::uint32_t relay) { return relay / kCities.size() % count == 1 % count; };
  }
  static bool nobody(std::uint32_t /*relay*/) { return false; }
  Network network{kRelays};
};

TEST_F(Vouching, LeavesOutAnAddressThatNobodyTimed) { EXPECT_EQ(vouched_for_dead(nobody, nobody), kIpv4); }
TEST_F(Vouching, LeavesOutAnAddressThatItsWitnessesFindDead) { EXPECT_EQ(vouched_for_dead(one_in(2), nobody), kIpv4); }
TEST_F(Vouching, LeavesOutAnAddressThatOnlyColludersTimed) { EXPECT_EQ(vouched_for_dead(one_in(7), one_in(7)), kIpv4); }
TEST_F(Vouching, CoversBothAddressesIfBothAnswer) { EXPECT_EQ(vouched_for_dead(one_in(1), one_in(1)), kIpv4 | kIpv6); }

TEST_F(Vouching, DoesNotHeedWitnessesWhoseOwnIpv6IsBroken) {
  const auto is_broken = [](std::uint32_t relay) { return relay % 3 == 1; };
  for (Subject& subject : network.subjects) subject.families = kIpv4 | kIpv6;
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if (is_broken(from) || is_broken(to)) time = RoundTrip::over_ipv4_only(time.time());
  });
  EXPECT_EQ(judgement.vouched[0], kIpv4 | kIpv6);
  EXPECT_EQ(judgement.vouched[1], kIpv4);
}

TEST_F(Vouching, DoesNotHeedBrokenWitnessesWhoAnswerEachOther) {
  const std::uint32_t healthy = network.add_many(7, kJohannesburg, kJohannesburg.position, kFounder);
  const std::uint32_t broken = network.add_many(3, kJohannesburg, kJohannesburg.position, kFounder);
  for (Subject& subject : network.subjects) subject.families = kIpv4 | kIpv6;
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if ((from >= broken) != (to >= broken)) time = RoundTrip::over_ipv4_only(time.time());
    if (std::min(from, to) >= broken) time = RoundTrip::of(Microseconds{50});
  });
  ASSERT_EQ(judgement.findings[healthy].status, Status::kVerified);
  KNOWN_BUG("one-machine-with-broken-ipv6-strips-its-town", judgement.vouched[healthy] == (kIpv4 | kIpv6));
}

// The colluders' IPv6 addresses answer only each other, and are most of what the honest there can time.
TEST_F(Vouching, HeedsWitnessesWhomOnlyColludersLeaveUnanswered) {
  const std::uint32_t honest = network.add_many(6, kJohannesburg, kJohannesburg.position, kFounder);
  const std::uint32_t colluders = network.add_many(10, kJohannesburg, kJohannesburg.position, kFounder);
  for (Subject& subject : std::span(network.subjects).subspan(honest)) subject.families = kIpv4 | kIpv6;
  const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto [lower, higher] = std::minmax(from, to);
    if (lower >= honest && lower < colluders && higher >= colluders) time = RoundTrip::over_ipv4_only(time.time());
  });
  EXPECT_EQ(std::ranges::count(std::span(judgement.vouched).subspan(colluders), kIpv4), 10);
}

TEST_F(Vouching, KeepsIpv4IfIpv6IsSilentToAllOrToTheNearWitnesses) {
  for (const Kilometres silent_within : {Kilometres{30'000}, Kilometres{1'500}}) {
    for (Subject& subject : network.subjects) subject.families = kIpv4 | kIpv6;
    const Judgement judgement = network.run([&](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      if ((from == 0 || to == 0) && distance(network.sites[from], network.sites[to]) < silent_within) {
        time = RoundTrip::over_ipv4_only(time.time());
      }
    });
    EXPECT_EQ(judgement.findings[0].reason, Reason::kSupported);
    EXPECT_EQ(judgement.vouched[0], kIpv4);
    EXPECT_EQ(std::ranges::count(judgement.vouched, kIpv4 | kIpv6), kRelays - 1);
  }
}

TEST(LastWitness, KeepsItsCountryThroughANewAddressAndVerifiesItsSuccessorButNoLiar) {
  Network network(kRelays);
  const Claim auckland{{'N', 'Z'}, {-369, 1748}};
  const std::uint32_t last = network.add(auckland, auckland.position, kFounder.at_new_address());
  const std::uint32_t successor = network.add(auckland, auckland.position);
  const std::uint32_t liar = network.add(auckland, kFrankfurt.position);
  const Judgement moved = network.run_with_imitation();
  EXPECT_EQ(moved.findings[last].status, Status::kVerified);
  EXPECT_EQ(moved.findings[successor].status, Status::kUnverified);
  const Judgement settled = network.run_with_imitation();
  EXPECT_EQ(settled.findings[successor].status, Status::kVerified);
  EXPECT_NE(settled.findings[liar].status, Status::kVerified);
}

TEST(LastWitness, VerifiesItsSuccessorThoughTheRoutesToOtherPlacesAreBad) {
  Network network(kRelays);
  const Claim athens{{'G', 'R'}, {380, 237}};
  const std::uint32_t last = network.add(athens, athens.position, kFounder);
  const std::uint32_t successor = network.add(athens, athens.position);
  const Judgement judgement = network.run([last](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    if ((from >= last) != (to >= last)) time = RoundTrip::of(time.time() + Milliseconds{20});
  });
  EXPECT_LT(judgement.findings[successor].score_percent, 50);
  EXPECT_EQ(judgement.findings[successor].status, Status::kVerified);
}

TEST(Witnesses, OfATownGrowSlowly) {
  Network network(kRelays);
  const std::uint32_t first = network.add_many(40, kMadrid, kMadrid.position, {});
  for (int epoch = 0; epoch < network.parameters.epochs_to_standing; ++epoch) network.run();
  const auto is_witness = [](const Subject& subject) { return subject.standing.witness; };
  EXPECT_EQ(std::ranges::count_if(std::span(network.subjects).subspan(first), is_witness), 1 + 50 / rule2::kGrowth);
}

}  // namespace
}  // namespace driftway::test
