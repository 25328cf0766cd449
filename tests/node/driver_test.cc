// The driver, between a scripted protocol and an environment that records what is done to it.
#include "node/driver.h"

#include "tests/node/small_network.h"

namespace driftway::test {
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
    record.add("commit");
  }
  Record& record;
  bool fails = false;
};

struct RecordingLinks final : Links {
  explicit RecordingLinks(Record& its_record) : record(its_record) {}
  void start(LinkHandler& its_handler) override { handler = &its_handler; }
  void stop() override {}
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
    return effects;
  }
  NodeView view() const override { return {.caught_up = true}; }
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
  void prepare(const Script& script) {
    environment.protocol = [script](const ProtocolInputs& /*inputs*/) { return std::make_unique<Scripted>(script); };
    driver.emplace(network.config, environment);
  }
  void start(const Script& script) {
    prepare(script);
    thread = std::jthread([this](const std::stop_token& stop) { driver->run(stop); });
  }
  static void do_everything(Effects& effects) {
    effects.writes.resize(1);
    effects.sends.resize(1);
    effects.closes.resize(1);
    effects.dials.resize(1);
  }

  SmallNetwork network{2};
  Record record;
  RecordingStore* store = new RecordingStore(record);
  RecordingLinks* links = new RecordingLinks(record);
  std::shared_ptr<SkippingClock> clock = std::make_shared<SkippingClock>();
  Environment environment{nullptr, std::unique_ptr<Store>(store), clock, std::unique_ptr<Links>(links)};
  std::optional<Driver> driver;
  std::jthread thread;
};

TEST_F(DriverTest, CommitsBeforeItActsAndFreesALinkOnlyAfterTheStep) {
  start([&](Now, const Event& event, Effects& effects) {
    if (std::holds_alternative<Tick>(event)) links->handler->received({1}, {});
    if (std::holds_alternative<Received>(event)) do_everything(effects);
  });
  ASSERT_TRUE(record.await("consumed"));
  EXPECT_THAT(record.lines(), ElementsAre("commit", "send", "close", "dial", "consumed"));
  EXPECT_EQ(driver->view()->counters.at("link_bytes_sent"), 5);
}

TEST_F(DriverTest, AFailedCommitStopsTheNodeBeforeAnythingLeaves) {
  store->fails = true;
  prepare([](Now, const Event&, Effects& effects) { do_everything(effects); });
  EXPECT_EQ(failure_of([&] { driver->run({}); }), "the disk is full");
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

TEST_F(DriverTest, AJobThatThrowsStopsTheNode) {
  prepare(
      [](Now, const Event&, Effects& effects) { effects.jobs.emplace_back([]() -> Finished { throw Error("bug"); }); });
  EXPECT_EQ(failure_of([&] { driver->run({}); }), "bug");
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

TEST_F(DriverTest, RefusesTwoRelaysWithOneKey) {
  network.config.relays[1].key_file = network.config.relays[0].key_file;
  EXPECT_THAT(failure_of([&] { prepare({}); }), testing::HasSubstr("two relays have the key"));
}

}  // namespace
}  // namespace driftway::test
