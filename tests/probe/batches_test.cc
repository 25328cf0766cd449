#include "probe/batches.h"

#include <gtest/gtest.h>

#include <set>

#include "tests/probe/exchange.h"

namespace driftway {
namespace batches_test {
namespace {

Endpoint at_machine(std::uint32_t machine) { return {Ipv4{{10, 0, 0, static_cast<std::uint8_t>(machine)}}, 1}; }

// Relays 0 to 99 share machine 0, and each of the others has its own.
std::vector<ProbePair> pairs_with_one_large_partner() {
  std::vector<ProbePair> pairs;
  for (std::uint32_t pair = 0; pair < 2400; ++pair) {
    const std::uint32_t remote = pair % 300;
    pairs.push_back({.remote = {remote}, .endpoints = {at_machine(remote < 100 ? 0 : remote - 99)}});
  }
  return pairs;
}

TEST(Batches, GoToALargeMachineTogetherAndToSmallOnesApart) {
  const std::vector<ProbePair> pairs = pairs_with_one_large_partner();
  Random random(hash_of("test-batches"), "batches");
  const std::vector<std::uint32_t> batches = draw_batches(pairs, 4, 1, random).front().by_pair;
  std::map<std::uint32_t, std::multiset<IpAddress>> addresses;
  for (std::size_t pair = 0; pair < pairs.size(); ++pair) addresses[batches[pair]].insert(pairs[pair].endpoints[0].ip);

  int with_a_small_machine_twice = 0;
  for (const auto& [batch, each] : addresses) {
    ASSERT_EQ(each.size(), 4);
    const std::size_t large = each.count(at_machine(0).ip);
    EXPECT_TRUE(large == 0 || large == 4);
    if (large == 0 && std::set(each.begin(), each.end()).size() < 4) ++with_a_small_machine_twice;
  }
  EXPECT_LT(with_a_small_machine_twice, 25) << "by chance, 10 of the 400";
}

// The questions that left within 10 µs of each other, by their pairs.
std::vector<std::vector<std::pair<RelayIndex, RelayIndex>>> clumps_of(const Exchange& exchange) {
  std::vector<std::vector<std::pair<RelayIndex, RelayIndex>>> clumps;
  FineTime last;
  for (const auto& [at, probe, family] : exchange.asked) {
    if (at - std::exchange(last, at) > Microseconds{10}) clumps.emplace_back();
    clumps.back().emplace_back(probe.asker, probe.answerer);
  }
  return clumps;
}

TEST(Batches, AreNotUsedByASmallNode) {
  Exchange exchange(40, 2);
  exchange.run();
  EXPECT_NEAR(clumps_of(exchange).size(), 80 * 12, 3);
}

TEST(Batches, LeaveTogetherInAFreshOrderWithOneTurnOfEachPair) {
  Exchange exchange(200, 2);
  exchange.run();
  EXPECT_EQ(exchange.count(kTrue), 400);
  const auto clumps = clumps_of(exchange);
  EXPECT_NEAR(clumps.size(), 50 * 12, 30);
  std::set<std::pair<RelayIndex, RelayIndex>> leaders;
  for (const auto& clump : clumps) {
    EXPECT_EQ(std::set(clump.begin(), clump.end()).size(), clump.size());
    leaders.insert(clump.front());
  }
  EXPECT_GT(leaders.size(), 400 * 2 / 3) << "by chance, 80% lead at least once";
}

TEST(Batches, TellNoPartnerWhenAllTheQuestionsOfAnotherLeave) {
  Exchange exchange(100, 20);
  exchange.run();
  std::map<std::array<RelayIndex, 4>, int> shared_times;
  int most = 0;
  for (const auto& clump : clumps_of(exchange)) {
    for (const auto& [asker, answerer] : clump) {
      for (const auto& [other_asker, other] : clump) {
        if (answerer != other) most = std::max(most, ++shared_times[{asker, answerer, other_asker, other}]);
      }
    }
  }
  EXPECT_GT(most, 0);
  EXPECT_LT(most, kLeastSamples / 2);
}

TEST(Batches, StayWithinTheMachinesRateAndTogetherAfterAPause) {
  Exchange exchange(600, 2, kStart, {.machine_questions_per_second = 1000});
  exchange.run(kStart + Seconds{5});
  exchange.now += Seconds{15};
  exchange.run();
  EXPECT_EQ(exchange.count(kTrue), 1200);
  EXPECT_LE(exchange.busiest(Milliseconds{1}), kMachineClump + 1);
  EXPECT_LE(exchange.busiest(Milliseconds{100}), kMachineClump + 100);
  EXPECT_LT(clumps_of(exchange).size(), exchange.asked.size() / (kLargestBatch / 2));
}

TEST(Batches, DoNotLetASilentPartnerCostAnotherItsTurns) {
  Exchange exchange(200, 3);
  exchange.round_trip = Exchange::only_first_answers;
  exchange.run();
  EXPECT_EQ(exchange.count(kTrue), 200);
  EXPECT_EQ(exchange.count(kSilent), 400);
  EXPECT_EQ(exchange.asked.size(), 200 * 12 + 400 * 16);
}

}  // namespace
}  // namespace batches_test
}  // namespace driftway
