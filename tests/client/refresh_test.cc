// Choosing and asking sources, in simulated time.
#include "client/refresh.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include <cmath>
#include <set>

#include "tests/client/mirror.h"

namespace driftway::testing {
namespace refresh_test {
namespace {

using namespace std::chrono_literals;
using client::Client;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr Milliseconds kPatience = 20s;

struct Server {
  std::optional<Mirror> mirror;  // Without one, it fails.
  Milliseconds delay = 100ms;
  std::size_t bytes_at_once = 0;
  Milliseconds busy_until{};
  Milliseconds more_for_bundle{};
  bool has_caught_up = true;
};

class SimulatedTransport : public client::Transport {
 public:
  void start(std::size_t id, const std::string& source, const std::string& path) override {
    const Server& server = servers.at(source);
    asked.emplace_back(source, elapsed);
    client::Reply reply{.id = id, .failure = "it fails"};
    if (elapsed < server.busy_until) {
      reply.retry_after = server.busy_until - elapsed;
    } else if (!server.has_caught_up && path.contains("/latest/")) {
      reply = {.id = id, .failure = client::kNotCaughtUp, .retry_after = 1s};
    } else if (server.mirror) {
      reply.may_lack_file =
          server.mirror->refresh_files.empty() && (path.contains("/refresh/") || path.ends_with("/statement"));
      if (!reply.may_lack_file) reply.file = (*server.mirror)(boost::replace_first_copy(path, "/held/", "/latest/"));
    }
    EXPECT_TRUE(running
                    .try_emplace(id,
                                 elapsed + server.delay + (path.ends_with("/bundle") ? server.more_for_bundle : 0ms),
                                 server.bytes_at_once, reply)
                    .second);
    most_at_once = std::max(most_at_once, running.size());
    elapsed += pause_after_start;
  }
  void cancel(std::size_t id) override { EXPECT_EQ(running.erase(id), 1U); }
  std::size_t bytes_received(std::size_t id) const override { return running.at(id).bytes; }
  std::optional<client::Reply> wait(SteadyTime until) override {
    const auto first = std::ranges::min_element(running, {}, [](const auto& each) { return each.second.ends; });
    if (first == running.end() || SteadyTime{first->second.ends} > std::max(until, now())) {
      if (until > now()) elapsed = until.time_since_epoch() + oversleep;
      return std::nullopt;
    }
    elapsed = std::max(elapsed, first->second.ends);
    return running.extract(first).mapped().reply;
  }
  SteadyTime now() const override { return SteadyTime{elapsed}; }
  Milliseconds usual_wait() const override { return 400ms; }

  struct Running {
    Milliseconds ends;
    std::size_t bytes;
    client::Reply reply;
  };
  std::map<std::string, Server> servers;
  std::map<std::size_t, Running> running;
  std::vector<std::pair<std::string, Milliseconds>> asked;
  Milliseconds elapsed{};
  Milliseconds oversleep{};
  Milliseconds pause_after_start{};
  std::size_t most_at_once = 0;
};

// The client's own line is the bottleneck. A bundle has the size of a real one, and "junk" sources never end theirs.
// That of a "twin" is wrong only at its end, and a "cutter" breaks off there.
class SharedLine : public client::Transport {
 public:
  static constexpr std::size_t kBundleBytes = 290'000;
  static constexpr std::size_t kBytesAStep = 800;
  static constexpr Milliseconds kStep = 100ms;

  explicit SharedLine(Mirror mirror) : mirror_(std::move(mirror)) {}

  void start(std::size_t id, const std::string& source, const std::string& path) override {
    const std::size_t size = path.ends_with("/refresh/new") ? kBundleBytes : 1;
    ++started;
    running_[id] = {.size = source == "junk" ? SIZE_MAX : size, .file = mirror_(path)};
    if (source == "twin" && !path.ends_with("/statement")) running_[id].file->push_back(0);
    if (source == "cutter") running_[id].file.reset();
  }
  void cancel(std::size_t id) override { running_.erase(id); }
  std::size_t bytes_received(std::size_t id) const override { return running_.at(id).received; }
  std::size_t bytes_left(std::size_t id) const override {
    if (junk_seems_to_end && running_.at(id).size == SIZE_MAX) return 1;
    return tells_sizes ? running_.at(id).size - bytes_received(id) : SIZE_MAX;
  }
  std::optional<client::Reply> wait(SteadyTime until) override {
    for (; now_ < std::min(until, SteadyTime{1h}); now_ += kStep) {
      for (auto& [id, download] : running_) {
        download.received += bytes_a_step / running_.size();
        if (download.received < download.size) continue;
        const auto ended = running_.extract(id);
        return client::Reply{.id = id, .file = download.file, .bytes_received = download.size};
      }
    }
    return std::nullopt;
  }
  SteadyTime now() const override { return now_; }
  Milliseconds usual_wait() const override { return 400ms; }

  bool tells_sizes = false;
  bool junk_seems_to_end = false;
  std::size_t bytes_a_step = kBytesAStep;
  int started = 0;

