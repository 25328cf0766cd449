#include <gtest/gtest.h>

#include "tests/probe/exchange.h"

namespace driftway {
namespace paused_machine_test {
namespace {

// A liar's round trips are the long ones, so to lose just those is to lose the evidence against it. In the lab, the
// machine that pauses also holds the answers that are on their way.
TEST(PausedMachine, DoesNotLoseItsFarPartnersAndKeepTheNear) {
  constexpr Milliseconds kPause{260};
  Exchange exchange(1, 40);
  exchange.round_trip = [](const Probe& probe) { return Milliseconds{probe.answerer.value % 2 == 0 ? 2 : 200}; };
  while (!exchange.results) {
    exchange.run(exchange.now + Milliseconds{180});
    exchange.now += kPause;
    for (auto& [at, answer] : std::exchange(exchange.answers, {})) exchange.answers.emplace(at + kPause, answer);
  }
  EXPECT_EQ(std::ranges::count_if(exchange.results.value().relays.at(0).round_trips, &RoundTrip::answered), 40);
}

TEST(ShortenedWindow, EndsInTimeAndKeepsItsSamples) {
  Exchange exchange(1, 40);
  exchange.run(kStart + Exchange::kWindow / 2);
  const FineTime ends = kStart + 7 * Exchange::kWindow / 8;
  exchange.near.prober.asker().shorten(ends, ends);
  exchange.run(ends + Milliseconds{1});
  EXPECT_EQ(std::ranges::count_if(exchange.results.value().relays.at(0).round_trips, &RoundTrip::answered), 40);
}

}  // namespace
}  // namespace paused_machine_test
}  // namespace driftway
