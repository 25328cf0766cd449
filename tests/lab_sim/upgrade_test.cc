#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace {

// A fifth have yet to upgrade, and a third die after they have signalled.
TEST(NewRules, WaitWhileTheirCommitteeWouldHaveTheDeadInPlaceOfTheLiving) {
  constexpr RuleVersion kOld{3};
  Scene scene({.honest_nodes = 20, .honest_relays = 20, .seats = 16, .term_epochs = 6, .first_rules = kOld});
  const std::shared_ptr<const Network> upgraded = scene.simulation.population.network();
  RuleBook old_rules = upgraded->rules;
  old_rules.versions.resize(kOld.value);
  for (Host host = 16; host < 20; ++host) {
    scene.node(host).installation.network = std::make_shared<const Network>(upgraded->genesis, old_rules);
  }
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  ASSERT_EQ(scene.state().upgrade.value().starts, Epoch{6});
  std::vector<Machine*> signalled = scene.simulation.honest_machines();
  signalled.resize(16);
  std::ranges::stable_sort(signalled, {}, [](const Machine* each) { return each->view().seats.size(); });
  for (Machine* dying : std::span(signalled).first(6)) scene.faults.kill(*dying, kUntilHealed);
  scene.run_epochs(6);
  EXPECT_EQ(scene.state().rules, kOld);

  for (Host host = 16; host < 20; ++host) {
    scene.node(host).installation.network = upgraded;
    scene.node(host).restart();
  }
  scene.run_epochs(6);
  EXPECT_EQ(scene.state().rules, kOld + 1);
}

}  // namespace
}  // namespace driftway::sim
