#include "client/system/vouching.h"

#include <gmock/gmock.h>

#include "http/client/url_text.h"
#include "tests/client/mirror.h"

namespace driftway::testing {
namespace renewal_test {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

class Web : public client::BlockingTransport {
 public:
  using BlockingTransport::BlockingTransport;

  void start(std::size_t id, const std::string& source, const std::string& path) override {
    const auto moved = senders.lower_bound(source);
    const bool is_moved = moved != senders.end() && (source + path).starts_with(moved->first);
    sender_ = is_moved ? moved->second : client::Sender{.host = host_of(source)};
    BlockingTransport::start(id, source, path);
  }
  std::optional<client::Reply> wait(SteadyTime until) override {
    std::optional<client::Reply> reply = BlockingTransport::wait(until);
    if (reply) reply->sender = sender_;
    return reply;
  }

  std::map<std::string, client::Sender> senders;  // By the start of a URL, where that is not the host that it names.

 private:
  client::Sender sender_;
};

// The network ran on for two months after its genesis file was made.
class RenewalTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (int epoch = 0; epoch < 8; ++epoch) chain.close();
    start.in_office_at -= std::chrono::days{60};
  }

  // A node with "lags" in its name shows an earlier committee, as one that holds only that one's keys would.
  // One with "forges" in it, or at port 82, shows `forged`.
  std::string outcome(const std::vector<Url>& nodes, const std::string& proxy = "") {
    Web transport([&](const std::string& node, const std::string& path) {
      if (node.contains(":81")) throw Error("it is gone");
      if (node.contains("forges") || node.contains(":82")) return Mirror(forged, forged.context->epoch() - 1)(path);
      return Mirror(chain, {node.contains("lags") ? 3U : 7U})(path);
    });
    transport.senders = senders;
    try {
      return fmt::format(
          "from {}",
          client::renewed(start, nodes, transport, Egress({.proxy = proxy}, {}), now).checkpoint.term_start.value);
    } catch (const Error& cause) {
      return cause.what();
    }
  }

  std::map<std::string, client::Sender> senders;
  Chain chain{small_genesis(30, 4)};
  Chain forged{small_genesis(30, 4)};
  WallTime now = chain.network->genesis.first_close + 12h;
  client::Checkpoint start = client::Checkpoint::of(*chain.network);
};

TEST_F(RenewalTest, AYoungCheckpointNeedsNobodysWord) {
  start = client::Checkpoint::of(*chain.network);
  EXPECT_EQ(outcome({"http://a.test"}), "from 6");
}

