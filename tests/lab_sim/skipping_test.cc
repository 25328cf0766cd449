// A node that is far behind: whatever befalls it or its peers on the way, it does not wait for what will not come.
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace skipping_test {
namespace {

bool is_current(Scene& scene, const Machine& machine) {
  return machine.view().caught_up && machine.head().epoch == scene.open_epoch();
}

void lose_all_probes(Scene& scene) {
  scene.simulation.on_results = [](Machine& /*machine*/, ProbeResults& results) { results.relays.clear(); };
}

bool serves_a_node_that_is_behind(const Message& message) {
  return std::holds_alternative<Handovers>(message) || std::holds_alternative<StatePage>(message) ||
         std::holds_alternative<Decision>(message) || std::holds_alternative<Outline>(message) ||
         std::holds_alternative<PieceTags>(message) || std::holds_alternative<Pieces>(message) ||
         std::holds_alternative<Sealed>(message);
}

// Node 0 is behind. Node 1 keeps as few epochs, and so offers it the last sealed one. The others offer the last
// complete one, which node 0 has. Node 1 dies after each of its answers in turn, and the log then needs node 0.
TEST(Skipping, EndsWheneverItsSourceDies) {
  for (const Seconds length : {Seconds{120}, Seconds{3600}}) {
    for (int answers = 1; answers <= 10; ++answers) {
      SCOPED_TRACE(fmt::format("epochs of {} s, {} answers", length.count(), answers));
      Scene scene({.epoch_length = length, .term_epochs = 20});
      for (const Host host : {0, 1}) scene.node(host).installation.settings.recent_epochs = 3;
      scene.run_epochs(3);
      scene.simulation.disturb(kUntilHealed);
      scene.node(0).kill();
      lose_all_probes(scene);
      scene.run_epochs(5);
      scene.run_to_close(Seconds{-30});

      int sent = 0;
      scene.simulation.on_sent = [&](Machine& sender, const Bytes& message) {
        if (sender.host != 1 || !serves_a_node_that_is_behind(decode<Message>(message)) || ++sent != answers) return;
        scene.simulation.timeline.after(Time{1}, [&sender] { sender.pause(); });  // So that this answer arrives.
      };
      for (const Host host : {2, 3}) scene.node(host).pause();
      scene.node(0).start();
      scene.simulation.run_for(Seconds{20});
      scene.node(1).kill();
      for (const Host host : {2, 3}) scene.node(host).resume();

      const Epoch open = scene.open_epoch();
      ASSERT_TRUE(scene.simulation.run_until([&] { return scene.simulation.all_sealed(open); }, kTimeToHeal));
    }
  }
}

// A node that has sealed an epoch waits for a peer that lacks the seal. Node 8 is that peer, as it is slow to judge.
// Node 7's line moves its seal between two of its looks ahead, so that a skip is proven during the wait.
TEST(Skipping, LetsAnEpochThatHasJustBeenSealedBeLeft) {
  int proven_while_sealed = 0;
  for (Time delay{1}; delay < Time{100}; delay += Time{8}) {
    SCOPED_TRACE(delay.count());
    Shape shape = seven_nodes();
    shape.followers = 2;
    shape.recent_epochs = 2;
    Scene scene(shape);
    Machine& node = scene.node(7);
    node.installation.settings.seeds = {{scene.node(8).installation.addresses.ipv4.value(), 7000}};
    node.installation.line.delay = delay;
    scene.run_epochs(2);
    scene.simulation.run_for(Seconds{10});
    const Epoch left = scene.open_epoch();
    scene.node(8).extra_job_time = Seconds{600};
    scene.faults.partition({{{7, 1}, {8, 1}}}, kUntilHealed);
    scene.simulation.run_for(6 * shape.epoch_length);
    scene.simulation.on_sent = [&](Machine& sender, const Bytes& message) {
      const bool asks_for_state = &sender == &node && std::holds_alternative<GetState>(decode<Message>(message));
      if (asks_for_state && node.view().stage == Stage::kSealed) ++proven_while_sealed;
    };
    scene.faults.heal();
    ASSERT_TRUE(scene.simulation.run_until([&] { return node.head().epoch > left; }, Seconds{30}));
    EXPECT_TRUE(scene.simulation.run_until([&] { return is_current(scene, node); }, Seconds{10}));
  }
  EXPECT_GT(proven_while_sealed, 0);
}

TEST(Skipping, TakesOverFromAReplayWhoseBlockNoPeerHas) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  const Epoch left = scene.open_epoch();
  scene.faults.kill(scene.node(0), kUntilHealed);
  scene.run_epochs(4);
  scene.drop_block_everywhere(left);
  scene.faults.heal();
  EXPECT_TRUE(scene.simulation.run_until([&] { return is_current(scene, scene.node(0)); }, kTimeToHeal));
}

TEST(Skipping, HidesNoVerdictThatTheNodeHolds) {
  Scene scene({.followers = 1, .recent_epochs = 2});
  Machine& node = scene.node(4);
  scene.run_epochs(3);
  const Epoch held = node.view().last_complete.value();
  node.kill();
  scene.run_epochs(5);
  node.start();
  for (int ms = 0; ms < 10'000 && !node.head().skipped; ++ms) scene.simulation.run_for(Time{1});
  scene.faults.partition({{{4, 1}}}, kUntilHealed);
  scene.simulation.run_for(Seconds{20});
  ASSERT_TRUE(node.head().skipped);
  EXPECT_FALSE(node.view().caught_up);
  EXPECT_EQ(node.view().last_complete, held);
}

// One founder of 200 still answers, so most newcomers do not draw it.
TEST(Skipping, ANewcomerThatCanReachNoneOfItsDrawsTriesOtherRelays) {
  Scene scene({.honest_nodes = 3, .honest_relays = 200, .address_for_each_relay = true, .term_epochs = 20});
  scene.run_epochs(2);
  scene.simulation.disturb(kUntilHealed);
  for (const Host host : {0, 1, 2}) scene.node(host).kill();
  std::vector<HostedRelay>& relays = scene.node(0).installation.settings.relays;
  relays.erase(relays.begin() + 1, relays.end());
  scene.node(0).start();
  for (int newcomer = 0; newcomer < 6; ++newcomer) {
    Machine& node = scene.simulation.add_machine(scene.simulation.population.empty_node());
    node.start();
    EXPECT_TRUE(scene.simulation.run_until([&] { return node.head().epoch == scene.open_epoch(); }, kTimeToHeal));
  }
}

}  // namespace
}  // namespace skipping_test
}  // namespace driftway::sim
