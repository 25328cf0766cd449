// What gaps, overload, turnover and the switches do to a verdict.
#include <gtest/gtest.h>

#include "frozen/rule5/inherit.h"
#include "rule/inherit.h"
#include "tests/rule/toy.h"
#include "tests/support/known_bug.h"

namespace driftway::rule6 {
namespace time_test {
namespace {

TEST(Proof, AgesThroughEpochsThatWereSkipped) {
  for (const auto& [skipped, lasts] : {std::pair{0U, true}, {4U, true}, {5U, false}, {1000U, false}}) {
    Toy toy(*hostile_weights().front());
    toy.add_honest(30, kNewYork);
    toy.play();
    toy.relays[0].delay = Milliseconds{20};
    toy.epoch = toy.epoch + skipped;
    toy.play();
    EXPECT_EQ(toy.is_verified(0), lasts) << skipped;
    EXPECT_TRUE(toy.is_verified(1));
  }
}

TEST(Proof, OfUnknownAgeDoesNotOutlastTheSwitch) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(30, kNewYork);
  rule5::Standing proved = rule5::Standing::of_founder(kNewYork.position);
  proved.record.proof_left = proved.repute.proof_left = 6;
  proved.repute.proved_on = kIpv4;
  for (Subject& subject : toy.subjects) subject = inherited({{{kNewYork, kIpv4, proved}}}).front();
  toy.relays[0].delay = Milliseconds{20};
  toy.play();
  EXPECT_FALSE(toy.is_verified(0));
  EXPECT_TRUE(toy.is_verified(1));
}

TEST(Completeness, TakesTwoFifthsOfThePartnersAsked) {
  for (const auto& [unasked_percent, is_complete] : {std::pair{50U, true}, {71U, false}}) {
    Toy toy(*hostile_weights().front());
    toy.add_honest(340, kNewYork);
    const auto liars = toy.add_liars(60, kDenver, kFrankfurt);
    Random random(hash_of("starved", 0), "skips");
    toy.tamper = [&](std::uint32_t from, std::uint32_t /*to*/, RoundTrip time) {
      return from < liars.front() && random.below(100) < unasked_percent ? RoundTrip{} : time;
    };
    toy.play();
    EXPECT_EQ(toy.judgement.complete, is_complete) << unasked_percent;
  }
}

TEST(Score, IsOverAHalfJustIfTheClaimIsVerified) {
  for (const int bias : {-30, 0, 30}) {
    const auto weights = credulous_weights();
    for (Weights::Network& network : weights->networks) network.last.bias[0] = static_cast<std::int16_t>(bias);
    Toy toy(*weights);
    toy.add_honest(30, kNewYork);
    toy.play();
    EXPECT_EQ(toy.is_verified(0), bias > 0);
    EXPECT_EQ(toy.judgement.findings[0].score_percent > 50, bias > 0);
  }
}

TEST(Line, IsNotSetByNewcomersWithFalseClaims) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(30, kNewYork);
  const auto homes = toy.add(10, kNewYork, {.hosts = {kNewYork.position}, .delay = Milliseconds{20}});
  toy.play();
  toy.add(5, kFrankfurt, {{kNewYork.position}});
  toy.play();
  for (const std::uint32_t home : homes) EXPECT_FALSE(toy.subjects[home].standing.record.dissents);
}

TEST(Turnover, LeavesASmallTownVerifiedThoughNoFounderIsLeft) {
  Toy toy(Weights::shipped());
  for (const Claim& hub : {kNewYork, kAshburn, kDallas, kFrankfurt}) toy.add_honest(150, hub);
  const auto founders = toy.add_honest(3, kDenver);
  toy.play(3);
  const std::uint32_t first = toy.subjects.size();
  for (const std::uint32_t founder : founders) {
    toy.add_honest(1, kDenver);
    toy.play(8);
    toy.subjects[founder].claim = kFrankfurt;
    toy.subjects[founder].standing = {};
    toy.relays[founder].hosts = {kFrankfurt.position};
  }
  toy.play(12);
  KNOWN_BUG("turnover-wears-the-verdict-down", toy.verified(Toy::Relays(first, first + 3)) == 3);
}

TEST(Turnover, LetsNoOldColluderDisownItsYoungTown) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(1, kNewYork);
  toy.play();
  const auto young = toy.add_honest(20, kNewYork);
  toy.play(6);
  ASSERT_EQ(toy.verified(young), 20);
  toy.tamper = [](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    return from == 0 && to > 3 ? RoundTrip::of(Milliseconds{40}) : time;
  };
  toy.play(3);
  KNOWN_BUG("old-colluders-disown-a-young-town", toy.verified(young) == 20);
}

