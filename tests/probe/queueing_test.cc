// Waits that a node's own host or line adds, and that its probe thread cannot feel.
#include <gmock/gmock.h>

#include "tests/probe/exchange.h"
#include "tests/support/known_bug.h"

namespace driftway {
namespace queueing_test {
namespace {

using ::testing::HasSubstr;

constexpr std::size_t kPartners = 80;
constexpr std::uint32_t kFirstOther = 1012;  // The twelve before it are the strangers.
constexpr Milliseconds kPath{30};

Exchange exchange_of(std::size_t relays, FineTime joins = kStart) {
  ProbePlan asking =
      plan_for(relays_from(0, relays), relays_from(1000, kPartners), kStart, Exchange::kWindow, made_up_endpoint);
  for (ProbeTask& task : asking.tasks) {
    for (ProbePartner& partner : task.partners) partner.is_stranger = partner.relay.value < kFirstOther;
  }
  return {asking, plan_for(relays_from(1000, kPartners), relays_from(0, relays), kStart, {}, made_up_endpoint), joins};
}

// It passes so many questions a second, and drops what would wait longer than its queue.
void put_behind_a_tunnel(Exchange& exchange, int per_second, Milliseconds queue = Milliseconds{300}) {
  exchange.round_trip = [&exchange, per_second, queue, free_at = FineTime{}](const Probe&) mutable {
    const Nanoseconds wait = std::max(free_at, exchange.now) - exchange.now;
    if (wait > queue) return std::optional<Nanoseconds>{};
    free_at = exchange.now + wait + Nanoseconds{Seconds{1}} / per_second;
    return std::optional(kPath + wait);
  };
}

// Each answer of these partners waits at random, for up to `longest`.
void delay(Exchange& exchange, Milliseconds longest, std::uint32_t first_partner = 0) {
  exchange.round_trip = [=, dice = Random(Digest{}, "waits")](const Probe& probe) mutable {
    return kPath + (probe.answerer.value < first_partner ? 0 : dice.below(1000)) * Nanoseconds{longest} / 1000;
  };
}

std::size_t count_within(const Exchange& exchange, Milliseconds excess) {
  std::size_t found = 0;
  for (const RelayResults& relay : exchange.results.value().relays) {
    found += std::ranges::count_if(relay.round_trips,
                                   [&](RoundTrip trip) { return trip.answered() && trip.time() <= kPath + excess; });
  }
  return found;
}

std::string warning_of(Exchange& exchange) { return exchange.near.prober.asker().shortfall().warning(); }

// The node's usual pace is 570 questions a second.
TEST(Queueing, ANodeWhoseProbesFillItsTunnelSlowsDownUntilTheyAreTrue) {
  for (const int per_second : {560, 530, 400}) {
    Exchange exchange = exchange_of(30);
    put_behind_a_tunnel(exchange, per_second);
    exchange.run();
    EXPECT_GT(count_within(exchange, Milliseconds{2}), 30 * kPartners * 97 / 100) << per_second;
    EXPECT_EQ(exchange.near.counts.of(ProbeEvent::kSlowdown), 1);
    EXPECT_LE(exchange.results_at, kStart + Exchange::kWindow);
    EXPECT_EQ(warning_of(exchange), "");
  }
}

TEST(Queueing, SoDoesOneWhoseAnswersComeTooLateToCount) {
  Exchange exchange = exchange_of(30);
  put_behind_a_tunnel(exchange, 350, Seconds{2});
  exchange.run();
  EXPECT_GT(count_within(exchange, Milliseconds{3}), 30 * kPartners * 9 / 10);
}

TEST(Queueing, SlowingDownLeavesNobodyUnaskedHoweverLateTheStart) {
  for (const int seconds_late : {0, 40, 55, 58}) {
    Exchange exchange = exchange_of(30, kStart + Seconds{seconds_late});
    delay(exchange, Milliseconds{10});
    exchange.run();
    EXPECT_EQ(exchange.near.counts.of(ProbeEvent::kSlowdown), 1) << seconds_late;
    EXPECT_EQ(exchange.count(kNotAsked), 0) << seconds_late;
  }
}

TEST(Queueing, ANodeWarnsIfSlowingDownDoesNotHelp) {
  Exchange exchange = exchange_of(30);
  delay(exchange, Milliseconds{12});
  exchange.run();
  EXPECT_THAT(warning_of(exchange), HasSubstr("still waited in a queue"));
}

TEST(Queueing, ANodeThatAsksSeldomAsksMoreInstead) {
  Exchange exchange = exchange_of(1);
  delay(exchange, Milliseconds{12});
  exchange.run();
  EXPECT_GE(exchange.asked.size(), kLeastSamples * kPartners);
  EXPECT_EQ(exchange.count(kNotAsked), 0);
  EXPECT_EQ(warning_of(exchange), "");
}

TEST(Queueing, TimesThatAllWaitedAreNotReported) {
  for (const std::size_t relays : {1, 30}) {
    Exchange exchange = exchange_of(relays);
    delay(exchange, Milliseconds{400});
    exchange.run();
    EXPECT_EQ(exchange.count(kNotAsked), relays * kPartners);
    EXPECT_THAT(warning_of(exchange), HasSubstr("It reports no times"));
  }
}

TEST(Queueing, NorAreTheFewThatGotThroughAFullQueue) {
  Exchange exchange = exchange_of(30);
  exchange.round_trip = [dice = Random(Digest{}, "waits")](const Probe&) mutable {
    return dice.below(16) == 0 ? std::optional(Milliseconds{500 + dice.below(900)}) : std::nullopt;
  };
  exchange.run();
  EXPECT_EQ(exchange.count(kNotAsked), 30 * kPartners);
}

TEST(Queueing, AllOtherPartnersAndAThirdOfTheStrangersCanNeitherSilenceNorSlowAWitness) {
  for (const std::size_t relays : {1, 30}) {
    Exchange exchange = exchange_of(relays);
    delay(exchange, Milliseconds{400}, kFirstOther - 4);
    exchange.run();
    EXPECT_EQ(exchange.count(kNotAsked), 0);
    EXPECT_EQ(exchange.near.counts.of(ProbeEvent::kSlowdown), 0);
  }
}

TEST(Queueing, NorCanAllItsStrangersAloneSilenceIt) {
  Exchange exchange = exchange_of(1);
  delay(exchange, Milliseconds{400});
  exchange.round_trip = [delayed = exchange.round_trip](const Probe& probe) {
    return probe.answerer.value < kFirstOther ? delayed(probe) : kPath;
  };
  exchange.run();
  EXPECT_EQ(exchange.count(kNotAsked), 0);
}

// The queue is kept full by other traffic.
TEST(Queueing, AQueueThatNeverShortensLooksLikeDistance) {
  Exchange exchange = exchange_of(1);
  exchange.round_trip = [](const Probe&) { return kPath + Milliseconds{100}; };
  exchange.run();
  KNOWN_BUG("a-steady-queue-looks-like-distance", exchange.count(kNotAsked) + exchange.count(kTrue) == kPartners);
}

TEST(Queueing, SilentStrangersDoNotLeaveTheSayToTheRest) {
  Exchange exchange = exchange_of(30);
  delay(exchange, Milliseconds{400});
  exchange.round_trip = [delayed = exchange.round_trip](const Probe& probe) {
    return probe.answerer.value < kFirstOther - 2 ? std::nullopt : delayed(probe);
  };
  exchange.run();
  EXPECT_EQ(exchange.count(kNotAsked), 0);
}

}  // namespace
}  // namespace queueing_test
}  // namespace driftway
