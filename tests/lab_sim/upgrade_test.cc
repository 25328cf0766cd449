#include "protocol/common/timeouts.h"
#include "tests/lab_sim/scene.h"
#include "tests/support/known_bug.h"

namespace driftway::sim {
namespace upgrade_test {
namespace {

constexpr RuleVersion kOld = kOldestRules;

void go_back(Machine& node) {
  RuleBook old_rules = node.installation.network->rules;
  old_rules.versions.resize(node.installation.network->genesis.first_rules().value);
  node.installation.network = std::make_shared<const Network>(node.installation.network->genesis, old_rules);
}

class NewRules : public testing::Test {
 protected:
  explicit NewRules(std::uint32_t seats = 16, RuleVersion from = kOld)
      : scene({.honest_nodes = 20,
               .honest_relays = 20,
               .seats = seats,
               .term_epochs = 8,
               .first_rules = from,
               .last_rules = from + 1}) {}

  // Of 20 relays, the last `stragglers` lack the new rules, and `dying` others die after they have signalled.
  void begin_notice(Host stragglers, std::size_t dying) {
    for (Host host = 20 - stragglers; host < 20; ++host) go_back(scene.node(host));
    scene.run_epochs(2);
    scene.simulation.run_for(Seconds{10});
    ASSERT_EQ(scene.state().upgrade.value().starts, Epoch{8});
    kill_some_that_signalled(dying);
  }

  void kill_some_that_signalled(std::size_t dying) {
    std::vector<Machine*> signalled = scene.simulation.honest_machines();
    std::erase_if(signalled, [this](const Machine* each) { return each->installation.network != upgraded; });
    std::ranges::stable_sort(signalled, {}, [](const Machine* each) { return each->view().seats.size(); });
    for (Machine* each : std::span(signalled).first(dying)) scene.faults.kill(*each, kUntilHealed);
  }

  std::vector<Machine*> send_back_some_of_the_living(std::size_t count) {
    std::vector<Machine*> living = scene.simulation.honest_machines();
    std::erase_if(living, std::not_fn(&Machine::is_up));
    living.resize(count);
    for (Machine* node : living) {
      go_back(*node);
      node->restart();
    }
    return living;
  }

