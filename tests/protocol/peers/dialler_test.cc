#include "protocol/peers/peers.h"

#include <gtest/gtest.h>

#include "tests/roster/founders.h"

namespace driftway::testing {
namespace dialler_test {
namespace {

using namespace std::chrono_literals;

// A node without relays, in an hourly network. Some of its peers hang up at once, and the others keep their links.
class HungUpOn : public ::testing::Test {
 protected:
  // Returns the longest time for which it dialled none of those that hang up.
  Milliseconds longest_rest(std::uint32_t relays, Stage stage, const std::function<bool(std::size_t)>& hangs_up) {
    const auto network = std::make_shared<const Network>(small_genesis(relays, 4));
    const NodeSettings settings;
    Outbox outbox{Timeouts(1h), {}};
    Peers peers{outbox, settings, std::make_shared<const Context>(network, first_state(network->genesis))};
    std::map<Endpoint, std::size_t> order;
    std::uint64_t links = 0;
    Milliseconds longest{};
    for (Seconds now = 1s, last = 1s; now < 20min; ++now) {
      outbox.begin({{}, SteadyTime{now}});
      for (const LinkId link : peers.where([](const Progress&) { return true; })) peers.on_message(link, Progress{});
      peers.advance({.stage = stage});
      for (const Endpoint& endpoint : outbox.end().dials) {
        const LinkId link{++links};
        peers.on_opened({link, endpoint});
        peers.on_message(link, Hello{.network = network->id, .session = links});
        peers.on_message(link, Progress{});
        if (!hangs_up(order.try_emplace(endpoint, order.size()).first->second)) continue;
        peers.on_closed(link);
        last = now;
      }
      longest = std::max<Milliseconds>(longest, now - last);
    }
    return longest;
  }

  static bool only_the_first(std::size_t peer) { return peer == 0; }
};

TEST_F(HungUpOn, ANodeThatLacksNeighboursDialsAgainWithinAMinute) {
  EXPECT_LT(longest_rest(4, Stage::kOpen, [](std::size_t) { return true; }), 1min);
  EXPECT_LT(longest_rest(4, Stage::kOpen, only_the_first), 1min);
}

TEST_F(HungUpOn, SoDoesOneWhoseEpochIsOverdue) { EXPECT_LT(longest_rest(100, Stage::kClosed, only_the_first), 1min); }

TEST_F(HungUpOn, AnyOtherSparesAFullNode) { EXPECT_GT(longest_rest(100, Stage::kOpen, only_the_first), 4min); }

}  // namespace
}  // namespace dialler_test
}  // namespace driftway::testing
