#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace {

constexpr RuleVersion kOld{3};

class NewRules : public testing::Test {
 protected:
  // Of 20 relays, the last `stragglers` lack the new rules, and `dying` others die after they have signalled.
  void begin_notice(Host stragglers, std::size_t dying) {
    RuleBook old_rules = upgraded->rules;
    old_rules.versions.resize(kOld.value);
    for (Host host = 20 - stragglers; host < 20; ++host) {
      scene.node(host).installation.network = std::make_shared<const Network>(upgraded->genesis, old_rules);
    }
    scene.run_epochs(2);
    scene.simulation.run_for(Seconds{10});
    ASSERT_EQ(scene.state().upgrade.value().starts, Epoch{8});
    std::vector<Machine*> signalled = scene.simulation.honest_machines();
    signalled.resize(20 - stragglers);
    std::ranges::stable_sort(signalled, {}, [](const Machine* each) { return each->view().seats.size(); });
    for (Machine* each : std::span(signalled).first(dying)) scene.faults.kill(*each, kUntilHealed);
  }

  Scene scene{{.honest_nodes = 20, .honest_relays = 20, .seats = 16, .term_epochs = 8, .first_rules = kOld}};
  const std::shared_ptr<const Network> upgraded = scene.simulation.population.network();
};

TEST_F(NewRules, WaitWhileTheirCommitteeWouldHaveTheDeadInPlaceOfTheLiving) {
  begin_notice(4, 6);
  scene.run_epochs(8);
  EXPECT_EQ(scene.state().rules, kOld);

  for (Host host = 16; host < 20; ++host) {
    scene.node(host).installation.network = upgraded;
    scene.node(host).restart();
  }
  scene.run_epochs(8);
  EXPECT_EQ(scene.state().rules, kOld + 1);
}

TEST_F(NewRules, WaitThoughTheLastEpochBeforeTheDrawHasNoReports) {
  begin_notice(4, 6);
  scene.simulation.on_results = [](Machine&, ProbeResults& results) {
    if (results.epoch == Epoch{6}) results.relays.clear();
  };
  scene.run_epochs(8);
  EXPECT_EQ(scene.state().rules, kOld);
}

TEST_F(NewRules, DoNotWaitForOneStraggler) {
  begin_notice(1, 5);
  scene.run_epochs(6);
  EXPECT_EQ(scene.state().rules, kOld + 1);
}

}  // namespace
}  // namespace driftway::sim