TEST_F(RenewalTest, NamesAnEarlierCommitteeWhileClientsMayHoldAValidVerdictOfIts) {
  now -= 4h;
  EXPECT_EQ(outcome({"https://a.test", "https://b.test", "https://c.test"}), "from 2");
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

TEST_F(RenewalTest, CountsWhoAnsweredAndNotWhoWasAsked) {
  const std::vector<Url> nodes{"https://a.test", "https://b.test", "https://c.test"};
  senders = {{"https://b.test", {"a.test"}}, {"https://c.test", {"a.test"}}};
  EXPECT_THAT(outcome(nodes), HasSubstr("and 1 did: a.test."));
  senders = {{"https://c.test/v1/handovers", {"d.test"}}};
  EXPECT_THAT(outcome(nodes), HasSubstr("and 2 did: a.test and b.test."));
  senders = {{"https://a.test", {"a.test", "192.0.2.1"}}, {"https://b.test", {"b.test", "192.0.2.1"}}};
  EXPECT_THAT(outcome(nodes), HasSubstr("and 2 did: a.test and c.test."));
  senders = {{"https://c.test", {"www.c.test"}}};
  EXPECT_EQ(outcome(nodes), "from 6");
}

TEST_F(RenewalTest, ARedirectThatAnyoneOnThePathCouldSendMakesNoVoucher) {
  senders = {{"https://c.test", {"a.test"}}, {"http://d.test", {"d.test"}}};
  EXPECT_THAT(outcome({"https://a.test", "https://b.test", "https://c.test", "http://d.test"}), HasSubstr("and 2 did"));
}

TEST_F(RenewalTest, AnOnionNameProvesNothingUnlessTheProxyResolvesIt) {
  const std::vector<Url> onions{"a.onion", "b.onion", "http://c.onion"};
  for (const char* proxy : {"", "http://squid:3128"}) {
    EXPECT_THAT(outcome(onions, proxy), HasSubstr("(found 0)")) << proxy;
  }
  for (const auto& [proxy, used] : {std::pair("socks5h://tor:9050", "socks5h://tor:9050"),
                                    {"SOCKS5://a:b@tor:9050", "socks5h://a:b@tor:9050"},
                                    {"socks4://tor:9050", "socks4a://tor:9050"},
                                    {"socks://tor:9050", "socks4a://tor:9050"}}) {
    EXPECT_EQ(Egress({.proxy = proxy}, {}).way_to(onions[0]).proxy.url, used);
    EXPECT_EQ(outcome(onions, proxy), "from 6");
  }
}

TEST_F(RenewalTest, NamesInOneDomainCountOnce) {
  EXPECT_THAT(outcome({"a.onion", "b.a.onion", "c.b.a.onion"}, "tor:9050"), HasSubstr("(found 1)"));
  EXPECT_THAT(outcome({"https://a.one.test", "https://b.one.test", "https://two.test"}), HasSubstr("(found 2)"));
  EXPECT_EQ(outcome({"https://192.0.2.1", "https://198.18.2.1", "https://[2001:db8::1]"}), "from 6");
}

TEST_F(RenewalTest, ASlowClockDoesNotMakeAnOldCommitteeYoung) {
  now -= std::chrono::days{40};
  EXPECT_THAT(outcome({"http://a.test"}), HasSubstr("clock"));
}

class ForgedRenewalTest : public RenewalTest {
 protected:
  ForgedRenewalTest() {
    for (int block = 0; block < 20; ++block) {  // One is honest, and the others are gone or the forger's.
      start.mirrors.push_back({parse_addresses(fmt::format("10.0.{}.1", block)),
                               static_cast<std::uint16_t>(block == 0 ? 80 : 81 + block % 2)});
    }
  }

  // With another beacon, and so other committees.
  void forge(int epochs) {
    Random random({}, "forger");
    while (epochs-- > 0) {
      Body body = forged.body();
      body[Section::kDealings].front() =
          forged.sign(forged.seat_key(0), Purpose::kDealing, 0, deal(forged.context->sharing, {0}, random));
      forged.close(std::move(body));
    }
  }

  const std::vector<Url> forgers{"https://a-forges.test", "https://b-forges.test", "https://c-forges.test"};
};

TEST_F(ForgedRenewalTest, OneHonestMirrorOfTheOldFileExposesThreeHostsWhateverTheLengthOfTheirHistory) {
  for (const int more_epochs : {3, 4, 6}) {
    forge(more_epochs);
    EXPECT_THAT(outcome(forgers), HasSubstr("another signed history"));
  }
}

TEST_F(ForgedRenewalTest, OrHostsThatKeepAnOldCommitteeInOffice) {
  now += std::chrono::days{20};
  for (int epoch = 0; epoch < 2; ++epoch)
    forged.close(forged.body([&](std::uint32_t /*seat*/, List& list) { list.time = now; }));
  EXPECT_THAT(outcome(forgers), HasSubstr("another signed history"));
}

TEST_F(ForgedRenewalTest, MirrorsThatAreGoneOrLagStopNothingAndNoneOverrulesOnesOwnNode) {
  for (int epoch = 0; epoch < 3; ++epoch) forged.close();
  EXPECT_EQ(outcome({"https://a.test", "https://b.test", "https://c.test"}), "from 6");
  forge(5);
  EXPECT_EQ(outcome({"http://127.0.0.1:7401"}), "from 6");
}

// Here the hosts' history is the true one. The mirror has the handover from its base, and nothing since.
TEST_F(ForgedRenewalTest, NorDoesOneThatMissedARestartFromTheEndOfATerm) {
  for (int epoch = 0; epoch < 8; ++epoch) forged.close();
  forged.restart();
  for (int epoch = 0; epoch < 2; ++epoch) forged.close();
  now += std::chrono::days{2};
  EXPECT_THAT(outcome(forgers), ::testing::StartsWith("from "));
}

TEST_F(ForgedRenewalTest, NorOneWhoseOrphanHasEndedATerm) {
  for (int epoch = 0; epoch < 7; ++epoch) forged.close();
  forged.restart();
  for (int epoch = 0; epoch < 2; ++epoch) forged.close();
  now += std::chrono::days{2};
  EXPECT_THAT(outcome(forgers), ::testing::StartsWith("from "));
}

// A limit: the client then gets the very bytes that it would if that history were true.
TEST_F(ForgedRenewalTest, PassesIfNoHonestPartyCanBeReached) {
  forge(8);
  start.mirrors.erase(start.mirrors.begin());
  EXPECT_EQ(outcome(forgers), "from 6");
}

TEST_F(RenewalTest, OneDissentingNodeStopsIt) {
  EXPECT_THAT(outcome({"https://a.test", "https://b.test", "https://c.test", "https://lags.test"}),
              HasSubstr("different committees"));
  EXPECT_THAT(outcome({"https://lags.test", "localhost"}), HasSubstr("different committees"));
}

}  // namespace
}  // namespace renewal_test
}  // namespace driftway::testing
