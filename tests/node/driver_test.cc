// The driver, between a scripted protocol and an environment that records what is done to it.
#include "node/driver.h"

#include "tests/config/small_network.h"

namespace driftway::test {
namespace driver_test {
namespace {

using testing::ElementsAre;

class Record {
 public:
  void add(const std::string& line) {
    const std::lock_guard lock(mutex_);
    lines_.push_back(line);
  }
  std::vector<std::string> lines() const {
    const std::lock_guard lock(mutex_);
    return lines_;
  }
  bool await(const std::string& line) const {
    return eventually([&] { return std::ranges::count(lines(), line) != 0; });
  }

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> lines_;
};

struct RecordingStore final : Store {
  explicit RecordingStore(Record& its_record) : record(its_record) {}
  std::optional<Bytes> get(const Key& /*key*/) const override { return std::nullopt; }
  void commit(std::span<const Write> /*writes*/) override {
    if (fails) throw Error("the disk is full");
    for (const int number = ++commits; number > commits_allowed;) std::this_thread::sleep_for(Milliseconds{1});
    record.add("commit");
  }
  void compact() override {
    if (checkpoints_fail) throw Error("the checkpoint failed");
  }
  Record& record;
  bool fails = false;
  bool checkpoints_fail = false;
  std::atomic<int> commits = 0;
  std::atomic<int> commits_allowed = INT_MAX;  // A later one hangs.
};

struct RecordingLinks final : Links {
  explicit RecordingLinks(Record& its_record) : record(its_record) {}
  void start(LinkHandler& its_handler) override { handler = &its_handler; }
  void stop() override {}
  void also_listen(std::vector<Endpoint> /*endpoints*/) override {}
  void dial(const Endpoint& /*remote*/) override { record.add("dial"); }
  void send(LinkId /*link*/, std::shared_ptr<const Bytes> /*message*/) override { record.add("send"); }
  void close(LinkId /*link*/) override { record.add("close"); }
  void consumed(LinkId /*link*/) override { record.add("consumed"); }
  std::map<std::string, std::uint64_t> counters() const override { return {{"link_bytes_sent", 5}}; }
  Record& record;
  LinkHandler* handler = nullptr;
};

using Script = std::function<void(Now, Event&, Effects&)>;

struct Scripted final : Protocol {
  explicit Scripted(Script its_script) : script(std::move(its_script)) {}
  Effects step(Now now, Event event) override {
    Effects effects{.wake_at = SteadyTime::max()};
    if (const auto* finished = std::get_if<Finished>(&event)) finished->resume();
    script(now, event, effects);
    epoch = epoch + static_cast<std::uint32_t>(std::ranges::count(effects.writes, Key{Table::kHead}, &Write::key));
    return effects;
  }
  NodeView view() const override { return {.epoch = epoch, .caught_up = true}; }
  Epoch epoch;  // Moves on with each write of the head.
  Script script;
};

struct SkippingClock final : Clock {
  Now now() const override {
    const Now real = SystemClock().now();
    return {real.wall, real.steady + Seconds{skipped_s}};
  }
  std::atomic<int> skipped_s = 0;
};

class DriverTest : public testing::Test {
 protected:
  ~DriverTest() override { store->commits_allowed = INT_MAX; }

  void prepare(const Script& script) {
    environment.protocol = [script](const ProtocolInputs& /*inputs*/) { return std::make_unique<Scripted>(script); };
    driver.emplace(network.config, environment);
  }
  void start(const Script& script) {
    prepare(script);
    thread = std::jthread([this](const std::stop_token& stop) { driver->run(stop); });
  }
  // ThreadSanitizer cannot see an exception's reference count, so it is read only when the driver's threads have ended.
  std::string failure_of_run() {
    std::exception_ptr cause;
    try {
      driver->run({});
    } catch (const Error&) {
      cause = std::current_exception();
    }
    driver.reset();
    return failure_of([&] {
      if (cause) std::rethrow_exception(cause);
    });
  }
  static void promise(Effects& effects) {
    effects.writes.resize(1);
    effects.urgency = Urgency::kBeforeSends;
    effects.sends.resize(1);
    effects.closes.resize(1);
  }