 private:
  struct Download {
    std::size_t size = 0;
    std::size_t received = 0;
    std::optional<Bytes> file;
  };
  Mirror mirror_;
  std::map<std::size_t, Download> running_;
  SteadyTime now_;
};

// Epoch 7 has just been sealed, and the client holds epoch 6.
class RefreshTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (int epoch = 0; epoch < 8; ++epoch) chain.close();
    client.refresh(at(6), now - 1h);
  }
  Mirror at(std::uint32_t epoch) const { return {chain, {epoch}}; }

  std::vector<std::string> problems_with(const std::vector<Server>& servers) {
    std::vector<std::string> names;
    for (const Server& server : servers) transport.servers[names.emplace_back(std::to_string(names.size()))] = server;
    std::vector<std::string> causes;
    for (const auto& problem : client::refresh(client, names, transport, now)) causes.push_back(problem.cause);
    EXPECT_TRUE(transport.running.empty());
    return causes;
  }
  std::uint32_t held() const { return client.statement()->epoch.value; }

  Chain chain{small_genesis(30, 4)};
  Client client = Client::open(encode(chain.network->genesis));
  WallTime now = chain.network->genesis.first_close + 7h + 30s;
  SimulatedTransport transport;
  Server staller{.delay = kPatience};
};

TEST_F(RefreshTest, GoesOnAtOnceWhenASourceFailsLiesOrReplays) {
  Mirror liar = at(7);
  liar.refresh_files.at("1").seal.statement.closed_at += 1s;
  EXPECT_THAT(problems_with({{}, {liar}, {at(5)}, {at(6)}, {at(7)}, {at(7)}}),
              ElementsAre("it fails", HasSubstr("signature"), HasSubstr("already held"), HasSubstr("nothing newer")));
  EXPECT_EQ(held(), 7U);
  EXPECT_EQ(transport.elapsed, 600ms);  // By then it asks for the statement first.
}

TEST_F(RefreshTest, AsksASecondSourceBesideOneThatIsSlow) {
  EXPECT_THAT(problems_with({staller, {at(7)}, {at(7)}}), ElementsAre("it is slow"));
  EXPECT_EQ(held(), 7U);
  EXPECT_EQ(transport.elapsed, 500ms);
}

TEST_F(RefreshTest, GivesASourceOneMoreWaitForItsSecondFile) {
  Mirror mirror = at(7);
  mirror.refresh_files.at("new").handovers.clear();
  for (const auto& [has_refresh_files, sources_asked] : {std::pair(true, 1U), {false, 2U}}) {
    client = Client::open(encode(chain.network->genesis));
    transport = {};
    mirror.last_handover = mirror.handovers;
    if (!has_refresh_files) mirror.refresh_files.clear();  // So it takes a third request.
    problems_with(std::vector(48, Server{mirror, 1500ms}));
    EXPECT_EQ(held(), 7U);
    EXPECT_EQ(transport.most_at_once, sources_asked);
  }
}

TEST_F(RefreshTest, DoesNotBlameASourceForItsOwnLateWaking) {
  transport.oversleep = 500ms;
  problems_with(std::vector(48, Server{at(7), 2s}));
  EXPECT_EQ(held(), 7U);
  EXPECT_EQ(transport.asked.size(), 1U);
}

TEST_F(RefreshTest, TakesAnAnswerThatCameWhileItHadNoCpu) {
  transport.pause_after_start = 500ms;
  problems_with(std::vector(48, Server{at(7)}));
  EXPECT_EQ(held(), 7U);
  EXPECT_EQ(transport.asked.size(), 1U);
}

TEST_F(RefreshTest, LeavesAStallerEvenIfItAlwaysWakesLate) {
  transport.oversleep = 500ms;
  EXPECT_THAT(problems_with({staller, {at(7)}}), ElementsAre("it is slow"));
  EXPECT_EQ(held(), 7U);
  EXPECT_LT(transport.elapsed, 5s);
}

TEST_F(RefreshTest, AfterTwoMonthsAsksNobodyUntilItHasAFreshCheckpoint) {
  const Client away = client;
  now += std::chrono::days{60};
  EXPECT_THAT([&] { problems_with({{at(7)}}); }, ::testing::ThrowsMessage<Error>(HasSubstr("Get a new one from")));
  EXPECT_TRUE(transport.asked.empty());

  client::Checkpoint fresh = away.checkpoint();
  fresh.in_office_at = now;
  client = Client(fresh);
  client.resume(away, now);
  EXPECT_FALSE(client.checkpoint().is_too_old(now));
}

TEST_F(RefreshTest, StallersCannotFillAllItsConnections) {
  staller.bytes_at_once = 1 << 20;
  std::vector servers(10, staller);
  servers.push_back({at(7)});
  problems_with(servers);
  EXPECT_EQ(held(), 7U);
  EXPECT_EQ(transport.elapsed, 4100ms);
  EXPECT_EQ(transport.most_at_once, 6U);
}

TEST_F(RefreshTest, FinishesOnALineWhereEverySourceIsSlow) {
  problems_with(std::vector(48, Server{at(7), 8s}));
  EXPECT_EQ(held(), 7U);
  EXPECT_LT(transport.asked.size(), 40U);
}

TEST_F(RefreshTest, OnASlowLineItsHedgesTakeNoMoreThanHalf) {
  client = Client::open(encode(chain.network->genesis));
  SharedLine line(at(7));
  client::refresh(client, std::vector<std::string>(48, "honest"), line, now);
  EXPECT_EQ(held(), 7U);
  EXPECT_LE(line.now(), SteadyTime{2 * SharedLine::kBundleBytes / SharedLine::kBytesAStep * SharedLine::kStep});
}

TEST_F(RefreshTest, OnASlowLineItsLastSourcesDoNotShareItToTheEnd) {
  client = Client::open(encode(chain.network->genesis));
  SharedLine line(at(7));
  client::refresh(client, std::vector<std::string>(2, "honest"), line, now);
  EXPECT_EQ(held(), 7U);
  EXPECT_LE(line.now(), SteadyTime{SharedLine::kBundleBytes / SharedLine::kBytesAStep * SharedLine::kStep * 8 / 5});
}

TEST_F(RefreshTest, OnASlowLineJunkThatLeadsDoesNotCrowdOutTheOnlyHonestSource) {
  client = Client::open(encode(chain.network->genesis));
  SharedLine line(at(7));
  client::refresh(client, std::vector<std::string>{"junk", "honest", "junk", "junk"}, line, now);
  EXPECT_TRUE(client.is_valid(now));
}

TEST_F(RefreshTest, OnASlowLineJunkOfTheTrueSizeDoesNotUseUpTheDefaultTime) {
  for (const char* liar : {"twin", "cutter"}) {
    for (const std::size_t liars : {3, 20, 30}) {
      client = Client::open(encode(chain.network->genesis));
      SharedLine line(at(7));
      line.tells_sizes = true;
      std::vector<std::string> sources(liars, liar);
      sources.emplace_back("honest");
      client::refresh(client, sources, line, now);
      EXPECT_TRUE(client.is_valid(now)) << liars << " " << liar;
    }
  }
}

TEST_F(RefreshTest, LetsAFileEndThatIsOverHalfThereAtTheDeadlineButNoJunkThatSeemsToBe) {
  struct Case {
    const char* source;
    std::size_t bytes_a_step;
    Seconds ends_by;
  };
  for (const Case& each : {Case{"honest", 100, 290s}, {"honest", 50, 240s}, {"junk", 100, 261s}}) {
    client = Client::open(encode(chain.network->genesis));
    SharedLine line(at(7));
    line.tells_sizes = line.junk_seems_to_end = true;
    line.bytes_a_step = each.bytes_a_step;
    client::refresh(client, std::vector<std::string>{each.source}, line, now);
    EXPECT_EQ(client.is_valid(now), each.ends_by == 290s) << each.source << each.bytes_a_step;
    EXPECT_LE(line.now(), SteadyTime{each.ends_by});
  }
}

TEST_F(RefreshTest, JunkProlongsARefreshOnlyUpToABound) {
  client = Client::open(encode(chain.network->genesis));
  SharedLine line(at(7));
  line.tells_sizes = true;
  client::refresh(client, std::vector<std::string>(100, "twin"), line, now);
  EXPECT_EQ(line.now(), SteadyTime{20min});
}

TEST_F(RefreshTest, OnASlowLineJunkWithAHeadStartLosesTheLeadToASourceThatTellsItsSize) {
  client = Client::open(encode(chain.network->genesis));
  SharedLine line(at(7));
  line.tells_sizes = true;
  std::vector<std::string> sources(48, "honest");
  sources.front() = "junk";
  client::refresh(client, sources, line, now);
  EXPECT_EQ(held(), 7U);
  EXPECT_LE(line.now(), SteadyTime{2 * SharedLine::kBundleBytes / SharedLine::kBytesAStep * SharedLine::kStep});
}

TEST_F(RefreshTest, AsksForNoSecondCopyOfAFileThatIsOnCourseButLeavesJunkThatSeemsToBe) {
  for (const auto& [first, sources_asked] : {std::pair("honest", 1), {"junk", 2}}) {
    client = Client::open(encode(chain.network->genesis));
    SharedLine line(at(7));
    line.tells_sizes = line.junk_seems_to_end = true;
    line.bytes_a_step = 4000;
    client::refresh(client, std::vector<std::string>{first, "honest", "honest"}, line, now);
    EXPECT_EQ(held(), 7U);
    EXPECT_EQ(line.started, sources_asked);
    EXPECT_LT(line.now(), SteadyTime{40s});
  }
}

TEST_F(RefreshTest, AfterOneWholeRoundOfAStallItAsksTwoMirrorsForTheirStatements) {
  client::Checkpoint start = client::Checkpoint::of(*chain.network);
  for (int block = 0; block < 48; ++block)
    start.mirrors.push_back({parse_addresses(fmt::format("10.0.{}.1", block)), 80});
  client = Client(start);
  client.refresh(at(6), now - 1h);
  Random random({}, "test");
  const auto requests_to = [&](const Server& each) {
    transport = {};
    for (int block = 0; block < 48; ++block) transport.servers[fmt::format("10.0.{}.1:80", block)] = each;
    client::refresh(client, random, transport, now);
    return transport.asked.size();
  };
  const Mirror stalled = at(6);
  EXPECT_EQ(requests_to({stalled}), 48U);
  EXPECT_EQ(requests_to({stalled}), 2U);
  EXPECT_EQ(std::ranges::count(*stalled.asked, "/v1/epochs/latest/statement"), 48);
  EXPECT_EQ(requests_to({.busy_until = 1h}), 2U);
  EXPECT_EQ(requests_to({.mirror = at(6), .has_caught_up = false}), 4U);
  EXPECT_EQ(requests_to({}), 48U);  // Those that it cannot reach cost no mirror anything.
  EXPECT_EQ(requests_to({at(7)}), 2U);
  EXPECT_EQ(held(), 7U);
  EXPECT_FALSE(client.is_retrying());
}

TEST_F(RefreshTest, AStaleAnswerThatTookLongLeavesTheOthersAsLongAgain) {
  problems_with({{at(6), 40s}, {at(7), 60s}});
  EXPECT_EQ(held(), 7U);
}

TEST_F(RefreshTest, NodesThatHaveNotCaughtUpAreAskedSoonForWhatTheyHoldThoughAStaleOneAnswered) {
  std::vector servers(48, Server{.mirror = at(7), .has_caught_up = false});
  servers.front() = {at(6)};
  problems_with(servers);
  EXPECT_EQ(held(), 7U);
  EXPECT_LT(transport.elapsed, 31s);
}

TEST_F(RefreshTest, AfterABusyReplyItDoesNotAskForASecondCopySoSoon) {
  problems_with({{.mirror = at(7), .busy_until = 1h}, {at(7), 1s}, {at(7), 1s}, {at(7), 1s}});
  EXPECT_EQ(held(), 7U);
  EXPECT_EQ(transport.asked.size(), 2U);
}

TEST_F(RefreshTest, TakesTheHandoverFromOneSourceThoughTwoSentTheUpdate) {
  client = Client::open(encode(chain.network->genesis));
  now -= 1h;
  client.refresh(at(5), now);
  Mirror mirror = at(6);
  mirror.refresh_files.at("1").handovers.clear();
  problems_with({{mirror, 550ms}, {mirror, 100ms}});
  EXPECT_EQ(held(), 6U);
  EXPECT_EQ(transport.asked.size(), 3U);
}

TEST_F(RefreshTest, LeavesABusySourceAloneForAsLongAsItAsks) {
  problems_with({{.mirror = at(7), .busy_until = 1h}, {.mirror = at(7), .busy_until = 5s}});
  EXPECT_THAT(transport.asked, ElementsAre(std::pair("0", 0ms), std::pair("1", 100ms), std::pair("1", 5100ms)));
  EXPECT_EQ(held(), 7U);
}

// To ask them all quickly would deepen their overload.
TEST_F(RefreshTest, SlowsDownAndGivesUpWhenAllAreBusy) {
  EXPECT_THAT(problems_with(std::vector(48, Server{.mirror = at(7), .busy_until = 1h})).front(),
              HasSubstr("ran out of time"));
  EXPECT_EQ(transport.asked.at(2).second, 200ms);
  EXPECT_LT(std::ranges::count_if(transport.asked, [](const auto& each) { return each.second < 31s; }), 10);
  for (std::size_t next = 1; next < transport.asked.size(); ++next) {
    EXPECT_LE(transport.asked[next].second - transport.asked[next - 1].second, 8100ms) << next;
  }
  EXPECT_LE(transport.elapsed - transport.asked.back().second, 8100ms);
  EXPECT_EQ(transport.elapsed, 4min);
}

TEST_F(RefreshTest, ComesBackInMinutesIfACrowdKeptItOutButNotIfTheNetworkHasStalled) {
  Random random({}, "test");
  const auto longest_pause = [&] {
    Milliseconds longest{};
    for (int draw = 0; draw < 200; ++draw) longest = std::max(longest, client::next_refresh(client, now, random) - now);
    return longest;
  };
  const Server busy{.mirror = at(7), .busy_until = 1h};
  problems_with({busy, {at(6)}, busy});
  EXPECT_LE(longest_pause(), 5min);
  problems_with({{at(6)}, busy, {at(6)}});
  EXPECT_GT(longest_pause(), 50min);
}

TEST_F(RefreshTest, EndsAtOneDeadlineHoweverManyFilesItsSourcesDrawOut) {
  for (const std::size_t sources : {1, 2, 48}) {
    client = Client::open(encode(chain.network->genesis));
    transport = {};
    EXPECT_THAT(problems_with(std::vector(sources, Server{at(7).with_only_bundles(), 3min})).front(),
                HasSubstr("ran out of time"));
    EXPECT_EQ(transport.elapsed, 4min);
  }
}

struct Timed : client::BlockingTransport {
  using BlockingTransport::BlockingTransport;
  SteadyTime now() const override { return time; }
  SteadyTime time;
};

TEST_F(RefreshTest, WithTheCallersOwnDownloadsASlowRefusalStillLeadsToWhatIsHeld) {
  for (const auto& [silent, slow] : {std::pair(0, 1), {0, 48}, {2, 48}}) {
    client = Client::open(encode(chain.network->genesis));
    Timed own([&](const std::string& source, const std::string& path) {
      own.time += source == "silent" ? kPatience : 6s;
      if (source == "silent" || path.contains("/latest/")) throw Error("it failed");
      return at(7)(path);
    });
    std::vector<std::string> sources(silent, "silent");
    sources.insert(sources.end(), slow, "slow");
    client::refresh(client, sources, own, now);
    EXPECT_TRUE(client.is_current(now)) << silent << " and " << slow;
  }
}

TEST_F(RefreshTest, WithTheCallersOwnDownloadsEachSilentSourceAfterTheFirstCostsOneWait) {
  Timed own([&](const std::string& source, const std::string& path) {
    if (source == "sound") return at(7)(path);
    own.time += kPatience;
    throw Error("it timed out");
  });
  std::vector<std::string> sources(client::kStallsARefresh - 3, "silent");
  sources.emplace_back("sound");
  client::refresh(client, sources, own, now);
  EXPECT_EQ(held(), 7U);
}

TEST_F(RefreshTest, SlowSourcesDoNotKeepBackAVerdictThatANodeHolds) {
  for (const std::size_t slow_ones : {1, 47}) {
    client = Client::open(encode(chain.network->genesis));
    transport = {};
    std::vector servers(1 + slow_ones, Server{.delay = 15min});
    servers.front() = {.mirror = at(7), .has_caught_up = false};
    problems_with(servers);
    ASSERT_TRUE(client.is_current(now));
    EXPECT_LT(transport.elapsed, 10s);
  }
}

TEST_F(RefreshTest, KeepsADownloadDuringWhichItsClockPassesTheBoundOfAStep) {
  now = chain.network->genesis.first_close + 8h - 50ms;
  const Mirror mirror = at(7);
  problems_with({{mirror}});
  EXPECT_THAT(*mirror.asked, ElementsAre("/v1/epochs/latest/refresh/1"));
}

TEST_F(RefreshTest, ASealFromTheFutureEndsItsTrustInAnOlderVerdictUntilItsClockIsRight) {
  const auto blames_clock =
      ::testing::Throws<client::Failure>(::testing::Field(&client::Failure::cause, client::Cause::kWrongClock));
  for (const std::uint32_t epoch : {1, 2, 3, 6}) {
    now = chain.network->genesis.first_close + epoch * 1h + 30s;
    client = Client::open(encode(chain.network->genesis));
    problems_with({{at(7)}});
    EXPECT_THAT([&] { client.verdict(now); }, blames_clock);

    client = Client::open(encode(chain.network->genesis));
    Client next_run = client;
    client.refresh(at(epoch), now);
    problems_with({{at(7)}, {at(epoch)}});
    next_run.resume(Client::open(client.saved()), now);
    EXPECT_THAT([&] { next_run.verdict(now); }, blames_clock) << epoch;
  }
  EXPECT_EQ(client.verdict(now + 1h).epoch, Epoch{6});
}

TEST_F(RefreshTest, NeitherAForgedSealNorOneThatWrongClocksDatedDiscreditsItsClock) {
  Mirror liar = at(7);
  liar.refresh_files.at("1").seal.statement.closed_at += 24h;
  problems_with({{liar}});
  EXPECT_TRUE(client.is_valid(now));

  for (const WallTime time : {now + 1000h, now + 2h}) {
    chain.close(chain.body([&](std::uint32_t /*seat*/, List& list) { list.time = time; }));
  }
  now += 2h;
  problems_with({{at(8)}, {at(9)}});
  EXPECT_EQ(client.verdict(now).epoch, Epoch{9});
}

TEST_F(RefreshTest, BusySourcesDoNotHideOneThatWasNeverAsked) {
  std::vector servers(30, Server{.mirror = at(7), .delay = 300ms, .busy_until = 1h});
  servers.push_back({at(7)});
  problems_with(servers);
  EXPECT_EQ(held(), 7U);
}

TEST_F(RefreshTest, WhileTheNetworkIsStalledAsksEachSourceOnceAndDoesNotWaitLongForTheLast) {
  std::vector servers(48, Server{at(6)});
  servers[3].delay = 15min;
  problems_with(servers);
  EXPECT_EQ(transport.asked.size(), 48U);
  EXPECT_LT(transport.elapsed, 40s);
  EXPECT_EQ(client.verdict(now).epoch, Epoch{6});
}

TEST_F(RefreshTest, NoNumberOfStaleSourcesHidesTheCurrentVerdict) {
  std::vector servers(47, Server{at(6)});
  servers.push_back({at(7)});
  problems_with(servers);
  EXPECT_EQ(held(), 7U);
}

TEST_F(RefreshTest, WaitsForASlowBundleOnceItsSealIsProven) {
  client = Client::open(encode(chain.network->genesis));
  client.refresh(at(3), now - 4h);
  std::vector servers(48, Server{at(3)});
  servers[0] = {.mirror = at(7), .more_for_bundle = 5min};
  servers[0].mirror->last_handover.emplace();
  problems_with(servers);
  EXPECT_EQ(held(), 7U);
}

TEST_F(RefreshTest, NamesARefreshBeforeItsVerdictExpiresAndSoonOnASlowClock) {
  Random random({}, "test");
  const WallTime expiry = client.statement()->valid_until;
  const WallTime last_year = now - std::chrono::days{365};
  for (int draw = 0; draw < 200; ++draw) {
    EXPECT_LT(client::next_refresh(client, expiry - 12min, random), expiry);
    EXPECT_LE(client::next_refresh(client, last_year, random), last_year + 5min);
  }
}

TEST_F(RefreshTest, SpreadsTheNextRefreshOverTheNextEpochOrRetriesSooner) {
  Random random({}, "test");
  const auto minutes_drawn = [&](const Client& whom) {
    std::set<std::int64_t> minutes;
    for (int draw = 0; draw < 2000; ++draw)
      minutes.insert((client::next_refresh(whom, now, random) - now + 30s) / 1min);
    return std::tuple(*minutes.begin(), *minutes.rbegin(), std::ssize(minutes));
  };
  EXPECT_EQ(minutes_drawn(Client(client.checkpoint())), std::tuple(1, 5, 5));
  EXPECT_EQ(minutes_drawn(client), std::tuple(5, 60, 56));
  client.refresh(at(7), now);
  EXPECT_EQ(minutes_drawn(client), std::tuple(61, 118, 58));
}

Body with_silent_relay(Chain& chain, std::uint32_t relay) {
  Body body = chain.body();
  for (Part& part : body[Section::kReports]) {
    auto report = body_of<Report>(part.bytes);
    const auto partners = chain.context->schedule.partners_of({part.slot});
    for (std::size_t at = 0; at < partners.size(); ++at) {
      if (part.slot == relay || partners[at] == RelayIndex{relay}) report.round_trips[at] = {RoundTrip::kNoAnswer};
    }
    part = chain.sign(key_of(part.slot), Purpose::kReport, part.slot, report);
  }
  return body;
}

TEST(Mirrors, ComeFromGenesisAndThenFromEachVerdictsVerifiedRelays) {
  Genesis genesis = small_genesis(30, 4);
  for (const int relay : {3, 4}) genesis.founders[relay].entry.description.mirror_port = 7401;
  const auto mirror = [](int relay) { return client::MirrorAddress{description_of(relay).addresses, 7401}; };
  Client client = Client::open(encode(genesis));
  EXPECT_THAT(client.checkpoint().mirrors, ElementsAre(mirror(3), mirror(4)));

  Chain chain(genesis);
  chain.close();
  chain.close();
  chain.close(with_silent_relay(chain, 3));
  client.refresh(Mirror(chain, {2}), genesis.first_close + 2h);
  client = Client::open(client.saved());
  EXPECT_THAT(client.checkpoint().mirrors, ElementsAre(mirror(4)));

  std::vector<std::string> asked;
  std::vector<std::string> asked_for_held;  // Such a transport cannot tell a dead source from one that is behind.
  client::BlockingTransport all_down([&](const std::string& source, const std::string& path) -> Bytes {
    if (path.contains("/refresh/")) (path.contains("/held/") ? asked_for_held : asked).push_back(source);
    throw Error("it is down");
  });
  Random random({}, "test");
  client::refresh(client, random, all_down, genesis.first_close + 3h);
  const auto address = [&](int relay) { return to_string(Endpoint{mirror(relay).addresses.all().at(0), 7401}); };
  EXPECT_THAT(asked, ElementsAre(address(4), address(3)));
  EXPECT_EQ(asked_for_held, asked);
}

TEST(Mirrors, KeepASecondAddressThatTheVerdictLeavesOut) {
  const auto mirror = [](const char* addresses) { return client::MirrorAddress{parse_addresses(addresses), 80}; };
  const std::vector known{mirror("192.0.2.1 2001:db8::1"), mirror("192.0.2.2 2001:db8::2"),
                          mirror("192.0.2.3 2001:db8::3"), mirror("192.0.2.4 2001:db8::4"),
                          mirror("192.0.2.1 2001:db8::8")};
  const std::vector named{mirror("192.0.2.1"), mirror("2001:db8::2"), mirror("192.0.2.3 2001:db8::9"),
                          mirror("192.0.2.5")};
  EXPECT_THAT(client::with_second_addresses(named, known), ElementsAre(known[0], known[1], named[2], named[3]));
}

TEST(Mirrors, KeepASecondAddressThroughAnOutage) {
  client::Checkpoint checkpoint;
  const client::MirrorAddress both{parse_addresses("192.0.2.1 2001:db8::1"), 80};
  checkpoint.mirrors = {both};
  Verdict verdict;
  for (const char* address : {"192.0.2.1", "192.0.2.2"}) {
    Audited& relay = verdict.relays.emplace_back();
    relay.addresses = parse_addresses(address);
    relay.mirror_port = 80;
    verdict.findings.emplace_back().status = Status::kVerified;
  }
  checkpoint.learn_mirrors(verdict);
  ASSERT_THAT(checkpoint.mirrors, ::testing::Contains(both));
  for (const Status status : {Status::kUnverified, Status::kVerified}) {
    verdict.findings[0].status = status;
    checkpoint.learn_mirrors(verdict);
  }
  ASSERT_EQ(checkpoint.mirrors.size(), 2U);
  EXPECT_EQ(std::ranges::count(checkpoint.mirrors, both), 1);
}

TEST(Mirrors, ThatAreNotVerifiedAreHandedOnOnlyForASecondAddressThatIsKnownAndEnrolled) {
  const auto mirror = [](const char* addresses) { return client::MirrorAddress{parse_addresses(addresses), 80}; };
  const std::vector known{mirror("192.0.2.1 2001:db8::1"), mirror("192.0.2.2"), mirror("192.0.2.3 2001:db8::3"),
                          mirror("192.0.2.4 2001:db8::4")};
  Verdict verdict;
  for (const char* addresses :
       {"192.0.2.1 2001:db8::1", "192.0.2.2", "192.0.2.3 2001:db8::9", "192.0.2.5 2001:db8::5", "192.0.2.6"}) {
    verdict.relays.push_back({.addresses = parse_addresses(addresses), .mirror_port = 80});
    verdict.findings.emplace_back().status = Status::kUnverified;
  }
  verdict.findings.back().status = Status::kVerified;
  EXPECT_THAT(client::mirrors_to_hand_on(verdict, known), ElementsAre(known[0], mirror("192.0.2.6")));
}

TEST(Mirrors, RegainTheirSecondAddressInAStateAfterAnOutage) {
  Genesis genesis = small_genesis(30, 4);
  for (const int relay : {3, 4}) genesis.founders[relay].entry.description.mirror_port = 7401;
  Chain chain(genesis);
  client::Checkpoint start = client::Checkpoint::of(*chain.network);
  ASSERT_EQ(start.mirrors.size(), 2U);
  start.mirrors[0].addresses.ipv6 = parse_addresses("2001:db8::3").ipv6;
  Client client(start);

  chain.close();
  chain.close();
  chain.close(with_silent_relay(chain, 3));
  client.refresh(Mirror(chain, {2}), genesis.first_close + 2h);
  client = Client::open(client.saved());
  ASSERT_THAT(client.checkpoint().mirrors, ElementsAre(start.mirrors[1]));
  chain.close();
  client.refresh(Mirror(chain, {3}), genesis.first_close + 3h);
  EXPECT_EQ(client.checkpoint().mirrors, start.mirrors);
  EXPECT_THAT(client.former_mirrors(), ::testing::IsEmpty());
}

TEST(Mirrors, KeepTheirSecondAddressWhenALaterCheckpointThatLacksItFollowsAnOutage) {
  Genesis genesis = small_genesis(30, 4);
  for (const int relay : {3, 4}) genesis.founders[relay].entry.description.mirror_port = 7401;
  Chain chain(genesis);
  client::Checkpoint start = client::Checkpoint::of(*chain.network);
  start.mirrors[0].addresses.ipv6 = parse_addresses("2001:db8::3").ipv6;
  Client state(start);
  chain.close();
  chain.close();
  chain.close(with_silent_relay(chain, 3));
  state.refresh(Mirror(chain, {2}), genesis.first_close + 2h);
  chain.close();
  chain.close();

  Client supplier = Client::open(encode(genesis));
  supplier.refresh(Mirror(chain, {4}), genesis.first_close + 4h);
  Client client(supplier.checkpoint());
  ASSERT_GT(client.checkpoint().term_start, state.checkpoint().term_start);
  client.resume(state, genesis.first_close + 4h);
  EXPECT_EQ(client.checkpoint().mirrors, start.mirrors);
}

TEST(Mirrors, AreAskedAtBothTheirAddresses) {
  const std::vector<client::MirrorAddress> mirrors{{parse_addresses("192.0.2.1 2001:db8::1"), 80}};
  Random random({}, "test");
  EXPECT_THAT(client::draw_mirrors(mirrors, random),
              ::testing::UnorderedElementsAre("192.0.2.1:80", "[2001:db8::1]:80"));
}

TEST(Mirrors, ManyInOneAddressBlockGetNoMoreClientsThanOne) {
  std::vector<client::MirrorAddress> mirrors;
  for (int host = 1; host <= 100; ++host) mirrors.push_back({parse_addresses(fmt::format("192.0.2.{}", host)), 80});
  for (int host = 1; host <= 100; ++host)
    mirrors.push_back({parse_addresses(fmt::format("2001:db8:0:{}::1", host)), 80});
  mirrors.push_back({parse_addresses("198.51.100.1"), 80});
  Random random({}, "test");
  std::map<char, int> firsts;
  for (int draw = 0; draw < 900; ++draw) {
    const std::vector<std::string> drawn = client::draw_mirrors(mirrors, random);
    ++firsts[drawn.front()[2]];
    EXPECT_EQ(std::set(drawn.begin(), drawn.end()).size(), 48U);
    EXPECT_LT(std::ranges::find(drawn, "198.51.100.1:80") - drawn.begin(), 3);
  }
  for (const char block : {'2', '8', '0'}) EXPECT_NEAR(firsts[block], 300, 50);
}

// Such an address may be one that was given up, and that no verdict lists.
TEST(Mirrors, InOneAddressBlockGainNoClientsByScatteredSecondAddresses) {
  std::vector<client::MirrorAddress> mirrors{{parse_addresses("198.51.100.1 2001:db8:ffff::1"), 80}};
  for (int host = 1; host <= 100; ++host) {
    mirrors.push_back({parse_addresses(fmt::format("10.0.{0}.1 2001:db8::{0}", host)), 81});
    mirrors.push_back({parse_addresses(fmt::format("192.0.2.{0} 2001:db8:{0}::1", host)), 82});
  }
  Random random({}, "test");
  std::map<char, int> firsts;
  for (int draw = 0; draw < 900; ++draw) ++firsts[client::draw_mirrors(mirrors, random).front().back()];
  for (const char port : {'0', '1', '2'}) EXPECT_NEAR(firsts[port], 300, 50);
}

// The share of the draws in which a mirror at each port comes first, by the port's last digit.
std::map<char, double> first_shares(const std::vector<client::MirrorAddress>& mirrors) {
  constexpr int kDraws = 2000;
  Random random({}, "test");
  std::map<char, double> shares;
  for (int draw = 0; draw < kDraws; ++draw)
    shares[client::draw_mirrors(mirrors, random).front().back()] += 1.0 / kDraws;
  return shares;
}

// The mirrors at port 81 share a /24, and name eight /48s that are each more crowded than that.
TEST(Mirrors, InOneAddressBlockCountOnceThoughTheirOtherBlocksAreMoreCrowded) {
  std::vector<client::MirrorAddress> mirrors{{parse_addresses("198.51.100.1"), 80}};
  for (int block = 1; block <= 8; ++block) {
    for (int host = 1; host <= 2; ++host) {
      mirrors.push_back({parse_addresses(fmt::format("192.0.2.{0}{1} 2001:db8:{0}::{1}", block, host)), 81});
    }
    for (int host = 1; host <= 15; ++host) {
      mirrors.push_back({parse_addresses(fmt::format("2001:db8:{}::1:{}", block, host)), 82});
    }
  }
  Random random({}, "test");
  for (int draw = 0; draw < 300; ++draw) {
    const std::vector<std::string> drawn = client::draw_mirrors(mirrors, random);
    const auto before_lone = std::span(drawn.begin(), std::ranges::find(drawn, "198.51.100.1:80"));
    ASSERT_LE(std::ranges::count(before_lone, '1', [](const std::string& each) { return each.back(); }), 1);
  }
}

// Nine mirrors are in one /24. Three of them stay there, and the others join one of two more crowded /48s.
TEST(Mirrors, InOneAddressBlockShareOneWeightWhateverTheirOtherBlocks) {
  std::vector<client::MirrorAddress> mirrors{{parse_addresses("198.51.100.1"), 80}};
  for (int host = 1; host <= 9; ++host) {
    const std::string second = host <= 3 ? "" : fmt::format(" 2001:db8:{}::{}", 1 + host % 2, host);
    mirrors.push_back({parse_addresses(fmt::format("192.0.2.{}{}", host, second)), 81});
  }
  for (int host = 1; host <= 14; ++host) {
    mirrors.push_back({parse_addresses(fmt::format("2001:db8:{}::1:{}", 1 + host % 2, host)), 82});
  }
  std::map<char, double> shares = first_shares(mirrors);
  EXPECT_NEAR(shares['1'], shares['0'], 0.05);
}

TEST(Mirrors, TakeNoMoreFromOthersThanTheirOwnShareByNamingTheirBlocks) {
  std::vector<client::MirrorAddress> mirrors{{parse_addresses("198.51.100.1"), 80}};
  for (int host = 1; host <= 9; ++host) {
    mirrors.push_back({parse_addresses(fmt::format("10.0.{0}.1 2001:db8:{0}::1", host)), 81});
    mirrors.push_back({parse_addresses(fmt::format("192.0.2.{0} 2001:db8:{0}::2", host)), 82});
  }
  std::map<char, double> shares = first_shares(mirrors);
  EXPECT_NEAR(shares['0'], 0.1, 0.03);
  EXPECT_NEAR(shares['1'], 0.8, 0.03);
  EXPECT_NEAR(shares['2'], 0.1, 0.03);
}

// A limit, which only a proxy lifts.
TEST(Mirrors, WithAFairShareOfTheDrawStillSeeNearlyEveryClientInADay) {
  std::vector<client::MirrorAddress> mirrors(20);
  for (std::size_t block = 0; block < mirrors.size(); ++block) {
    mirrors[block] = {parse_addresses(fmt::format("10.0.{}.1", block)),
                      static_cast<std::uint16_t>(block < 3 ? 81 : 80)};
  }
  const double share = first_shares(mirrors)['1'];
  EXPECT_NEAR(share, 0.15, 0.02);
  EXPECT_GT(1 - std::pow(1 - share, 24), 0.96);
}

TEST(Mirrors, CannotBeAtAnotherSystemServicesPort) {
  Description description = description_of(0);
  description.mirror_port = 25;
  EXPECT_THROW(description.check(), Invalid);
}

}  // namespace
}  // namespace refresh_test
}  // namespace driftway::testing