  Scene scene;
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

TEST_F(NewRules, SeatNoDeadInPlaceOfRelaysThatGoBackAtTheLastMoment) {
  begin_notice(0, 5);
  scene.run_epochs(4);
  ASSERT_EQ(scene.open_epoch(), Epoch{6});  // Its reports are the last that the draw goes by.
  send_back_some_of_the_living(5);
  scene.run_epochs(4);
  EXPECT_EQ(scene.record({6}).block.value().header.reports, 15);
  EXPECT_EQ(scene.state().rules, kOld);
}

TEST_F(NewRules, WaitAfterAnOutageInTheLastEpochWhoseSignalsCount) {
  begin_notice(4, 0);
  scene.run_epochs(4);
  kill_some_that_signalled(6);
  scene.run_epochs(4);
  EXPECT_EQ(scene.record({6}).block.value().header.reports, 14);
  EXPECT_EQ(scene.state().rules, kOld);
}

// Three of the pool's 15 are then dead.
TEST_F(NewRules, WaitAfterASmallerOutageInThatEpoch) {
  begin_notice(4, 0);
  scene.run_epochs(4);
  kill_some_that_signalled(4);
  scene.run_epochs(2);
  EXPECT_EQ(scene.state().rules, kOld);
}

TEST_F(NewRules, DoNotWaitForAFifthThatLackThemIfATenthDie) {
  begin_notice(4, 0);
  scene.run_epochs(4);
  kill_some_that_signalled(2);
  scene.run_epochs(2);
  EXPECT_EQ(scene.state().rules, kOld + 1);
}

// That node signs before any other has drawn its ticket, and one more withdrawn signal would be too many.
TEST(NewRulesInASmallNetwork, DoNotWaitForANodeWhoseClockIsFast) {
  for (const Seconds step : {Seconds{40}, Seconds{360}}) {
    Scene scene({.honest_nodes = 7,
                 .honest_relays = 7,
                 .seats = 7,
                 .term_epochs = 8,
                 .first_rules = kOld,
                 .last_rules = kOld + 1});
    go_back(scene.node(6));
    scene.node(6).restart();
    scene.faults.step_clock(scene.node(0), step, kUntilHealed);
    scene.run_epochs(8);
    EXPECT_EQ(scene.state().rules, kOld + 1) << step.count();
  }
}

TEST(NewRulesInASmallNetwork, WaitIfMostGoBackJustAsReportsAreDue) {
  Scene scene({.honest_nodes = 7,
               .honest_relays = 7,
               .seats = 7,
               .term_epochs = 8,
               .first_rules = kOld,
               .last_rules = kOld + 1});
  scene.run_epochs(6);
  for (Host host = 0; host < 5; ++host) scene.node(host).kill();
  scene.simulation.disturb(kUntilHealed);
  scene.run_to_close(-Timeouts(scene.simulation.shape.epoch_length).report_slack);
  for (Host host = 0; host < 5; ++host) {
    go_back(scene.node(host));
    scene.node(host).start();
  }
  scene.run_epochs(2);
  KNOWN_BUG("going-back-late-seats-the-dead", scene.state().rules == kOld);
}

// They have no time to measure, so their last signals stand.
TEST_F(NewRules, SeatNoDeadInPlaceOfRelaysThatGoBackJustAsReportsAreDue) {
  begin_notice(0, 5);
  scene.run_epochs(4);
  const std::vector<Machine*> sent_back = send_back_some_of_the_living(5);
  for (Machine* node : sent_back) node->kill();
  scene.run_to_close(-Timeouts(scene.simulation.shape.epoch_length).report_slack);
  for (Machine* node : sent_back) node->start();
  scene.run_epochs(2);
  EXPECT_EQ(scene.record({6}).block.value().header.reports, 10);
  KNOWN_BUG("going-back-late-seats-the-dead", scene.state().rules == kOld);
}

// Nothing can stop the switch in its last epoch. The stall loses nothing, and each of them is told how to end it.
TEST_F(NewRules, GoOnOnceThoseThatWentBackTooLateHaveUpgradedAgain) {
  begin_notice(0, 0);
  scene.run_epochs(5);
  ASSERT_EQ(scene.open_epoch(), Epoch{7});
  const std::vector<Machine*> sent_back = send_back_some_of_the_living(12);
  scene.run_epochs(1);
  scene.simulation.disturb(kUntilHealed);
  scene.simulation.run_for(3 * scene.simulation.shape.epoch_length);
  ASSERT_EQ(scene.open_epoch(), Epoch{8});
  for (Machine* node : sent_back) {
    EXPECT_THAT(node->view().abstains_because, testing::HasSubstr("upgrade it"));
    node->installation.network = upgraded;
    node->restart();
  }
  scene.heal_and_recover();
  EXPECT_EQ(scene.state().rules, kOld + 1);
}

// The restart's base is then the last epoch of version 4, whose next state names no electorate.
TEST_F(NewRules, GoOnByARestartIfThreeFifthsStillRunThem) {
  begin_notice(0, 0);
  scene.run_epochs(5);
  const Context& last = *scene.simulation.reference.open().context;
  std::vector<Machine*> sent_back;
  for (Machine* node : scene.simulation.honest_machines()) {
    const PublicKey& key = node->installation.settings.relays.front().key.public_key();
    if (std::ranges::count(last.next_keys, key) == 0 || sent_back.size() == 7) continue;
    sent_back.push_back(node);
    go_back(*node);
    node->restart();
  }
  scene.run_epochs(1);
  scene.simulation.disturb(kUntilHealed);
  scene.simulation.run_for(3 * scene.simulation.shape.epoch_length);
  ASSERT_EQ(scene.open_epoch(), Epoch{8});
  ASSERT_FALSE(scene.state().participation);
  for (Machine* node : sent_back) scene.faults.kill(*node, kUntilHealed);  // They have halted, and owe no verdict.
  scene.restarter.restart();
  EXPECT_GT(scene.open_epoch(), Epoch{16});
  for (Machine* node : sent_back) node->installation.network = upgraded;
  scene.heal_and_recover();
  EXPECT_EQ(scene.state().rules, kOld + 1);
}

// Three of the pool's 15 are then dead. Three colluders can show just this to some nodes alone.
TEST_F(NewRules, WaitIfAFewGoBackAtTheLastMomentWhileAQuarterAreDead) {
  begin_notice(0, 5);
  scene.run_epochs(4);
  send_back_some_of_the_living(3);
  scene.run_epochs(2);
  EXPECT_EQ(scene.state().rules, kOld);
}

TEST_F(NewRules, WaitOnceOverAQuarterOfThePoolHaveDiedInThatEpoch) {
  begin_notice(4, 0);
  scene.run_epochs(4);
  kill_some_that_signalled(5);
  scene.run_epochs(4);
  EXPECT_EQ(scene.state().rules, kOld);
}

// From version 5 on the last block must bear the draw out, so what stalls the switch from version 4 only puts one off.
class LaterRules : public NewRules {
 protected:
  static constexpr RuleVersion kFrom = kFirstRulesWithAttendance;