// As the two switches leave witnesses whom version 4 refused in its last epoch.
void strand(Toy& toy, Toy::Relays some) {
  for (const std::uint32_t relay : some) {
    const rule4::Standing refused{.witness = true, .seated = true, .misses = 1, .tag = 1};
    const std::vector<rule4::Subject> before{{toy.subjects[relay].claim, kIpv4, refused}};
    toy.subjects[relay].standing = inherited(rule5::inherited(before)).front().standing;
  }
}

TEST(Switch, LetsNoFounderWhoStayedDisownItsTown) {
  Toy toy(*hostile_weights().front());
  const auto town = toy.add_honest(30, kNewYork);
  for (const std::uint32_t relay : town) {
    std::vector<rule5::Subject> before{{kNewYork, kIpv4, rule5::Standing::of_founder(kNewYork.position)}};
    before.front().standing.founder = relay == 0;
    toy.subjects[relay].standing = inherited(before).front().standing;
  }
  toy.tamper = [](std::uint32_t from, std::uint32_t to, RoundTrip time) {
    return from == 0 && to > 3 ? RoundTrip::of(Milliseconds{40}) : time;
  };
  toy.play(3);
  EXPECT_EQ(toy.verified(Toy::Relays(1, 30)), 29);
}

TEST(Switch, ANetworkThatASlowHourStrandedHeals) {
  Toy toy(Weights::shipped());
  const auto all = toy.add_honest(48, kFrankfurt);
  strand(toy, all);
  toy.play(16);
  EXPECT_EQ(toy.verified(all), 48);
}

TEST(Switch, AStrandedTownHealsOnlyIfOtherTownsPlaceIt) {
  for (const bool has_moved : {false, true}) {
    Toy toy(*hostile_weights().front());
    for (const Claim& hub :
         {Claim{{'F', 'R'}, {489, 24}}, {{'D', 'E'}, {525, 134}}, {{'I', 'T'}, {455, 92}}, {{'N', 'L'}, {524, 49}}})
      toy.add_honest(60, hub);
    const auto town = has_moved ? toy.add_liars(30, kFrankfurt, kAshburn) : toy.add_honest(30, kFrankfurt);
    strand(toy, town);
    toy.play(8);
    EXPECT_EQ(toy.verified(town), has_moved ? 0 : 30);
  }
}

// So no rule can heal the one and keep out the other, unless their times differ.
TEST(Switch, LeavesTheSameOfAWitnessWithOneSlowHourAsOfOneThatMoved) {
  const auto left_of = [](const rule4::Standing& refused) {
    return rule5::inherited({{{kDallas, kIpv4, refused}}}).front().standing;
  };
  EXPECT_EQ(left_of({.witness = true, .seated = true, .misses = 1, .tag = 1}),
            left_of({.witness = true, .seated = true, .moved = true, .misses = 3, .tag = 1}));
}

TEST(Switch, AStrandedTownThatNoneCanPlaceHeals) {
  Toy toy(*hostile_weights().front());
  toy.add_honest(200, kFrankfurt);
  const auto town = toy.add_honest(20, kDallas);
  strand(toy, town);
  toy.play(8);
  KNOWN_BUG("the-switch-strands-remote-towns", toy.verified(town) == 20);
}

}  // namespace
}  // namespace time_test
}  // namespace driftway::rule6
