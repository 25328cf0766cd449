#include "client/renewal.h"

#include <gmock/gmock.h>

#include "tests/client/mirror.h"

namespace driftway::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

// The network ran on for two months after its genesis file was made.
class RenewalTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (int epoch = 0; epoch < 8; ++epoch) chain.close();
    start.in_office_at -= std::chrono::days{60};
  }

  // A node with "lags" in its name shows an earlier committee, as one that holds only that one's keys would.
  std::string outcome(const std::vector<std::string>& nodes, const std::string& proxy = "") {
    client::BlockingTransport transport([&](const std::string& node, const std::string& path) {
      return Mirror(chain, {node.contains("lags") ? 3U : 7U})(path);
    });
    try {
      return fmt::format("from {}", client::renewed(start, nodes, transport, proxy, now).term_start.value);
    } catch (const Error& cause) {
      return cause.what();
    }
  }

  Chain chain{small_genesis(30, 4)};
  WallTime now = chain.network->genesis.first_close + 8h;
  client::Checkpoint start = client::Checkpoint::of(*chain.network);
};

TEST_F(RenewalTest, AYoungCheckpointNeedsNobodysWord) {
  start = client::Checkpoint::of(*chain.network);
  EXPECT_EQ(outcome({"http://a.test"}), "from 6");
}

TEST_F(RenewalTest, AnOldOneTakesTheWordOfANodeOnThisMachine) {
  EXPECT_EQ(outcome({"http://127.0.0.1:7401"}), "from 6");
  EXPECT_THAT(outcome({"http://127.0.0.1:7401"}, "tor:9050"), HasSubstr("(found 0)"));
  EXPECT_THAT(outcome({"http://127.0.0.1@a.test", "http://localhost.a.test"}), HasSubstr("(found 0)"));
}

TEST_F(RenewalTest, OrOfThreeAuthenticatedHosts) {
  EXPECT_THAT(outcome({"https://a.test"}), HasSubstr("(found 1)"));
  EXPECT_THAT(outcome({"https://a.test", "https://A.test.:444/x", "https://b.test", "c.test"}), HasSubstr("(found 2)"));
  EXPECT_EQ(outcome({"https://a.test", "HTTPS://b.test", "c.onion"}, "tor:9050"), "from 6");
}

TEST_F(RenewalTest, AnOnionNameProvesNothingUnlessTheProxyResolvesIt) {
  const std::vector<std::string> onions{"a.onion", "b.onion", "http://c.onion"};
  for (const char* proxy : {"", "socks5://tor:9050", "socks4://tor:9050", "http://squid:3128"}) {
    EXPECT_THAT(outcome(onions, proxy), HasSubstr("(found 0)")) << proxy;
  }
  EXPECT_EQ(outcome(onions, "socks5h://tor:9050"), "from 6");
}

TEST_F(RenewalTest, ASlowClockDoesNotMakeAnOldCommitteeYoung) {
  now -= std::chrono::days{40};
  EXPECT_THAT(outcome({"http://a.test"}), HasSubstr("clock"));
}

TEST_F(RenewalTest, OneDissentingNodeStopsIt) {
  EXPECT_THAT(outcome({"https://a.test", "https://b.test", "https://c.test", "https://lags.test"}),
              HasSubstr("different committees"));
  EXPECT_THAT(outcome({"https://lags.test", "localhost"}), HasSubstr("different committees"));
}

}  // namespace
}  // namespace driftway::testing
