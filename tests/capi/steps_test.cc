// A refresh that the caller drives, in simulated time.
#include <gmock/gmock.h>

#include "capi/driftway_core.h"
#include "tests/client/mirror.h"

namespace driftway::testing {
namespace steps_test {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class StepsTest : public ::testing::Test {
 protected:
  StepsTest() {
    for (int epoch = 0; epoch < 2; ++epoch) chain.close();
    const Bytes genesis = encode(chain.network->genesis);
    EXPECT_EQ(driftway_load_bytes(client, genesis.data(), genesis.size()), DRIFTWAY_OK);
  }
  void TearDown() override { driftway_free(client); }

  void begin(const std::vector<const char*>& sources) {
    std::vector<driftway_setting> settings(sources.size());
    std::ranges::transform(sources, settings.begin(), [](const char* url) { return driftway_setting{"from", url}; });
    EXPECT_EQ(driftway_configure(client, settings.data(), settings.size()), DRIFTWAY_OK);
    EXPECT_EQ(driftway_begin_refresh(client, Digest().bytes.data()), DRIFTWAY_OK);
  }

  int step() {
    const WallTime now = chain.network->genesis.first_close + 1h + 30s + passed;
    return driftway_step(client, now.time_since_epoch().count(), INT64_MAX / 2 + passed.count(), &action);
  }

