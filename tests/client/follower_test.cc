#include "client/system/follower.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <semaphore>

#include "files/whole_file.h"
#include "tests/client/mirror.h"

namespace driftway::testing {
namespace follower_test {
namespace {

using namespace std::chrono_literals;
using client::Cause;
using client::Follower;

constexpr Milliseconds kForever = 10min;

class SetClock : public Clock {
 public:
  Now now() const override { return {wall.load(), SystemClock().now().steady + skipped.load()}; }
  std::atomic<WallTime> wall;
  std::atomic<Milliseconds> skipped{};
};

// Epochs 0 to 7 are sealed. The one source serves the epoch `served`, or fails at 0, or hangs until it is cancelled.
class FollowerTest : public ::testing::Test {
 protected:
  static constexpr int kHangs = -1;

  void SetUp() override {
    for (int epoch = 0; epoch < 8; ++epoch) chain.close();
    std::filesystem::create_directory(folder);
    write_file_atomically(options.checkpoint, text_of(encode(chain.network->genesis)));
    set_time(6, 30s);
    options.new_transport = [this](const std::stop_token& stop) {
      return std::make_unique<client::BlockingTransport>([this, stop](const std::string&, const std::string& path) {
        ++requests;
        if (served == 0 || (lacks_diagnostics && path.ends_with("/verdict"))) throw Error("it is down");
        if (served != kHangs) return Mirror(chain, {static_cast<std::uint32_t>(served)})(path);
        std::binary_semaphore cancelled(0);
        const std::stop_callback on_stop(stop, [&] { cancelled.release(); });
        hanging.release();
        cancelled.acquire();
        throw client::Cancelled();
      });
    };
  }
  void TearDown() override { std::filesystem::remove_all(folder); }

  void set_time(int epoch, Milliseconds later) { clock.wall = chain.network->genesis.first_close + epoch * 1h + later; }

  template <typename Work>
  static std::optional<Cause> failure_of(Work work) {
    try {
      work();
      return std::nullopt;
    } catch (const std::exception& error) {
      return client::cause_of(error);
    }
  }

