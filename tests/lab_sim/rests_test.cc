// That nodes which rest from serving the log keep no returning node waiting.
#include "protocol/common/messages.h"
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace rests_test {
namespace {

bool is_level_with(const Scene& scene, const Machine& node) {
  return node.head().epoch == scene.open_epoch() && node.view().caught_up;
}

// For that long, the colluders ask every honest node for more than it serves.
void drain_rations(Scene& scene, Time duration) {
  constexpr Time kBetweenRequests{100};
  Fabric& fabric = scene.simulation.fabric;
  for (; duration > Time{}; duration -= kBetweenRequests) {
    for (Machine* node : scene.simulation.honest_machines()) {
      if (node->installation.settings.relays.empty()) continue;
      for (const std::uint64_t end : fabric.open_ends_of(node->host)) {
        if (scene.node(fabric.far_host({end}).value()).is_honest()) continue;
        node->deliver(Received{{end}, encode(Message(GetState{scene.open_epoch(), 0}))});
      }
    }
    scene.simulation.run_for(kBetweenRequests);
  }
}

TEST(Serving, ChargesForTheStatesThatAnOldOneRestsOn) {
  const auto served_with = [](std::size_t bases) {
    constexpr std::uint32_t kRequests = 20'000;
    Scene scene({.honest_nodes = 3, .honest_relays = 300, .colluding_nodes = 1, .colluding_relays = 20, .seats = 7});
    scene.run_epochs(2);
    Machine& node = scene.node(0);
    node.disk.bases_of_a_state = bases;
    Fabric& fabric = scene.simulation.fabric;
    const auto ends = fabric.open_ends_of(node.host);
    const std::uint64_t end = *std::ranges::find_if(
        ends, [&](std::uint64_t each) { return !scene.node(fabric.far_host({each}).value()).is_honest(); });
    for (std::uint32_t request = 0; request < kRequests; ++request) {
      node.deliver(Received{{end}, encode(Message(GetState{{request % 2}, 1000}))});
      if (request % 20 == 0) scene.simulation.run_for(Time{1});
    }
    return kRequests - node.view().counters["requests_over_allowance"];
  };
  const std::uint64_t served = served_with(23);
  EXPECT_GT(served, 0U);
  EXPECT_LT(4 * served, served_with(0));
}

TEST(Rests, ThatColludersBringAboutDelayNoReturningNode) {
  Scene scene({.honest_nodes = 3,
               .honest_relays = 1700,
               .colluding_nodes = 1,
               .colluding_relays = 100,
               .followers = 1,
               .seats = 13,
               .epoch_length = Seconds{3600},
               .term_epochs = 100},
              {{Trick::kNeverDeliver}});
  Machine& returning = scene.node(4);
  scene.run_epochs(1);
  for (const int minute : {15, 28, 15, 28, 15, 28}) {
    returning.kill();
    scene.run_epochs(2);
    scene.simulation.run_for(std::chrono::minutes{minute - 5});
    drain_rations(scene, std::chrono::minutes{6});
    returning.start();
    drain_rations(scene, kTimeToHeal);
    EXPECT_TRUE(is_level_with(scene, returning)) << "in epoch " << scene.open_epoch().value;
  }
  for (Host host = 0; host < 3; ++host) EXPECT_GT(scene.node(host).view().counters["requests_over_allowance"], 100);
}

TEST(Rests, OfAllItsNeighboursSendAReturningNodeToOthers) {
  Scene scene({.honest_nodes = 40, .honest_relays = 40, .followers = 1, .epoch_length = Seconds{600}});
  Machine& returning = scene.node(40);
  scene.run_epochs(1);
  returning.kill();
  scene.run_epochs(1);
  scene.simulation.run_for(Seconds{90});
  // To the asker, a peer that lacks the decision is one that rests.
  const Key key{Table::kDecision, Epoch{1}};
  const Write decision{key, scene.node(0).disk.get(key)};
  for (Machine& node : scene.simulation.machines) node.disk.commit(std::array{Write{key}});
  returning.start();
  scene.simulation.run_for(Seconds{5});
  std::set<Host> resting{returning.host};
  const Fabric& fabric = scene.simulation.fabric;
  for (const std::uint64_t end : fabric.open_ends_of(returning.host)) resting.insert(fabric.far_host({end}).value());
  for (Machine& node : scene.simulation.machines) {
    if (!resting.contains(node.host)) node.disk.commit(std::array{decision});
  }
  EXPECT_TRUE(scene.simulation.run_until([&] { return is_level_with(scene, returning); }, kTimeToHeal - Seconds{5}));
}

}  // namespace
}  // namespace rests_test
}  // namespace driftway::sim
