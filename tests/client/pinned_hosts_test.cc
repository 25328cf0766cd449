// Pinned hosts that lag or are slow stop no renewal, and that gives a forger nothing.
#include <gmock/gmock.h>

#include <numeric>

#include "client/renewal.h"
#include "tests/client/mirror.h"

namespace driftway::testing {
namespace pinned_hosts_test {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

constexpr Milliseconds kTurn = client::kStallsARefresh * kDefaultSourcePatience;

struct Host {
  std::optional<Mirror> mirror;                // Without one, it is gone.
  std::map<std::string, Milliseconds> delays;  // By a part of the path.
  bool has_caught_up = true;
};

class Hosts : public client::Transport {
 public:
  explicit Hosts(std::vector<Host> hosts) : hosts_(std::move(hosts)) {}

  std::vector<std::string> urls() const {
    std::vector<std::string> all;
    all.reserve(hosts_.size());
    for (std::size_t number = 0; number < hosts_.size(); ++number) all.push_back(fmt::format("https://{}", number));
    return all;
  }

  void start(std::size_t id, const std::string& source, const std::string& path) override {
    const Host& host = hosts_.at(source.back() - '0');
    reply_ = {.id = id, .failure = "it is gone"};
    if (!host.has_caught_up && path.contains("/latest/")) {
      reply_ = {.id = id, .failure = client::kNotCaughtUp, .retry_after = 1s};
    } else if (host.mirror) {
      reply_->file = (*host.mirror)(path);
    }
    ends_at_ = now_;
    for (const auto& [part, delay] : host.delays) ends_at_ += path.contains(part) ? delay : 0ms;
  }
  void cancel(std::size_t /*id*/) override { reply_.reset(); }
  std::size_t bytes_received(std::size_t /*id*/) const override { return 0; }
  std::optional<client::Reply> wait(SteadyTime until) override {
    const bool has_come = reply_ && ends_at_ <= until;
    now_ = std::max(now_, has_come ? ends_at_ : until);
    return has_come ? std::exchange(reply_, {}) : std::nullopt;
  }
  SteadyTime now() const override { return now_; }
  Milliseconds usual_wait() const override { return 400ms; }

 private:
  std::vector<Host> hosts_;
  std::optional<client::Reply> reply_;
  SteadyTime now_;
  SteadyTime ends_at_;
};

// Terms have two epochs. The client's checkpoint has the first committee.
class PinnedHostsTest : public ::testing::Test {
 protected:
  static void close(Chain& log, int epochs) {
    while (epochs-- > 0) log.close();
  }
  static void close_at(Chain& log, WallTime time, int epochs) {
    while (epochs-- > 0) log.close(log.body([&](std::uint32_t /*seat*/, List& list) { list.time = time; }));
  }
  // With another beacon, and so other committees.
  static void forge(Chain& log, int epochs) {
    for (Random random({}, "forger"); epochs-- > 0;) {
      Body body = log.body();
      body[Section::kDealings].front() =
          log.sign(log.seat_key(0), Purpose::kDealing, 0, deal(log.context->sharing, {0}, random));
      log.close(std::move(body));
    }
  }
  static Host latest_of(const Chain& log) { return {Mirror(log, log.context->epoch() - 1)}; }
  Host after(int epochs) {
    close(chain, epochs);
    return latest_of(chain);
  }

  std::string outcome(std::vector<Host> hosts) {
    Hosts transport(std::move(hosts));
    client::Checkpoint old = client::Checkpoint::of(*chain.network);
    old.mirrors.clear();
    old.in_office_at -= std::chrono::days{730};
    client::Client client(old, {.renew_from = transport.urls()});
    client::Errands errands(transport);
    try {
      client::renew_by_pins(errands, client, now, [](const std::string& /*vouchers*/) {});
      errands.finish();
    } catch (const client::Failure& failure) {
      cause = failure.cause;
      return failure.what();
    }
    mirrors = client.checkpoint().mirrors.size();
    taken = transport.now().time_since_epoch();
    return fmt::format("from {}", client.checkpoint().term_start.value);
  }

  void expect_in_any_order(const std::vector<Host>& hosts, const ::testing::Matcher<std::string>& expected) {
    std::vector<std::size_t> order(hosts.size());
    std::iota(order.begin(), order.end(), 0);
    do {
      std::vector<Host> ordered;
      ordered.reserve(hosts.size());
      for (const std::size_t place : order) ordered.push_back(hosts[place]);
      EXPECT_THAT(outcome(ordered), expected) << ::testing::PrintToString(order);
    } while (std::ranges::next_permutation(order).found);
  }