  // A source does as its name says.
  void answer(std::uint32_t download, const std::string& url) {
    const auto deliver = [&](int status, ByteView body, const char* retry_after = nullptr) {
      open.erase(download);
      driftway_deliver(client, download, status, retry_after, body.data(), body.size());
    };
    const std::string path = url.substr(url.find("/v1/"));
    if ((url.contains("honest") && !url.contains("to=")) || (url.contains("busy") && passed >= 3s))
      return deliver(200, Mirror(chain, {1})(path));
    if (url.contains("busy")) return deliver(503, bytes_of(R"({"error":{"field":"node","cause":"busy"}})"), "3");
    if (const std::size_t to = url.find("to="); to != url.npos) {
      open.erase(download);
      const std::string target = url.substr(to + 3);
      driftway_redirect(client, download, 301, (target.starts_with("self") ? "/to=" + target : target).c_str());
      return;
    }
    if (url.contains("dead")) return deliver(0, bytes_of("refused\x1b[0m"));
    if (url.contains("endless")) driftway_progress(client, download, passed.count() * 100'000, -1);
    if (url.contains("drips")) driftway_progress(client, download, passed.count() / 10, -1);
    if (url.contains("crawls") && path.ends_with("/statement")) return deliver(200, Mirror(chain, {1})(path));
    if (url.contains("crawls")) driftway_progress(client, download, passed.count() * 2, -1);
    if (!url.contains("behind")) return;
    if (path.contains("/held/")) return deliver(200, Mirror(chain, {1})(path));
    deliver(503, bytes_of(fmt::format(R"({{"error":{{"field":"node","cause":"{}"}}}})", client::kNotCaughtUp)), "1");
  }

  int refresh(const std::vector<const char*>& sources) {
    for (begin(sources);;) {
      if (const int code = step(); code != DRIFTWAY_OK || action->kind == DRIFTWAY_DONE) {
        EXPECT_TRUE(open.empty());
        return code;
      }
      if (action->kind == DRIFTWAY_GET) {
        const std::string& url = open[action->download] = action->url;
        events.push_back(fmt::format("{} get {}", passed.count(), url.substr(0, url.find("/v1/"))));
      } else if (action->kind == DRIFTWAY_DROP) {
        EXPECT_EQ(open.erase(action->download), 1U);
        events.push_back(fmt::format("{} drop", passed.count()));
      } else {
        const Milliseconds wait{action->wait_ms};
        const std::size_t before = open.size();
        for (const auto& [download, url] : std::map(open)) answer(download, url);
        if (open.size() == before) passed += wait;
      }
    }
  }

  Chain chain{small_genesis(30, 4)};
  driftway_client* client = driftway_new();
  const driftway_action* action = nullptr;
  Milliseconds passed{};
  std::map<std::uint32_t, std::string> open;
  std::vector<std::string> events;
};

TEST_F(StepsTest, AsksASecondSourceBesideASilentOneAndDropsThat) {
  EXPECT_EQ(refresh({"dead:1", "https://silent/", "honest:1", "honest:2"}), DRIFTWAY_OK);
  EXPECT_THAT(events,
              ElementsAre("0 get http://dead:1", "0 get https://silent", "3200 get http://honest:1", "3200 drop"));
  EXPECT_THAT(driftway_notices(client), HasSubstr(R"("refused\x1b[0m")"));
}

TEST_F(StepsTest, GivesUpOnASourceThatIsSilentDripsOrNeverEnds) {
  for (const auto& [source, limit] : {std::pair("silent", 21s), {"drips", 22s}, {"endless", 2s}}) {
    passed = {};
    EXPECT_EQ(refresh({source}), DRIFTWAY_NO_VERDICT);
    EXPECT_EQ(passed, limit) << source;
    EXPECT_THAT(driftway_error(client), HasSubstr(limit < 20s ? "longer than" : "too slow"));
  }
}

TEST_F(StepsTest, GivesASlowLineMoreTimeAfterARefreshHasRunOutOfIt) {
  std::array<Milliseconds, 2> taken{};
  for (Milliseconds& time : taken) {
    passed = {};
    EXPECT_EQ(refresh({"crawls"}), DRIFTWAY_NO_VERDICT);
    time = passed;
  }
  EXPECT_EQ(taken[0], 4min);
  EXPECT_GT(taken[1], 14min) << driftway_error(client);
}

TEST_F(StepsTest, ARefreshFallsDueByEitherClock) {
  const std::int64_t start = chain.network->genesis.first_close.time_since_epoch().count();
  const auto sleep_at = [&](Milliseconds wall, Milliseconds steady) {
    std::uint32_t sleep_ms = 0;
    EXPECT_EQ(
        driftway_sleep_before_refresh(client, Digest().bytes.data(), start + wall.count(), steady.count(), &sleep_ms),
        DRIFTWAY_OK);
    return sleep_ms;
  };
  EXPECT_EQ(sleep_at(9h, 0h), 1000U);
  EXPECT_EQ(sleep_at(0h, 1s), 1000U);
  EXPECT_EQ(sleep_at(5min, 5min), 0U) << "the clock was set back";
  EXPECT_EQ(sleep_at(9h + 5min, 1s), 0U) << "the machine slept";
  begin({"honest"});
  EXPECT_EQ(sleep_at(5min, 5min), 1000U);
}

TEST_F(StepsTest, SaysWhatMayGoDirectly) {
  const auto check = [&](const char* url, std::vector<const char*> variables) {
    return driftway_check_direct(client, url, variables.data(), variables.size());
  };
  for (const char* url : {"localhost", "127.0.0.2:80/a://b", "http://[::1]:1/", "https://a:b@127.0.0.1"}) {
    EXPECT_EQ(check(url, {"Https_Proxy=x"}), DRIFTWAY_OK) << url;
  }
  for (const char* url : {"", "192.0.2.1", "http://127.0.0.1@a.test", "http://a.test\\@127.0.0.1",
                          "a.test/://localhost", "http://a.test#@127.0.0.1", "localhost.a.test"}) {
    EXPECT_EQ(check(url, {"Https_Proxy=x", "no_proxy=a.test"}), DRIFTWAY_BAD_ARGUMENT) << url;
    EXPECT_EQ(check(url, {"https_proxy=", "RSYNC_PROXY=x", "HTTP_PROXY=x", "REQUEST_METHOD=GET"}), DRIFTWAY_OK) << url;
  }
  EXPECT_EQ(check("http://a.ONION.:80/", {"no_proxy=*"}), DRIFTWAY_FAILED);
}

TEST_F(StepsTest, FollowsOnlyAUrlsRedirectAndOnlyToHttps) {
  EXPECT_EQ(refresh({"http://a/to=http://honest"}), DRIFTWAY_NO_VERDICT);
  EXPECT_EQ(refresh({"a/to=/honest"}), DRIFTWAY_NO_VERDICT);
  EXPECT_EQ(events.size(), 4U);  // Each refresh tries two files.
  EXPECT_EQ(refresh({"https://a/to=self"}), DRIFTWAY_NO_VERDICT);
  EXPECT_EQ(events.size(), 4U + 2 * (1 + 3));
  EXPECT_EQ(refresh({"http://a/to=https://honest"}), DRIFTWAY_OK);
}

TEST_F(StepsTest, WaitsForABusySource) {
  EXPECT_EQ(refresh({"busy"}), DRIFTWAY_OK);
  EXPECT_THAT(events, ElementsAre("0 get http://busy", "3000 get http://busy"));
}

TEST_F(StepsTest, TakesWhatASourceHoldsInAStall) {
  EXPECT_EQ(refresh({"behind"}), DRIFTWAY_OK);
  EXPECT_EQ(passed, 0ms);
}

// The caller saves only after the last step, so a run that ended here could next be set back.
TEST_F(StepsTest, ChoosesFromNoVerdictThatARefreshUnderWayHasFound) {
  passed = 1h;  // The mirror's verdict is valid, and no longer current.
  const std::int64_t now = (chain.network->genesis.first_close + 2h + 30s).time_since_epoch() / 1s;
  driftway_summary summary{};
  for (begin({"honest", "silent"}); step() == DRIFTWAY_OK && action->kind != DRIFTWAY_DONE;) {
    ASSERT_EQ(driftway_summarize(client, now, &summary), DRIFTWAY_NO_VERDICT);
    if (action->kind == DRIFTWAY_GET) answer(action->download, action->url);
    passed += Milliseconds{action->wait_ms};
  }
  EXPECT_EQ(driftway_summarize(client, now, &summary), DRIFTWAY_OK);
}

TEST_F(StepsTest, IgnoresAnswersToAnAbandonedRefreshAndRefusesStepsWithoutOne) {
  EXPECT_EQ(step(), DRIFTWAY_BAD_ARGUMENT);
  EXPECT_EQ(driftway_begin_refresh(client, nullptr), DRIFTWAY_BAD_ARGUMENT);
  begin({"honest"});
  ASSERT_EQ(step(), DRIFTWAY_OK);
  const std::uint32_t abandoned = action->download;
  const std::string url = action->url;
  begin({"silent"});
  ASSERT_EQ(step(), DRIFTWAY_OK);
  answer(abandoned, url);
  ASSERT_EQ(step(), DRIFTWAY_OK);
  EXPECT_EQ(action->kind, DRIFTWAY_WAIT);
  EXPECT_EQ(driftway_step(client, -5000, 0, &action), DRIFTWAY_BAD_ARGUMENT);
  EXPECT_EQ(step(), DRIFTWAY_BAD_ARGUMENT);
}

}  // namespace
}  // namespace steps_test
}  // namespace driftway::testing