  Chain chain{small_genesis(30, 4)};
  std::filesystem::path folder = std::filesystem::temp_directory_path() / fmt::format("follower-{}", getpid());
  client::SessionOptions options{.checkpoint = folder / "genesis", .state = folder / "state", .sources = {"one"}};
  SetClock clock;
  std::atomic<int> served = 6;
  std::atomic<int> requests = 0;
  std::atomic<bool> lacks_diagnostics = false;
  std::counting_semaphore<> hanging{0};
};

TEST_F(FollowerTest, RefreshesByItselfAndKeepsItsVerdictThroughAFailure) {
  Follower follower(options, clock);
  std::uint64_t seen = follower.wait(0, kForever);
  const auto first = follower.snapshot();
  EXPECT_EQ(failure_of([&] { follower.check_last_refresh(); }), std::nullopt);

  served = 0;
  set_time(7, 59min + 30s);
  seen = follower.wait(seen, kForever);
  EXPECT_EQ(follower.snapshot()->verdict.epoch, Epoch{6});
  EXPECT_EQ(failure_of([&] { follower.check_last_refresh(); }), Cause::kNoVerdict);

  served = 7;
  set_time(9, 0s);
  follower.wait(seen, kForever);
  EXPECT_EQ(follower.snapshot()->verdict.epoch, Epoch{7});
  EXPECT_EQ(first->verdict.epoch, Epoch{6});
}

TEST_F(FollowerTest, GoesOnWithAnExpiredVerdictOnlyIfAllowedAndTellsOfBothItsEnds) {
  const WallTime expiry = chain.archive.load<Seal>(Table::kSeal, {6})->statement.valid_until;
  clock.wall = expiry + 1min;
  EXPECT_EQ(failure_of([&] { client::Session(options, clock).refresh(); }), Cause::kNoVerdict);
  client::SessionOptions lenient = options;
  lenient.grace = 24h;
  EXPECT_EQ(client::Session(lenient, clock).refresh()->expired_for(clock.wall), 60s);
  EXPECT_EQ(failure_of([&] { client::Session(options, clock).refresh(); }), Cause::kExpired);  // From the same state.
  served = 5;
  EXPECT_EQ(client::Session(lenient, clock).refresh()->verdict.epoch, Epoch{6});

  served = kHangs;
  clock.wall = expiry;
  Follower follower(lenient, clock);
  hanging.acquire();
  clock.wall = expiry + 24h;
  const std::uint64_t seen = follower.wait(0, kForever);
  EXPECT_EQ(follower.snapshot()->expired_for(clock.wall), 24h);
  clock.wall = expiry + 24h + 1ms;
  follower.wait(seen, kForever);
  EXPECT_EQ(failure_of([&] { follower.snapshot(); }), Cause::kExpired);
}

TEST_F(FollowerTest, DuringAHungRefreshGivesItsVerdictTellsOfItsExpiryAndCanBeCancelled) {
  client::Session(options, clock).refresh();
  served = kHangs;
  set_time(7, 30s);
  Follower follower(options, clock);
  hanging.acquire();
  EXPECT_EQ(follower.snapshot()->verdict.epoch, Epoch{6});
  EXPECT_EQ(follower.wait(0, 1ms), 0U);

  clock.wall = follower.snapshot()->statement.valid_until + 1ms;
  const std::uint64_t seen = follower.wait(0, kForever);
  EXPECT_EQ(failure_of([&] { follower.snapshot(); }), Cause::kExpired);
  std::jthread waiter([&] {
    EXPECT_EQ(failure_of([&] {
                for (auto last = seen;;) last = follower.wait(last, kForever);
              }),
              Cause::kCancelled);
  });
  follower.stop();
}

TEST_F(FollowerTest, AsksNoSourceAtItsStartIfItsStateIsCurrent) {
  client::Session(options, clock).refresh();
  requests = 0;
  Follower follower(options, clock);
  const std::uint64_t seen = follower.wait(0, kForever);
  EXPECT_EQ(follower.wait(seen, 50ms), seen);
  EXPECT_EQ(follower.snapshot()->verdict.epoch, Epoch{6});
  EXPECT_EQ(requests, 0);
}

TEST_F(FollowerTest, SaysWhyItHasNoVerdict) {
  served = 0;
  Follower follower(options, clock);
  follower.wait(0, kForever);
  EXPECT_THAT([&] { follower.snapshot(); },
              ::testing::ThrowsMessage<client::Failure>(::testing::HasSubstr("passed over one: it is down")));
  options.checkpoint = folder / "missing";
  EXPECT_EQ(failure_of([&] { Follower(options, clock).stop(); }), Cause::kBadFile);
}

TEST_F(FollowerTest, IsNotHeldByAnotherRunsLockOnceItIsStopped) {
  const UpdateLock held(options.state);
  std::stop_source stopped;
  stopped.request_stop();
  EXPECT_THAT([&] { client::Session(options, clock).refresh(stopped.get_token()); },
              ::testing::ThrowsMessage<Error>(::testing::HasSubstr("it was stopped")));
}

TEST_F(FollowerTest, ShowsNoVerdictThatItCouldNotSave) {
  options.state = options.checkpoint / "state";
  Follower follower(options, clock);
  follower.wait(0, kForever);
  EXPECT_EQ(failure_of([&] { follower.snapshot(); }), Cause::kBadFile);
  options.must_save = false;
  EXPECT_EQ(client::Session(options, clock).refresh()->verdict.epoch, Epoch{6});
}

TEST_F(FollowerTest, TakesARenewedCheckpointOnceItsOwnHasExpired) {
  client::Checkpoint checkpoint = client::Checkpoint::of(*chain.network);
  checkpoint.in_office_at -= std::chrono::days{60};
  write_file_atomically(options.checkpoint, text_of(client::Client(checkpoint).saved()));
  client::Session session(options, clock);
  EXPECT_EQ(failure_of([&] { session.refresh(); }), Cause::kCheckpointTooOld);
  write_file_atomically(options.checkpoint, text_of(encode(chain.network->genesis)));
  EXPECT_EQ(session.refresh()->verdict.epoch, Epoch{6});
}

TEST_F(FollowerTest, ForgetsNothingWhenItsClockLeapsAheadForAMoment) {
  options.state.clear();
  options.keeps_default_state = false;
  client::Session session(options, clock);
  session.refresh();
  set_time(6, std::chrono::days{40});
  EXPECT_EQ(failure_of([&] { session.refresh(); }), Cause::kCheckpointTooOld);
  set_time(6, 1min);
  served = 4;
  EXPECT_EQ(session.refresh()->verdict.epoch, Epoch{6});
}

TEST_F(FollowerTest, RefreshesSoonThoughItsClockReturnsJustAsItHasPlannedThat) {
  std::atomic<bool> has_leapt = false;
  options.notice = [&](const std::string& notice) {
    if (notice.contains("over 30 days")) has_leapt = true;
    if (has_leapt && notice.starts_with("refresh next")) set_time(6, 1min);
  };
  Follower follower(options, clock);
  follower.wait(0, kForever);
  set_time(6, std::chrono::days{40});
  for (int looks = 0; looks < 2000 && requests < 2; ++looks) {
    if (has_leapt) clock.skipped = clock.skipped.load() + 1min;
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_GE(requests, 2);
}

TEST_F(FollowerTest, MovesToTheNetworkOfANewCheckpointAtItsNextRefresh) {
  client::Session session(options, clock);
  session.refresh();
  write_file_atomically(options.checkpoint, "half written");
  EXPECT_EQ(session.refresh()->statement.network, chain.network->id);

  Genesis relaunched = chain.network->genesis;
  relaunched.first_close += 1s;
  write_file_atomically(options.checkpoint, text_of(encode(relaunched)));
  std::filesystem::remove(options.state);
  EXPECT_EQ(failure_of([&] { session.refresh(); }), Cause::kNoVerdict);  // Its source is of the old one.
  EXPECT_FALSE(std::filesystem::exists(options.state));
}

TEST_F(FollowerTest, WithdrawsItsVerdictOnceASealShowsThatItsClockIsSlow) {
  served = 1;
  set_time(1, 30s);
  Follower follower(options, clock);
  const std::uint64_t seen = follower.wait(0, kForever);
  served = 7;
  set_time(3, 0s);
  follower.wait(seen, kForever);
  EXPECT_EQ(failure_of([&] { follower.snapshot(); }), Cause::kWrongClock);
}

TEST_F(FollowerTest, DoesNotKeepAnOlderVerdictForWantOfTheDiagnosticsOfALaterOne) {
  options.diagnostics = true;
  Follower follower(options, clock);
  const std::uint64_t seen = follower.wait(0, kForever);
  EXPECT_TRUE(follower.snapshot()->verdict.has_diagnostics);
  served = 7;
  lacks_diagnostics = true;
  set_time(7, 59min + 30s);
  follower.wait(seen, kForever);
  EXPECT_EQ(follower.snapshot()->verdict.epoch, Epoch{7});
  EXPECT_FALSE(follower.snapshot()->verdict.has_diagnostics);
  EXPECT_THAT([&] { follower.check_last_refresh(); },
              ::testing::ThrowsMessage<client::Failure>(::testing::HasSubstr("diagnostics")));
}

TEST_F(FollowerTest, RemembersThatItsClockIsSlowThoughItNeverHeldAVerdict) {
  set_time(1, 30s);
  for (const int epoch : {7, 1}) {
    served = epoch;
    const Follower follower(options, clock);
    follower.wait(0, kForever);
    EXPECT_EQ(failure_of([&] { follower.snapshot(); }), Cause::kWrongClock) << epoch;
  }
  served = 7;
  set_time(7, 30s);
  const Follower follower(options, clock);
  follower.wait(0, kForever);
  EXPECT_EQ(follower.snapshot()->verdict.epoch, Epoch{7});
}

// Each file takes six minutes.
class CrawlingLine : public client::BlockingTransport {
 public:
  using BlockingTransport::BlockingTransport;
  std::optional<client::Reply> wait(SteadyTime until) override {
    const SteadyTime ends = now_ + 6min;
    now_ = std::min(until, ends);
    return now_ == ends ? BlockingTransport::wait(until) : std::nullopt;
  }
  SteadyTime now() const override { return now_; }

 private:
  SteadyTime now_;
};

TEST_F(FollowerTest, TakesLongerOnceARefreshHasRunOutOfTimeWithNoVerdict) {
  options.new_transport = [&](const std::stop_token& /*stop*/) {
    return std::make_unique<CrawlingLine>(
        [&](const std::string& /*source*/, const std::string& path) { return Mirror(chain, {6})(path); });
  };
  client::Session session(options, clock);
  EXPECT_EQ(failure_of([&] { session.refresh(); }), Cause::kNoVerdict);
  EXPECT_EQ(session.refresh()->verdict.epoch, Epoch{6});
}

TEST_F(FollowerTest, CountsTheTimeThatTheCallersOwnDownloadsTake) {
  options.sources.assign(48, "dead");
  options.new_transport = [&](const std::stop_token& /*stop*/) {
    const auto time_out = [&](const std::string& /*source*/, const std::string& /*path*/) -> Bytes {
      ++requests;
      std::this_thread::sleep_for(2ms);
      throw Error("it is down");
    };
    return std::make_unique<client::BlockingTransport>(time_out, 1ms);
  };
  EXPECT_EQ(failure_of([&] { client::Session(options, clock).refresh(); }), Cause::kNoVerdict);
  EXPECT_LE(requests, client::kStallsARefresh);
}

}  // namespace
}  // namespace follower_test
}  // namespace driftway::testing