  Chain chain{small_genesis(30, 4)};
  Chain other{small_genesis(30, 4)};
  WallTime now = chain.network->genesis.first_close + 72h;
  Milliseconds taken{};
  std::size_t mirrors = 0;
  std::optional<client::Cause> cause;
};

TEST_F(PinnedHostsTest, TheLatestCommitteeThatOverHalfHaveReachedIsTaken) {
  const std::array hosts{after(2), after(2), after(2), after(2), after(2)};
  const Host& sound = hosts.back();
  for (std::size_t lags = 0; lags + 1 < hosts.size(); ++lags) {
    const std::string theirs = fmt::format("from {}", 2 * lags);
    expect_in_any_order({sound, sound, hosts.at(lags)}, "from 8");
    expect_in_any_order({sound, hosts.at(lags), hosts.at(lags)}, theirs);
    expect_in_any_order({sound, hosts.at(lags), {}}, theirs);
  }
  expect_in_any_order({sound, hosts[3], hosts[1]}, "from 6");
}

TEST_F(PinnedHostsTest, OneOnTheOldSideOfARestartStopsNothing) {
  for (const int base : {4, 5}) {  // The orphan ends a term, or begins one.
    Chain log{small_genesis(30, 4)};
    Chain old_side{small_genesis(30, 4)};
    close(log, base + 1);
    close(old_side, base + 1);
    const Host stalled = latest_of(old_side);
    close(old_side, 1);
    const Epoch first = log.restart().restart.record.first_epoch();
    close(log, 2);
    now = chain.network->genesis.first_close + std::chrono::days{10};
    for (const Host& host : {stalled, latest_of(old_side)}) {
      expect_in_any_order({latest_of(log), latest_of(log), host}, fmt::format("from {}", first.value));
      expect_in_any_order({latest_of(log), Host{}, host}, "from 4");
    }
  }
}

TEST_F(PinnedHostsTest, OneThatHoldsTheOrphanOfARestartsFirstAttemptStopsNothing) {
  for (Chain* log : {&chain, &other}) {
    close(*log, 5);
    log->restart();
  }
  close(other, 1);
  const Epoch first = chain.restart().restart.record.first_epoch();
  close(chain, 2);
  now += std::chrono::days{17};
  expect_in_any_order({latest_of(chain), latest_of(chain), latest_of(other)}, fmt::format("from {}", first.value));
  close(other, 1);
  expect_in_any_order({latest_of(chain), latest_of(chain), latest_of(other)}, HasSubstr("different committees"));
}

TEST_F(PinnedHostsTest, NorDoesARestartFromAForgedBasePassThatOneOver) {
  close(chain, 5);
  chain.restart();
  close(chain, 1);
  close(other, 4);
  forge(other, 1);
  other.restart();
  other.restart();
  close(other, 2);
  now += std::chrono::days{17};
  expect_in_any_order({latest_of(other), latest_of(other), latest_of(chain)}, HasSubstr("different committees"));
}

TEST_F(PinnedHostsTest, ASlowClockIsNamedAsTheCause) {
  const Host sound = after(8);
  now = chain.network->genesis.first_close + 5h;
  expect_in_any_order({sound, sound, {}}, HasSubstr("clock"));
  EXPECT_EQ(cause, client::Cause::kWrongClock);
  outcome({{}, {}, {}});
  EXPECT_EQ(cause, client::Cause::kCheckpointTooOld);
}

TEST_F(PinnedHostsTest, TheCommitteeBeforeAnOrphansComesWithTodaysMirrors) {
  Genesis genesis = small_genesis(30, 4);
  genesis.founders[3].entry.description.mirror_port = 7401;
  chain = Chain(genesis);
  other = Chain(genesis);
  close(chain, 6);
  close(other, 7);
  chain.restart();
  close(chain, 2);
  now += std::chrono::days{7};
  EXPECT_EQ(outcome({latest_of(chain), {}, latest_of(other)}), "from 4");
  EXPECT_EQ(mirrors, 1U);
}

// Whoever has the keys of the committee before can sign a base of any electorate.
TEST_F(PinnedHostsTest, NoRestartPassesOverACommitteeThatHasSealedTwice) {
  const Host honest = after(8);
  close(other, 6);
  other.restart();
  close(other, 2);
  now += std::chrono::days{7};
  expect_in_any_order({latest_of(other), latest_of(other), honest}, HasSubstr("different committees"));
}

TEST_F(PinnedHostsTest, OneHonestHostStopsAForgedHistoryThatIsLongerOrShorter) {
  const Host honest = after(8);
  for (const int more_epochs : {6, 2, 4}) {
    forge(other, more_epochs);
    expect_in_any_order({latest_of(other), latest_of(other), honest}, HasSubstr("different committees"));
  }
}

TEST_F(PinnedHostsTest, OrATrueCommitteeThatItsLeakedKeysKeepInOffice) {
  now += std::chrono::days{40};
  close(chain, 4);
  close_at(chain, now - std::chrono::days{20}, 2);
  close(other, 2);
  close_at(other, now - std::chrono::days{20}, 2);
  expect_in_any_order({latest_of(other), latest_of(other), latest_of(chain)}, HasSubstr("too old to trust"));
  EXPECT_EQ(outcome({latest_of(other), latest_of(other), {}}), "from 2");
}

// A forged succession can end in a true committee. A host that has stopped there says nothing for those before.
TEST_F(PinnedHostsTest, AnOutgoingCommitteeIsTakenOnlyIfNoHostMayKnowBetter) {
  const std::array hosts{after(2), after(2), after(2), after(2)};
  now = chain.network->genesis.first_close + 8h;
  expect_in_any_order({hosts[3], hosts[3], hosts[1]}, "from 2");
  expect_in_any_order({hosts[3], hosts[3], hosts[2]}, "from 6");
  expect_in_any_order({hosts[3], hosts[2], hosts[2]}, "from 4");
}

TEST_F(PinnedHostsTest, OneThatNeverEndsAFileHasOneTurn) {
  const Host sound = after(8);
  for (const char* file : {"/statement", "/bundle"}) {
    expect_in_any_order({sound, sound, {sound.mirror, {{file, 24h}}}}, "from 6");
    EXPECT_LE(taken, kTurn) << file;
  }
}

TEST_F(PinnedHostsTest, ASlowLineSilencesNoHost) {
  const Host honest{after(8).mirror, {{"/bundle", kTurn * 3 / 4}, {"/handovers", kTurn * 3 / 4}}};
  EXPECT_EQ(outcome({honest}), "from 6");
  forge(other, 8);
  expect_in_any_order({latest_of(other), latest_of(other), honest}, HasSubstr("different committees"));
}

TEST_F(PinnedHostsTest, NobodyWaitsForOneThatHasLostItsPeers) {
  const Host sound = after(8);
  EXPECT_EQ(outcome({sound, {}, {.mirror = sound.mirror, .has_caught_up = false}}), "from 6");
  EXPECT_LT(taken, 5s);
}

// Its transport has room for three files, in place of the years of handovers that fill a real one.
TEST_F(PinnedHostsTest, MoreHandoversThanARefreshHasRoomForAreFollowed) {
  constexpr std::uint32_t kEpochsAPage = 2 * kHandoversAPage;
  constexpr std::uint32_t kLast = 4 * kEpochsAPage + 9;
  chain = Chain(small_genesis(8, 4));
  close(chain, kLast + 1);
  std::size_t bundle_bytes = 0;
  std::size_t page_bytes = 0;
  client::BlockingTransport transport([&](const std::string& /*host*/, const std::string& path) {
    if (transport.room.kept_bytes.at(0) > bundle_bytes + page_bytes * 3 / 2) throw Error("{}", client::kOutOfRoom);
    const bool is_bundle = path.ends_with("/bundle");
    const std::uint32_t first = is_bundle ? 0 : std::stoul(path.substr(path.rfind('=') + 1));
    Bytes file = is_bundle ? encode(client::Bundle::load(chain.archive, {kLast}).value())
                           : encode(load_handovers(chain.network->genesis, chain.archive, {first},
                                                   {std::min(kLast - 1, first + kEpochsAPage)}));
    (is_bundle ? bundle_bytes : page_bytes) = file.size();
    return file;
  });
  client::Errands errands(transport);
  client::ask_for_checkpoint(errands, "old", client::Checkpoint::of(*chain.network), {},
                             chain.network->genesis.first_close + 1h * kLast, client::Need::kMostNodes,
                             [](const client::Shown& shown) { EXPECT_EQ(shown.failure, ""); });
  errands.finish();
}

TEST(PinnedHosts, AStaticOneSendsEachPageOnce) {
  constexpr std::uint32_t kEpochsAPage = 2 * kHandoversAPage;
  constexpr std::uint32_t kLast = 2 * kEpochsAPage + 9;
  Chain chain(small_genesis(8, 4));
  for (std::uint32_t epoch = 0; epoch <= kLast; ++epoch) chain.close();
  const Bytes bundle = encode(client::Bundle::load(chain.archive, {kLast}).value());
  std::vector<std::uint32_t> pages;
  client::BlockingTransport transport([&](const std::string& /*host*/, const std::string& path) {
    if (path.ends_with("/bundle")) return Bytes(bundle);
    const std::uint32_t first = pages.emplace_back(path.contains('?') ? kLast - 1 - kEpochsAPage
                                                                      : std::stoul(path.substr(path.rfind('/') + 1)));
    return encode(
        load_handovers(chain.network->genesis, chain.archive, {first}, {std::min(kLast - 1, first + kEpochsAPage)}));
  });
  client::Errands errands(transport);
  client::ask_for_checkpoint(errands, "static", client::Checkpoint::of(*chain.network), {},
                             chain.network->genesis.first_close + 1h * kLast, client::Need::kMostNodes,
                             [](const client::Shown& shown) { EXPECT_EQ(shown.failure, ""); });
  errands.finish();
  EXPECT_THAT(pages, ::testing::ElementsAre(kLast - 1 - kEpochsAPage, 0, kEpochsAPage, 2 * kEpochsAPage));
}

}  // namespace
}  // namespace pinned_hosts_test
}  // namespace driftway::testing
