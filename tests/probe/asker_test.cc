#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "tests/probe/exchange.h"
#include "tests/support/known_bug.h"

namespace driftway {
namespace asker_test {
namespace {

TEST(Asker, TakesTwelveFreshSamplesAcrossTheWindow) {
  Exchange exchange(2, 80);
  exchange.run();
  EXPECT_EQ(exchange.count(kTrue), 160);

  std::map<std::pair<RelayIndex, RelayIndex>, std::vector<FineTime>> times;
  std::set<Nonce> nonces;
  for (const auto& [at, probe, family] : exchange.asked) {
    times[{probe.asker, probe.answerer}].push_back(at);
    nonces.insert(probe.nonce);
  }
  EXPECT_EQ(nonces.size(), exchange.asked.size());
  for (const auto& [pair, asked] : times) {
    ASSERT_EQ(asked.size(), 12);
    EXPECT_GT(asked.back() - asked.front(), Seconds{36});
  }
  EXPECT_LT(exchange.busiest(Seconds{1}), 2 * 160 * 12 / 44);
}

TEST(Asker, DrawsItsTimesFromItsOwnSecret) {
  Exchange one(1, 5, kStart, {}, 1);
  Exchange other(1, 5, kStart, {}, 2);
  one.run();
  other.run();
  EXPECT_NE(one.asked[0].at, other.asked[0].at);
  EXPECT_NE(one.asked[0].probe.nonce, other.asked[0].probe.nonce);
}

TEST(Asker, ReportsEachPartnersLeastTimeInTheTasksOrderRoundedUp) {
  Exchange exchange(1, 3);
  std::map<RelayIndex, int> samples;
  exchange.round_trip = [&](const Probe& probe) {
    const Milliseconds queueing{++samples[probe.answerer] == 7 ? 0 : 500};
    return Milliseconds{probe.answerer.value - 999} + Nanoseconds{1} + queueing;
  };
  exchange.run();
  EXPECT_EQ(exchange.results->epoch, Epoch{7});
  EXPECT_EQ(exchange.results->relays[0].round_trips, (std::vector<RoundTrip>{{51}, {101}, {151}}));
}

TEST(Asker, MakesUpForALostPacketInASpareRound) {
  Exchange exchange(1, 1);
  exchange.round_trip = [&](const Probe&) {
    return exchange.asked.size() == 3 ? std::nullopt : std::optional(Milliseconds{30});
  };
  exchange.run();
  EXPECT_EQ(exchange.count(kTrue), 1);
  EXPECT_EQ(exchange.near.counts.of(ProbeEvent::kQuestionUnanswered), 1);
  EXPECT_EQ(exchange.near.counts.of(ProbeEvent::kQuestionAnswered), 12);
}

Exchange hourly_exchange(std::size_t partners) {
  return {plan_for({0}, relays_from(1000, partners), kStart, Seconds{3240}, made_up_endpoint),
          plan_for(relays_from(1000, partners), {0}, kStart, {}, made_up_endpoint)};
}

// With 12 turns, a seventh of these partners would look far away.
TEST(Asker, GoesOnAskingPartnersWhoseAnswersMostlyWait) {
  Exchange exchange = hourly_exchange(400);
  Random random(Digest{}, "waits");
  exchange.round_trip = [&](const Probe&) {
    return Milliseconds{30} + Microseconds{random.below(100) < 15 ? 0 : 2'000 + random.below(50'000)};
  };
  exchange.run();
  EXPECT_GE(exchange.count(kTrue), 392);
  EXPECT_LE(exchange.results_at, kStart + Seconds{3240});
}

TEST(Asker, APartnerWhoseAnswersNeverAgreeGetsOnlySoManyTurnsAndTakesNoneFromOthers) {
  Exchange exchange = hourly_exchange(2);
  std::map<std::uint32_t, int> turns;
  exchange.round_trip = [&](const Probe& probe) {
    const int turn = ++turns[probe.answerer.value];
    return Milliseconds{probe.answerer.value == 1000 ? 30 : 30 + 2 * turn};
  };
  exchange.run();
  EXPECT_EQ(turns[1000], kLeastSamples);
  EXPECT_EQ(turns[1001], kLeastSamples + kExtraTurns);
}

TEST(Asker, IsNotStarvedByABusySpellThatCoversItsExtraTurns) {
  Exchange exchange = hourly_exchange(20);
  std::map<std::uint32_t, int> turns;
  exchange.round_trip = [&](const Probe& probe) { return Milliseconds{30 + 2 * turns[probe.answerer.value]++}; };
  exchange.run(kStart + Seconds{2000});
  while (!exchange.results) {
    exchange.run(exchange.now + Milliseconds{1});
    exchange.now += Milliseconds{199};
  }
  EXPECT_EQ(exchange.count(kTrue), 20);
}

TEST(Asker, CallsAPartnerSilentAfterAskingInEveryRound) {
  Exchange exchange(1, 10);
  exchange.round_trip = Exchange::only_first_answers;
  exchange.run();
  EXPECT_EQ(exchange.count(kSilent), 9);
  EXPECT_EQ(exchange.asked.size(), 12 + 9 * 16);
}

TEST(Asker, SleepsWhileAQuestionIsOpenAndStillNoticesAStall) {
  Exchange exchange(1, 1);
  exchange.near.first_question(exchange.now);
  int wakes = 0;
  for (; exchange.near.counts.of(ProbeEvent::kQuestionUnanswered) == 0; ++wakes) {
    exchange.near.prober.next_question(exchange.near.prober.asker().wake_at());
  }
  EXPECT_LE(wakes, 2);
  EXPECT_EQ(exchange.near.counts.of(ProbeEvent::kStall), 0);
  exchange.now = exchange.near.prober.asker().wake_at() + Seconds{1};
  exchange.run();
  EXPECT_EQ(exchange.near.counts.of(ProbeEvent::kStall), 1);
}

TEST(Asker, IgnoresAnswersThatWereInFlightWhenTheClockStepped) {
  Exchange exchange(1, 10);
  exchange.round_trip = [&](const Probe&) {
    if (exchange.asked.size() != 20) return Milliseconds{30};
    exchange.near.prober.asker().void_open_questions();
    return Milliseconds{1};
  };
  exchange.run();
  EXPECT_EQ(exchange.count(kTrue), 10);
}

TEST(Asker, CatchesUpAfterAPauseWithoutFiringItsBacklog) {
  Exchange exchange(10, 80);
  exchange.run(kStart + Seconds{5});
  exchange.now += Seconds{20};
  const std::size_t before = exchange.asked.size();
  exchange.run(exchange.now + Milliseconds{1});
  EXPECT_LE(exchange.asked.size() - before, kMachineClump);
  exchange.run();
  EXPECT_EQ(exchange.count(kTrue), 800);
  EXPECT_LT(exchange.busiest(Seconds{1}), 800 * 12 / 44 * 5 / 2);
}

TEST(Asker, SaysNotAskedOnlyIfItsRatesDoNotFitTheFewestTurnsIntoWhatIsLeftAfterAPause) {
  for (const Seconds pause : {Seconds{44}, Seconds{48}}) {
    Exchange exchange(1, 80, kStart, {.relay_questions_per_second = 100});
    exchange.round_trip = Exchange::only_first_answers;
    exchange.run(kStart + Seconds{10});
    exchange.now += pause;
    exchange.run();
    std::array<int, 80> turns{};
    for (const Exchange::Asked& each : exchange.asked) ++turns.at(each.probe.answerer.value - 1000);
    for (std::size_t partner = 1; partner < turns.size(); ++partner) {
      const bool had_enough = turns[partner] >= kLeastSamplesIfShort;
      EXPECT_EQ(exchange.results->relays[0].round_trips[partner], had_enough ? kSilent : kNotAsked);
    }
    EXPECT_EQ(exchange.count(kNotAsked) == 0, pause == Seconds{44});
  }
}

TEST(Asker, GivesWhatIsLeftAfterAPauseToSomePartnersIfItIsTooLittleForAll) {
  Exchange exchange(1, 80, kStart, {.relay_questions_per_second = 100});
  exchange.run(kStart + Seconds{2});
  exchange.now += Seconds{54};
  exchange.run();
  EXPECT_GT(exchange.count(kTrue), 40);
  EXPECT_EQ(exchange.count(kTrue) + exchange.count(kNotAsked), 80);
  EXPECT_LE(exchange.busiest(Seconds{1}), 100 + kRelayClump);
}

TEST(Asker, AfterSleepingThroughMostOfTheWindowAsksNoFasterThanALateStarter) {
  Exchange woken(10, 80);
  woken.run(kStart + Seconds{5});
  woken.now += Seconds{45};
  woken.run();
  Exchange late(10, 80, kStart + Seconds{50});
  late.run();
  EXPECT_EQ(woken.count(kTrue), 800);
  EXPECT_LE(woken.busiest(Seconds{1}), late.busiest(Seconds{1}));
}

// As on a machine whose cores are all taken: each turn on a core lets one clump out.
TEST(Asker, MakesUpForHavingRunOnlyNowAndThen) {
  Exchange exchange(10, 80);
  while (exchange.now < kStart + Seconds{52}) {
    exchange.run(exchange.now + Milliseconds{1});
    exchange.now += Milliseconds{600};
  }
  exchange.run();
  EXPECT_GT(exchange.near.counts.of(ProbeEvent::kBurstSkipped), 800);
  EXPECT_EQ(exchange.count(kTrue), 800);
}

TEST(Asker, GoesIntoOvertimeOnlyIfItIsBehind) {
  const SteadyTime ends = kStart + Exchange::kWindow;
  for (const Seconds pause : {Seconds{0}, Seconds{20}, Seconds{57}, Seconds{70}}) {
    Exchange exchange(2, 80, kStart, {}, 0, Seconds{10});
    exchange.round_trip = [](const Probe& probe) {
      return probe.answerer.value == 1000 ? std::nullopt : std::optional(Milliseconds{30});
    };
    exchange.run(kStart + Seconds{5});
    exchange.now += pause;
    const FineTime woke = exchange.now;
    exchange.run();
    EXPECT_EQ(exchange.count(kTrue), pause < Seconds{70} ? 158 : 0);
    EXPECT_EQ(exchange.count(kSilent), pause < Seconds{70} ? 2 : 0);
    EXPECT_LE(exchange.results_at, std::max<FineTime>(woke, ends + Seconds{10}));
    EXPECT_EQ(exchange.results_at > ends, pause > Seconds{20});
  }
}

TEST(Asker, WaitsInOvertimeForTheLastSampleOfAShortWindow) {
  Exchange exchange(1, 20, kStart + Seconds{57}, {}, 0, Seconds{2});
  exchange.round_trip = Exchange::only_first_answers;
  exchange.run();
  EXPECT_EQ(exchange.count(kSilent), 19);
}

TEST(Asker, TakesNoOvertimeForSilentPartners) {
  Exchange exchange(1, 10, kStart, {}, 0, Seconds{10});
  exchange.round_trip = Exchange::only_first_answers;
  exchange.run();
  EXPECT_EQ(exchange.results_at, kStart + Exchange::kWindow);
}

TEST(Asker, StartingLateAsksFewerPartnersProperlyWithinTheMachinesRate) {
  Exchange exchange(10, 80, kStart + Seconds{50}, {.machine_questions_per_second = 500});
  exchange.run();
  EXPECT_LE(exchange.busiest(Seconds{1}), 500 + kMachineClump);
  EXPECT_GT(exchange.count(kTrue), 200);
  EXPECT_EQ(exchange.count(kTrue) + exchange.count(kNotAsked), 800);
}

TEST(Asker, KeepsARelaysRate) {
  Exchange exchange(1, 160, kStart + Seconds{50}, {.relay_questions_per_second = 100});
  exchange.run();
  EXPECT_LE(exchange.busiest(Seconds{1}), 100 + kRelayClump);
  EXPECT_GT(exchange.count(kTrue), 40);
}

TEST(Asker, StartingAfterTheWindowYieldsNotAskedOnce) {
  Exchange exchange(1, 3, kStart + Seconds{61});
  exchange.run();
  EXPECT_EQ(exchange.count(kNotAsked), 3);
  EXPECT_TRUE(exchange.asked.empty());
  EXPECT_FALSE(exchange.near.prober.asker().take_results(kStart + Seconds{62}));
  EXPECT_EQ(exchange.near.prober.asker().wake_at(), FineTime::max());
}

TEST(Asker, AnEmptyWindowYieldsNothing) {
  Exchange exchange(1, 3);
  EXPECT_FALSE(exchange.far.prober.next_question(kStart));
  EXPECT_FALSE(exchange.far.prober.asker().take_results(kStart + Seconds{1}));
}

// A pause loses the answers that were on their way, as a full buffer or a frozen machine would.
RC_GTEST_PROP(Asker, PausesNeverMakeAnAnsweringPartnerSilentOrSlow, ()) {
  Exchange exchange(1, 4, kStart, {}, *rc::gen::arbitrary<std::uint32_t>());
  const auto lengths = rc::gen::resize(rc::kNominalSize, rc::gen::inRange(0, 4000));
  while (!exchange.results) {
    exchange.run(exchange.now + Milliseconds{*lengths / 4});
    if (exchange.results) break;
    exchange.now += kLongestDelay + Milliseconds{1 + *lengths / 8};
    exchange.answers.clear();
  }
  RC_ASSERT(exchange.count(kTrue) + exchange.count(kNotAsked) == 4U);
}

// The partners ask at the same pace, so the line carries an answer of this node's for each of its questions.
bool times_a_large_nodes_pairs_well(Microseconds for_two_packets) {
  constexpr Milliseconds kLongestQueue{50};
  const auto hosted = relays_from(0, 120);
  const auto partners = relays_from(1000, 86);
  Exchange exchange(plan_for(hosted, partners, kStart, Seconds{11}, made_up_endpoint),
                    plan_for(partners, hosted, kStart, {}, made_up_endpoint));
  FineTime free_at;
  exchange.round_trip = [&](const Probe&) -> std::optional<Nanoseconds> {
    const Nanoseconds queued = std::max(free_at, exchange.now) - exchange.now;
    if (queued > kLongestQueue) return std::nullopt;
    free_at = exchange.now + queued + for_two_packets;
    return Milliseconds{30} + queued;
  };
  exchange.run();
  std::size_t close = 0;
  for (const RelayResults& relay : exchange.results.value().relays) {
    close += std::ranges::count_if(relay.round_trips, [](RoundTrip time) {
      return time.answered() && time.units <= RoundTrip::of(Milliseconds{31}).units;
    });
  }
  return exchange.count(kSilent) <= 1 && close >= 120 * 86 * 95 / 100;
}

TEST(ShortWindow, LeavesALargeNodesLineFreeForSomeOfEachPairsTurns) {
  EXPECT_TRUE(times_a_large_nodes_pairs_well(Microseconds{139}));  // At 12 Mbit/s, with their frames.
}

TEST(ShortWindow, LeavesALineOfHalfThatFreeToo) {
  KNOWN_BUG("short-epochs-fill-a-large-nodes-line", times_a_large_nodes_pairs_well(Microseconds{278}));
}

}  // namespace
}  // namespace asker_test
}  // namespace driftway