  LaterRules() : NewRules(16, kFrom) {}
};

TEST_F(LaterRules, WaitForRelaysThatGoBackInTheLastEpoch) {
  begin_notice(0, 0);
  scene.run_epochs(5);
  ASSERT_EQ(scene.open_epoch(), Epoch{7});
  const std::vector<Machine*> sent_back = send_back_some_of_the_living(12);
  scene.run_epochs(3);
  EXPECT_EQ(scene.state().rules, kFrom);
  for (Machine* node : sent_back) {
    node->installation.network = upgraded;
    node->restart();
  }
  scene.run_epochs(6);
  EXPECT_EQ(scene.state().rules, kFrom + 1);
}

TEST_F(LaterRules, WaitIfAQuarterAreDeadAndAQuarterGoBackJustAsReportsAreDue) {
  begin_notice(0, 5);
  scene.run_epochs(4);
  const std::vector<Machine*> sent_back = send_back_some_of_the_living(5);
  for (Machine* node : sent_back) node->kill();
  scene.run_to_close(-Timeouts(scene.simulation.shape.epoch_length).report_slack);
  for (Machine* node : sent_back) node->start();
  scene.run_epochs(4);
  EXPECT_EQ(scene.record({6}).block.value().header.reports, 10);
  EXPECT_EQ(scene.state().rules, kFrom);
}

TEST_F(LaterRules, DoNotWaitForAFifthThatLackThem) {
  begin_notice(4, 0);
  scene.run_epochs(6);
  EXPECT_EQ(scene.state().rules, kFrom + 1);
}

class NewRulesWithFewReports : public NewRules, public testing::WithParamInterface<std::uint32_t> {
 protected:
  NewRulesWithFewReports() : NewRules(7) {}
};

// Eleven reports of 20 are too few to end the notice.
TEST_P(NewRulesWithFewReports, WaitWheneverTheOutageBegan) {
  begin_notice(2, 0);
  scene.run_epochs(GetParam());
  kill_some_that_signalled(9);
  scene.run_epochs(6 - GetParam());
  EXPECT_EQ(scene.state().rules, kOld);
  EXPECT_TRUE(scene.state().upgrade);
}

INSTANTIATE_TEST_SUITE_P(EpochsIntoTheNotice, NewRulesWithFewReports, testing::Values(1, 2),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace upgrade_test
}  // namespace driftway::sim