  SmallNetwork network{2};
  Record record;
  RecordingStore* store = new RecordingStore(record);
  RecordingLinks* links = new RecordingLinks(record);
  std::shared_ptr<SkippingClock> clock = std::make_shared<SkippingClock>();
  Environment environment{std::make_shared<const Network>(network.genesis), std::unique_ptr<Store>(store), clock,
                          std::unique_ptr<Links>(links)};
  std::optional<Driver> driver;
  std::jthread thread;
};

TEST_F(DriverTest, OnlyMessagesWaitForACommit) {
  store->commits_allowed = 0;
  start([&](Now, const Event& event, Effects& effects) {
    if (std::holds_alternative<Tick>(event)) links->handler->received({1}, {});
    if (std::holds_alternative<Submitted>(event)) effects.admission = {Admission::Kind::kPending};
    if (!std::holds_alternative<Received>(event)) return;
    promise(effects);
    effects.dials.resize(1);
    effects.jobs.emplace_back([&] { return Finished{[&] { record.add("job"); }}; });
  });
  ASSERT_TRUE(record.await("job"));
  EXPECT_TRUE(driver->submit({1}));
  store->commits_allowed = 1;
  ASSERT_TRUE(record.await("close"));
  EXPECT_THAT(record.lines(), ElementsAre("dial", "consumed", "job", "commit", "send", "close"));
  EXPECT_EQ(driver->view()->counters.at("link_bytes_sent"), 5);
}

TEST_F(DriverTest, TheViewShowsTheFirstStepBeforeItsWritesAreSynced) {
  store->commits_allowed = 0;
  prepare([](Now, const Event& /*event*/, Effects& effects) {
    effects = {.writes = {{{Table::kHead}}}, .urgency = Urgency::kSoon, .wake_at = effects.wake_at};
  });
  driver->begin();
  EXPECT_EQ(driver->view()->counters.at("steps"), 1);
}

// A steady clock that falls behind the time since boot is what a suspension leaves.
TEST_F(DriverTest, TheProtocolHearsOfASuspensionBeforeTheNextEvent) {
  start([&](Now, const Event& event, Effects& effects) {
    if (const auto* tick = std::get_if<Tick>(&event)) return record.add(tick->after_sleep ? "woke" : "tick");
    if (!std::holds_alternative<Submitted>(event)) return;
    record.add("submitted");
    effects.admission = {Admission::Kind::kPending};
  });
  ASSERT_TRUE(record.await("tick"));
  clock->skipped_s = -60;
  EXPECT_TRUE(driver->submit({1}));
  EXPECT_THAT(record.lines(), ElementsAre("tick", "woke", "submitted"));
}

TEST_F(DriverTest, TheViewShowsEachHeadOnceItIsSyncedAndStaysCurrentMeanwhile) {
  store->commits_allowed = 0;
  start([](Now, const Event& event, Effects& effects) {
    if (!std::holds_alternative<Submitted>(event)) return;
    effects = {.writes = {{{Table::kHead}}}, .urgency = Urgency::kSoon, .wake_at = effects.wake_at};
    effects.admission = {Admission::Kind::kPending};
  });
  ASSERT_TRUE(eventually([&] { return driver->view()->caught_up; }));
  for (int head = 0; head < 3; ++head) ASSERT_TRUE(driver->submit({}));
  std::this_thread::sleep_for(Milliseconds{200});  // For a wrong view to be published in.
  EXPECT_EQ(driver->view()->epoch, Epoch{0});
  EXPECT_TRUE(driver->view()->caught_up);
  store->commits_allowed = 1;
  ASSERT_TRUE(eventually([&] { return driver->view()->epoch != Epoch{0}; }));
  EXPECT_EQ(driver->view()->epoch, Epoch{1});
  store->commits_allowed = 2;
  EXPECT_TRUE(eventually([&] { return driver->view()->epoch == Epoch{3}; }));
}

TEST_F(DriverTest, AReportIsPendingUntilItsEpochsSealIsSynced) {
  store->commits_allowed = 0;
  start([](Now, const Event& event, Effects& effects) {
    if (std::holds_alternative<Tick>(event)) effects.writes = {{{Table::kSeal, {5}}}};
    effects.urgency = Urgency::kSoon;
    effects.admission = {Admission::Kind::kSealed};
  });
  const auto answer = [&](Epoch epoch) { return driver->submit(encode(Signed<Report>{{epoch}})).value().kind; };
  EXPECT_EQ(answer({4}), Admission::Kind::kSealed);
  EXPECT_EQ(answer({5}), Admission::Kind::kPending);
  store->commits_allowed = 1;
  EXPECT_TRUE(eventually([&] { return answer({5}) == Admission::Kind::kSealed; }));
}

TEST_F(DriverTest, TakesNoStepWhileTooMuchWaitsForTheDisk) {
  store->commits_allowed = 0;
  start([&, steps = 0](Now now, const Event&, Effects& effects) mutable {
    record.add(fmt::format("step {}", ++steps));
    if (steps > 2) return;
    effects.writes.push_back({{}, Bytes(CommitQueue::kMostWaitingBytes)});
    effects.wake_at = now.steady;
  });
  ASSERT_TRUE(record.await("step 2"));
  std::this_thread::sleep_for(Milliseconds{50});  // For a wrong step to be taken in.
  store->commits_allowed = 1;
  ASSERT_TRUE(record.await("step 3"));
  EXPECT_THAT(record.lines(), ElementsAre("step 1", "step 2", "commit", "step 3"));
}

TEST_F(DriverTest, AFailedCheckpointStopsTheNode) {
  store->checkpoints_fail = true;
  prepare([](Now, const Event&, Effects& effects) { promise(effects); });
  EXPECT_EQ(failure_of_run(), "the checkpoint failed");
}

TEST_F(DriverTest, AFailedCommitStopsTheNodeBeforeAnythingLeaves) {
  store->fails = true;
  prepare([](Now, const Event&, Effects& effects) { promise(effects); });
  EXPECT_EQ(failure_of_run(), "the disk is full");
  EXPECT_THAT(record.lines(), testing::IsEmpty());
}

TEST_F(DriverTest, RunsJobsElsewhereAndResumesThemOnItsOwnThread) {
  start([&](Now, const Event& event, Effects& effects) {
    if (!std::holds_alternative<Tick>(event)) return;
    effects.jobs.emplace_back([&, home = std::this_thread::get_id()] {
      EXPECT_NE(std::this_thread::get_id(), home);
      return Finished{[&, home] { record.add(std::this_thread::get_id() == home ? "resumed at home" : "astray"); }};
    });
  });
  EXPECT_TRUE(record.await("resumed at home"));
}

TEST_F(DriverTest, NoOtherJobWaitsBehindJudgings) {
  start([&, has_begun = false](Now, const Event&, Effects& effects) mutable {
    if (std::exchange(has_begun, true)) return;
    const auto judge = [&] {
      return Finished{[&, was_passed = record.await("checked")] { record.add(was_passed ? "passed" : "waited"); }};
    };
    effects.jobs.assign(8, {judge, true});
    effects.jobs.emplace_back([&] { return Finished{[&] { record.add("checked"); }}; });
  });
  EXPECT_TRUE(record.await("passed"));
}

TEST_F(DriverTest, AJobThatThrowsStopsTheNode) {
  prepare(
      [](Now, const Event&, Effects& effects) { effects.jobs.emplace_back([]() -> Finished { throw Error("bug"); }); });
  EXPECT_EQ(failure_of_run(), "bug");
}

TEST_F(DriverTest, EndlessTicksDoNotStarveASubmission) {
  start([](Now now, const Event& event, Effects& effects) {
    effects.wake_at = now.steady;
    if (std::holds_alternative<Submitted>(event)) effects.admission = {Admission::Kind::kInvalid, "seen"};
  });
  EXPECT_EQ(driver->submit({1}).value().cause, "seen");
}

TEST_F(DriverTest, EndlessMessagesDoNotStarveATick) {
  start([&, due = SteadyTime()](Now now, const Event& event, Effects& effects) mutable {
    if (std::holds_alternative<Tick>(event)) {
      if (due != SteadyTime()) record.add(now.steady >= due ? "tick" : "early tick");
      due = now.steady + Milliseconds{20};
    }
    if (!std::holds_alternative<Tick>(event) || record.lines().empty()) links->handler->closed({1});
    effects.wake_at = due;
  });
  EXPECT_TRUE(record.await("tick"));
  EXPECT_EQ(record.lines().front(), "tick");
}

TEST_F(DriverTest, PassesOnAChangedDirectoryAndSurvivesABadOne) {
  start([&](Now, const Event& event, Effects&) {
    const auto* changed = std::get_if<DirectoryChanged>(&event);
    if (changed != nullptr) record.add(fmt::format("{} listed", changed->directory->by_id.size()));
  });
  network.scratch.write("directory.csv", "id,key\n");
  ASSERT_TRUE(eventually([&] { return driver->view()->counters.contains("directory_errors"); }));
  network.directory.by_id.erase("relay-0");
  network.scratch.write("directory.csv", directory_text(network.directory));
  ASSERT_TRUE(record.await("1 listed"));
  EXPECT_EQ(record.lines().size(), 1);
}

TEST_F(DriverTest, AViewThatIsNotRefreshedStopsClaimingToBeCurrent) {
  start([](Now, const Event&, Effects&) {});
  ASSERT_TRUE(eventually([&] { return driver->view()->caught_up; }));
  thread = {};
  clock->skipped_s = 60;
  EXPECT_FALSE(driver->view()->caught_up);
}

TEST_F(DriverTest, NoSubmissionWaitsOnceItHasStopped) {
  start([](Now, const Event&, Effects&) {});
  ASSERT_TRUE(eventually([&] { return driver->view()->caught_up; }));
  thread = {};
  const auto began = std::chrono::steady_clock::now();
  for (int sender = 0; sender < 16; ++sender) EXPECT_FALSE(driver->submit({}));
  EXPECT_LT(std::chrono::steady_clock::now() - began, Seconds{40});  // Each would wait for five.
}

TEST_F(DriverTest, RefusesTwoRelaysWithOneKey) {
  network.config.relays[1].key_file = network.config.relays[0].key_file;
  EXPECT_THAT(failure_of([&] { prepare({}); }), testing::HasSubstr("two relays have the key"));
}

}  // namespace
}  // namespace driver_test
}  // namespace driftway::test
