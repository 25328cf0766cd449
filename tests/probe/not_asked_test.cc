// Who is "not asked" must not depend on what any partner does.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/probe/exchange.h"
#include "tests/support/known_bug.h"

namespace driftway {
namespace not_asked_test {
namespace {

ProbePlan plan_of(const std::vector<std::uint32_t>& hosted, const std::vector<std::uint32_t>& partners) {
  return plan_for(hosted, partners, kStart, Exchange::kWindow, made_up_endpoint);
}

// Pairs with an odd relay in them get a second address.
ProbePlan half_dual_stack(ProbePlan plan) {
  for (ProbeTask& task : plan.tasks) {
    for (ProbePartner& partner : task.partners) {
      if ((task.relay.value + partner.relay.value) % 2 == 1) partner.endpoints.push_back({Ipv6{}, 1});
    }
  }
  return plan;
}

Exchange dual_stack_exchange(std::size_t partners, FineTime joins = kStart, Pacing pacing = {},
                             std::uint32_t seed = 0) {
  return {half_dual_stack(plan_of({0}, relays_from(1000, partners))),
          half_dual_stack(plan_of(relays_from(1000, partners), {0})), joins, pacing, seed};
}

TEST(NotAsked, IsNotWonBySilenceTowardsAnAskerThatKeepsStalling) {
  Exchange exchange(1, 10);
  exchange.round_trip = Exchange::only_first_answers;
  while (!exchange.results) {
    exchange.run(exchange.now + Milliseconds{1000});
    exchange.now += Milliseconds{300};
  }
  EXPECT_EQ(exchange.count(kSilent), 9);
}

TEST(NotAsked, IsNotWonBySilenceInAWindowTooShortForTheLastAnswers) {
  Exchange exchange(1, 20, kStart + Seconds{58});
  exchange.round_trip = Exchange::only_first_answers;
  exchange.run();
  EXPECT_EQ(exchange.count(kSilent), 19);
}

TEST(NotAsked, IsNotWonByAllButOneOfThePartnersTogether) {
  Exchange exchange(1, 160);
  exchange.round_trip = Exchange::only_first_answers;
  exchange.run();
  EXPECT_EQ(exchange.count(kSilent), 159);
}

TEST(NotAsked, ExcusesOnlyTheRelayThatWasCutOff) {
  Exchange exchange(2, 10);
  exchange.round_trip = [](const Probe& probe) {
    return probe.asker.value == 0 ? Exchange::only_first_answers(probe) : std::nullopt;
  };
  exchange.run();
  EXPECT_EQ(exchange.count(kSilent), 9);
  EXPECT_EQ(exchange.results->relays[1].round_trips, std::vector(10, kNotAsked));
}

TEST(NotAsked, ExcusesARelayThatHearsOnlyFromItsOwnNode) {
  Exchange exchange(plan_of({0, 1000}, {0, 1000, 1001}), plan_of({1000}, {0}));
  exchange.round_trip = Exchange::only_first_answers;
  exchange.run();
  EXPECT_EQ(exchange.results->relays[0].round_trips, (std::vector{kTrue, kNotAsked}));
}

// As after a change of its IPv4 address, until the roster has the new one.
TEST(NotAsked, ExcusesARelayThatHearsOnlyOverIpv6) {
  Exchange exchange = dual_stack_exchange(10);
  exchange.round_trip = [&](const Probe&) {
    return exchange.asked.back().family == kIpv6 ? std::optional(Milliseconds{30}) : std::nullopt;
  };
  exchange.run();
  EXPECT_EQ(exchange.count(kNotAsked), 10);
}

TEST(NotAsked, IsNotWonByTheFewPartnersWhoHaveAFamily) {
  ProbePlan plan = plan_of({0}, relays_from(1000, 10));
  plan.tasks[0].partners.back().endpoints = {{Ipv6{}, 1}};
  Exchange exchange(plan, plan_of(relays_from(1000, 10), {0}));
  exchange.round_trip = Exchange::only_first_answers;
  exchange.run();
  EXPECT_EQ(exchange.count(kSilent), 9);
}

TEST(NotAsked, IsNotWonBySilenceOnOneFamilyEvenByAllWhoHaveIt) {
  Exchange exchange = dual_stack_exchange(4);
  exchange.round_trip = [&](const Probe&) {
    return exchange.asked.back().family == kIpv4 ? std::optional(Milliseconds{30}) : std::nullopt;
  };
  exchange.run();
  const RoundTrip marked = RoundTrip::over_ipv4_only(Milliseconds{30});
  EXPECT_EQ(exchange.results->relays[0].round_trips, (std::vector{kTrue, marked, kTrue, marked}));
}

TEST(BrokenIpv6, LeavesARelayItsTimesOverIpv4) {
  for (const Families working : {kIpv4, kIpv6}) {
    ProbePlan plan = half_dual_stack(plan_of({0}, relays_from(1000, 40)));
    Exchange exchange(plan, half_dual_stack(plan_of(relays_from(1000, 40), {0})));
    exchange.round_trip = [&](const Probe& probe) {
      const bool is_answered = exchange.asked.back().family == working || probe.answerer.value % 2 == 0;
      return is_answered ? std::optional(Milliseconds{30}) : std::nullopt;
    };
    exchange.run();
    EXPECT_EQ(exchange.count(kTrue), 20);
    EXPECT_EQ(exchange.count(working == kIpv4 ? RoundTrip::over_ipv4_only(Milliseconds{30}) : kSilent), 20);
  }
}

TEST(DeadIpv4, LeavesARelayItsTimesOverIpv6IfThePlanSaysSo) {
  ProbePlan plan = half_dual_stack(plan_of({0}, relays_from(1000, 40)));
  plan.tells_ipv6_alone = true;
  Exchange exchange(plan, half_dual_stack(plan_of(relays_from(1000, 40), {0})));
  exchange.round_trip = [&](const Probe& probe) {
    const bool is_answered = exchange.asked.back().family == kIpv6 || probe.answerer.value % 2 == 0;
    return is_answered ? std::optional(Milliseconds{30}) : std::nullopt;
  };
  exchange.run();
  EXPECT_EQ(exchange.count(kTrue), 20);
  EXPECT_EQ(exchange.count(RoundTrip::over_ipv6_only(Milliseconds{30})), 20);
}

TEST(BrokenIpv6, TurnsNoSlowAnswerIntoSilence) {
  for (const Milliseconds time : {Milliseconds{326}, Milliseconds{340}, Milliseconds{1400}}) {
    ProbePlan plan = half_dual_stack(plan_of({0}, relays_from(1000, 40)));
    Exchange exchange(plan, half_dual_stack(plan_of(relays_from(1000, 40), {0})));
    exchange.round_trip = [&](const Probe& /*probe*/) {
      return exchange.asked.back().family == kIpv4 ? std::optional(time) : std::nullopt;
    };
    exchange.run();
    EXPECT_EQ(exchange.count(RoundTrip::over_ipv4_only(Microseconds{322'560})), 20);
    EXPECT_EQ(exchange.count(kSilent), 0);
  }
}

TEST(BrokenIpv6, ACopyOfAQuestionOverTheOtherFamilyNeitherStealsItsAnswerNorStandsForIt) {
  TestNode asker(half_dual_stack(plan_of({0}, {1001})));
  TestNode answerer(half_dual_stack(plan_of({1001}, {0})));
  FineTime now = kStart;
  for (int answered = 0; answered < 2; ++answered) {
    const OutgoingProbe question = asker.first_question(now);
    const Families family = family_of(question.to.ip);
    const Families other = family == kIpv4 ? kIpv6 : kIpv4;
    const FineTime later = now + Milliseconds{10};
    asker.prober.receive(answerer.prober.receive(question.bytes, other, now).value().bytes, other, later);
    EXPECT_EQ(asker.counts.of(ProbeEvent::kQuestionAnswered), answered);
    asker.prober.receive(answerer.prober.receive(question.bytes, family, now).value().bytes, family, later);
    EXPECT_EQ(asker.counts.of(ProbeEvent::kQuestionAnswered), answered + 1);
  }
}

TEST(BrokenIpv6, NeverMakesATimeShorter) {
  for (Microseconds time{1}; time < Seconds{2}; time += Microseconds{13}) {
    ASSERT_FALSE(RoundTrip::of(time).is_ipv4_only());
    const RoundTrip marked = RoundTrip::over_ipv4_only(time);
    ASSERT_TRUE(marked == kSilent ? time > Milliseconds{327}
                                  : marked.is_ipv4_only() && marked.unmarked().time() >= time);
  }
}

TEST(Nat, IsNoExcuseForASiblingThatNobodyAnswers) {
  Exchange exchange(plan_of({0, 1001}, {0, 1000, 1001, 1002}), plan_of({1000}, {0, 1001}));
  exchange.round_trip = [](const Probe& probe) {
    return probe.asker.value == 0 ? Exchange::only_first_answers(probe) : std::nullopt;
  };
  exchange.run();
  EXPECT_EQ(exchange.results->relays[0].round_trips, (std::vector{kTrue, kSilent, kSilent}));
}

TEST(Nat, DoesNotMakeRelaysOfOneNodeSilentToEachOther) {
  Exchange exchange(plan_of({0, 1001}, {0, 1000, 1001, 1002}), plan_of({1000}, {0, 1001}));
  exchange.round_trip = Exchange::only_first_answers;
  exchange.run();
  EXPECT_EQ(exchange.results->relays[0].round_trips, (std::vector{kTrue, RoundTrip::of({}), kSilent}));
}

TEST(LateStart, LeavesEveryPartnerATime) {
  Exchange exchange(1, 160, kStart + Seconds{57});
  exchange.run();
  ASSERT_GT(exchange.count(kTrue), 0);
  EXPECT_EQ(exchange.count(kNotAsked), 0);
}

TEST(LateStart, DoesNotLetASilentPartnerPassForNotAsked) {
  Exchange exchange(1, 160, kStart + Seconds{57});
  exchange.round_trip = Exchange::only_first_answers;
  exchange.run();
  EXPECT_EQ(exchange.count(kSilent), 159);
}

// A limit: 640 questions and the wait for their answers do not fit into two seconds at a relay's rate.
TEST(LateStart, InTheLastSecondsTimesAsManyAsFitAndSaysNothingOfTheRest) {
  Exchange exchange(1, 160, kStart + Seconds{58});
  exchange.run();
  // A quarter of the time is for the last answers, and random times need 15% of the rate as slack.
  const std::size_t fitting = Pacing{}.relay_questions_per_second * 3 / 2 / kLeastSamplesIfShort;
  EXPECT_LT(fitting, 160);
  EXPECT_GE(exchange.count(kTrue) + 1, fitting * 85 / 100);
  EXPECT_EQ(exchange.count(kTrue) + exchange.count(kNotAsked), 160);
}

TEST(LateStart, CountsOnItsOvertime) {
  Exchange exchange(1, 160, kStart + Seconds{59}, {}, 0, Seconds{3});
  exchange.run();
  EXPECT_EQ(exchange.count(kTrue), 160);
}

void run_a_millisecond_in_fifty(Exchange& exchange, FineTime until) {
  while (!exchange.results && exchange.now < until) {
    exchange.run(exchange.now + Milliseconds{1});
    exchange.now += Milliseconds{49};
  }
}

// It kept its partners' questions waiting too, and the rule takes a pair's slower time for the word of both.
TEST(Starved, ReportsNothing) {
  for (const std::size_t relays : {1, 10}) {
    Exchange exchange(relays, 80);
    run_a_millisecond_in_fifty(exchange, kStart + Seconds{59});
    exchange.run();
    EXPECT_EQ(exchange.count(kNotAsked), relays * 80);
    EXPECT_TRUE(exchange.near.prober.asker().shortfall().warning().contains("short of CPU"));
    KNOWN_BUG("busy-machines-report-nothing", exchange.count(kTrue) > 0);
  }
}

// So a flood must last for most of the probing to silence a witness.
TEST(Starved, ForHalfOfTheWindowStillReports) {
  Exchange exchange(1, 80);
  exchange.round_trip = Exchange::only_first_answers;
  run_a_millisecond_in_fifty(exchange, kStart + Seconds{30});
  exchange.run();
  EXPECT_EQ(exchange.count(kSilent), 79);
}

TEST(Starved, IsNotSaidOfANodeThatOnlyWaitsForItsOwnRate) {
  Exchange exchange(200, 10, kStart, {.machine_questions_per_second = 200});
  exchange.run();
  EXPECT_GT(exchange.count(kTrue), 1900);
}

TEST(NotAsked, IsSaidOfNobodyWhileTheFewestTurnsFitTheRate) {
  for (std::uint32_t seed = 0; seed < 10; ++seed) {
    Exchange exchange = dual_stack_exchange(160, kStart + Seconds{40}, {.relay_questions_per_second = 100}, seed);
    exchange.run();
    EXPECT_LE(exchange.busiest(Seconds{1}), 100 + kRelayClump + 1);
    EXPECT_EQ(exchange.count(kNotAsked), 0);
  }
}

TEST(NotAsked, IsNotWonByASecondAddressWhenTimeIsShort) {
  std::array<int, 2> left_out{};  // With one address, and with two.
  for (std::uint32_t seed = 0; seed < 10; ++seed) {
    Exchange exchange = dual_stack_exchange(160, kStart + Seconds{53}, {.relay_questions_per_second = 100}, seed);
    exchange.run();
    EXPECT_LE(exchange.busiest(Seconds{1}), 100 + kRelayClump + 1);
    const std::vector<RoundTrip>& reported = exchange.results->relays[0].round_trips;
    for (std::size_t partner = 0; partner < reported.size(); ++partner) {
      left_out[partner % 2] += reported[partner].asked() ? 0 : 1;
    }
  }
  EXPECT_GT(left_out[0], 300);
  EXPECT_NEAR(left_out[1], left_out[0], 60);
}

// The asker pauses at random, and its clock steps. Its partners answer, dawdle or stay silent as they please.
RC_GTEST_PROP(NotAsked, IsOnlyForPartnersThatGotTooFewTurns, (std::uint32_t seed)) {
  Exchange exchange = dual_stack_exchange(8, kStart, {}, seed);
  Random random(hash_of("test-conduct", seed), "conduct");
  exchange.round_trip = [&](const Probe& probe) -> std::optional<Nanoseconds> {
    if (probe.answerer.value == 1000) return Microseconds{1};
    if (random.below(8) < probe.answerer.value - 999) return std::nullopt;
    return Milliseconds{1 + random.below(3000)};
  };
  while (!exchange.results) {
    exchange.run(exchange.now + Milliseconds{random.below(2000)});
    exchange.now += Milliseconds{random.below(2000)};
    if (random.below(4) == 0) exchange.near.prober.asker().void_open_questions();
  }
  std::array<int, 8> turns{};
  for (const auto& [at, probe, family] : exchange.asked) turns[probe.answerer.value - 1000] += family == kIpv4 ? 1 : 0;
  RC_PRE(turns[0] >= kLeastSamplesIfShort);
  for (std::size_t partner = 0; partner < turns.size(); ++partner) {
    RC_ASSERT(exchange.results->relays[0].round_trips[partner].asked() == (turns[partner] >= kLeastSamplesIfShort));
  }
}

}  // namespace
}  // namespace not_asked_test
}  // namespace driftway
