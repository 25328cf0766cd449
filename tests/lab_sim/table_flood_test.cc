#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace table_flood_test {
namespace {

constexpr Epoch kEpoch{2};
constexpr Host kFollower = 7;

Shape with_a_follower() {
  Shape shape = seven_nodes();
  shape.followers = 1;
  return shape;
}

// Stops a second before the close of an epoch that the follower takes 20 s to judge.
struct SlowFollower {
  explicit SlowFollower(const Shape& shape = with_a_follower()) : scene(shape) {
    scene.run_epochs(kEpoch.value);
    scene.run_to_close(Seconds{-1});
    node().extra_judging_time = Seconds{20};
  }

  Machine& node() { return scene.node(kFollower); }
  void run_until_sealed_elsewhere() {
    ASSERT_TRUE(scene.simulation.run_until([&] { return scene.open_epoch() > kEpoch; }, Seconds{10}));
    scene.simulation.run_for(Seconds{1});
  }
  void expect_the_table_alone() {
    const NodeView view = node().view();
    ASSERT_EQ(view.newest_table(), kEpoch);
    EXPECT_EQ(view.last_complete, kEpoch - 1);
    EXPECT_EQ(verdict_hash(view.table->update->table), scene.record(kEpoch).statement->table);
  }

  Scene scene;
};

TEST(TableFlood, LetsANodeServeBeforeItHasJudgedAndItStillJudges) {
  SlowFollower slow;
  slow.run_until_sealed_elsewhere();
  slow.expect_the_table_alone();
  EXPECT_TRUE(slow.node().view().caught_up);
  slow.scene.simulation.run_for(Seconds{45});
  EXPECT_EQ(slow.node().view().last_complete, kEpoch);
}

TEST(TableFlood, ANodeThatLosesPowerServesTheSameTableWithNoPeerInReach) {
  SlowFollower slow;
  slow.run_until_sealed_elsewhere();
  const Bytes served = encode(slow.node().view().table->file());
  slow.node().lose_power();
  slow.scene.faults.partition({.sides = {{kFollower, 1}}}, Seconds{60});
  slow.node().start();
  slow.expect_the_table_alone();
  EXPECT_EQ(encode(slow.node().view().table->file()), served);
  slow.node().extra_judging_time = {};
  slow.scene.heal_and_recover();
}

TEST(TableFlood, ANodeWhoseDiskFailsAReadAsItStartsServesThatTableOrStops) {
  SlowFollower slow;
  slow.run_until_sealed_elsewhere();
  const Epoch served = slow.node().view().table->epoch();
  slow.scene.faults.partition({.sides = {{kFollower, 1}}}, Seconds{60});
  Disk& disk = slow.node().disk;
  int stops = 0;
  for (std::size_t read = 1; disk.reads_until_a_failure == 0; ++read) {
    slow.node().lose_power();
    disk.reads_until_a_failure = read;
    try {
      slow.node().start();
    } catch (const std::exception&) {
      ++stops;
      continue;
    }
    const std::size_t left = std::exchange(disk.reads_until_a_failure, 0);
    ASSERT_TRUE(slow.node().view().table) << "read " << read;
    EXPECT_EQ(slow.node().view().table->epoch(), served);
    disk.reads_until_a_failure = left;
  }
  EXPECT_GT(stops, 0);
}

TEST(TableFlood, ReachesANodeThatWasDownAtTheClose) {
  SlowFollower slow;
  slow.scene.faults.kill(slow.node(), Seconds{10});
  slow.scene.simulation.run_for(Seconds{13});
  slow.expect_the_table_alone();
}

TEST(TableFlood, ANodeThatThenJudgesOtherwiseStops) {
  SlowFollower slow;
  RuleBook rules = slow.node().installation.network->rules;
  rules.versions.back().judge = [sound = rules.versions.back().judge](const auto&... inputs) {
    Assessment judged = sound(inputs...);
    judged.findings.front().margin ^= 1;
    return judged;
  };
  slow.node().kill();
  slow.node().installation.network = std::make_shared<const Network>(slow.node().installation.network->genesis, rules);
  slow.node().start();
  slow.run_until_sealed_elsewhere();
  slow.expect_the_table_alone();
  EXPECT_THAT([&] { slow.scene.simulation.run_for(Seconds{45}); },
              testing::ThrowsMessage<std::exception>(testing::HasSubstr("but the committee sealed")));
}

// The follower's first copy comes from a peer that has altered it.
void expect_to_be_refused(const std::function<void(client::RefreshFile&)>& alter) {
  SlowFollower slow;
  Simulation& simulation = slow.scene.simulation;
  bool is_sent = false;
  std::optional<LinkId> liar;
  simulation.on_sent = [&](Machine& /*sender*/, const Bytes& bytes) {
    auto message = decode<Message>(bytes);
    auto* file = std::get_if<client::RefreshFile>(&message);
    if (file == nullptr || std::exchange(is_sent, true)) return;
    alter(*file);
    simulation.timeline.after({}, [&, altered = encode(message)] {
      liar = LinkId{simulation.fabric.open_ends_of(kFollower).front()};
      slow.node().deliver(Received{*liar, altered});
    });
  };
  slow.node().installation.colludes = true;  // Or the simulator would take the refusal for an honest node's fault.
  slow.run_until_sealed_elsewhere();
  EXPECT_EQ(slow.node().view().counters["invalid_messages"], 1);
  EXPECT_THAT(simulation.fabric.open_ends_of(kFollower), testing::Not(testing::Contains(liar.value().value)));
  slow.expect_the_table_alone();
}

TEST(TableFlood, RefusesAnotherTableUnderTheSeal) {
  expect_to_be_refused([](client::RefreshFile& file) {
    file.oldest_base.reset();
    file.packed = client::update_to(nullptr, encode(Verdict{.epoch = kEpoch, .complete = true}))->packed;
  });
}

TEST(TableFlood, RefusesAStatementThatNoQuorumSigned) {
  expect_to_be_refused([](client::RefreshFile& file) { file.seal.statement.valid_until += Seconds{1}; });
}

// Release 0.4.0 would close the link, and a node may go back to it.
TEST(TableFlood, SendsAndStoresNothingUnderVersion4) {
  Scene scene(on_version_4(with_a_follower()));
  scene.simulation.on_sent = [](Machine& /*sender*/, const Bytes& bytes) {
    EXPECT_LT(decode<Message>(bytes).index(), Message{Endorsements{}}.index());
  };
  scene.run_epochs(3);
  for (const Machine& node : scene.simulation.machines) EXPECT_FALSE(node.disk.get({Table::kTable}));
}

}  // namespace
}  // namespace table_flood_test
}  // namespace driftway::sim
