#include "lab/sim/quick_rules.h"
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace epochs_test {
namespace {

void upgrade(Machine& machine) {
  machine.installation.network =
      std::make_shared<const Network>(machine.installation.network->genesis, quick_rules(kNewestRules.value + 1));
  machine.restart();
}

TEST(Epochs, WithoutFaultsEachSavesEveryReportWithinSeconds) {
  Shape shape = seven_nodes();
  shape.epoch_length = std::chrono::hours{1};
  shape.followers = 1;
  Scene scene(shape);
  scene.run_epochs(3);
  const EpochRecord& last = scene.last_sealed();
  EXPECT_TRUE(last.statement->complete);
  EXPECT_EQ(last.block->header.reports, 7);
  EXPECT_FALSE(last.block->header.previous_was_late);
  EXPECT_LE(scene.count("links opened"), 2 * 8 * 7);
  EXPECT_LT(last.sealed_at - last.closes_at(), Seconds{5});
  scene.simulation.reference.check_recompute(scene.node(7));
}

TEST(Epochs, TheCommitteeChangesWithEachTermAndOnlyThen) {
  Scene scene({.honest_nodes = 12, .honest_relays = 12, .seats = 4, .term_epochs = 2});
  scene.senders.share = 0.3;  // They follow the handovers to check their receipts.
  scene.run_epochs(8);
  for (Epoch epoch{1}; epoch <= scene.open_epoch(); epoch = epoch + 1) {
    EXPECT_EQ(scene.record(epoch).context->keys == scene.record(epoch - 1).context->keys, epoch.value % 2 == 1);
  }
  EXPECT_GT(scene.count("check: receipts, saved"), 0);
}

TEST(Epochs, NewRulesStartAtTheLoggedEpochAndAnOldNodeSaysWhyItStops) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  for (Host host = 0; host < 5; ++host) upgrade(scene.node(host));
  scene.run_epochs(2);
  EXPECT_FALSE(scene.state().upgrade);  // Five of seven are too few.

  upgrade(scene.node(5));
  scene.run_epochs(1);
  const Epoch starts = scene.state().upgrade.value().starts;
  scene.run_epochs(starts.value - scene.open_epoch().value);
  scene.run_to_close(Seconds{30});
  EXPECT_EQ(scene.record(starts - 1).context->state.rules, kNewestRules);
  EXPECT_EQ(scene.record(starts).context->state.rules, kNewestRules + 1);
  EXPECT_TRUE(scene.record(starts).statement.value().complete);
  EXPECT_EQ(scene.node(6).head().epoch, starts);
  EXPECT_THAT(scene.node(6).view().abstains_because, testing::HasSubstr("upgrade"));

  upgrade(scene.node(6));
  scene.heal_and_recover();
  scene.simulation.reference.check_recompute(scene.node(6));
}

TEST(Epochs, ANodeFarBehindSkipsAheadAndThenFillsInWhatItSkipped) {
  Shape shape = five_and_two_colluders();
  shape.recent_epochs = 2;
  Scene scene(shape, {{Trick::kLieAboutProgress, Trick::kNeverDeliver}});
  scene.run_epochs(10);
  Machine& late = scene.simulation.add_machine(scene.simulation.population.empty_node());
  late.start();
  scene.heal_and_recover();
  EXPECT_FALSE(late.disk.has(Table::kVerdict, {4}));  // It did not go through that epoch.
  EXPECT_FALSE(late.head().skipped);
  EXPECT_EQ(late.disk.count(Table::kBlock), scene.open_epoch().value);
  scene.simulation.reference.check_recompute(late);
}

TEST(Epochs, NodesThatAllStartLateReportThoughHalfOfTheirPartnersAreSilent) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.simulation.on_results = [](Machine&, ProbeResults& results) {
    for (RelayResults& relay : results.relays) {
      for (std::size_t at = 0; at < relay.round_trips.size(); at += 2) relay.round_trips[at] = {RoundTrip::kNoAnswer};
    }
  };
  scene.run_to_close(Seconds{-100});
  scene.simulation.disturb(Seconds{1});
  for (Machine& node : scene.simulation.machines) node.restart();
  scene.run_epochs(1);
  EXPECT_EQ(scene.last_sealed().block->header.reports, 7);
  EXPECT_TRUE(scene.verdict({2}).complete);
}

Machine& start_follower(Scene& scene, const TrustedCommittee& checkpoint) {
  Installation installation = scene.simulation.population.empty_node();
  installation.settings.checkpoint = checkpoint;
  Machine& follower = scene.simulation.add_machine(installation);
  follower.start();
  return follower;
}

TEST(Checkpoints, ANewNodeCallsNothingCurrentUntilItsCommitteeHasSealedAnEpoch) {
  Scene scene({.honest_nodes = 8, .honest_relays = 8, .recent_epochs = 2});
  scene.run_epochs(6);
  const Machine& follower = start_follower(scene, {{6}, committee_hash(scene.record({6}).context->keys)});
  scene.simulation.run_for(Seconds{30});
  EXPECT_EQ(follower.head().epoch, Epoch{6});
  EXPECT_FALSE(follower.view().caught_up);
  scene.run_epochs(1);
  scene.simulation.run_for(Seconds{30});
  EXPECT_TRUE(follower.view().caught_up);
}

// To this node, the log on offer is one that was forged with the first committee's keys.
TEST(Checkpoints, ANewNodeStopsRatherThanFollowALogWithAnotherCommittee) {
  for (const std::uint32_t recent_epochs : {2, 48}) {
    Scene scene({.honest_nodes = 8, .honest_relays = 8, .recent_epochs = recent_epochs});
    scene.run_epochs(7);
    start_follower(scene, {{3}, hash_of("the true committee")});
    EXPECT_THAT([&] { scene.simulation.run_for(Seconds{30}); },
                testing::ThrowsMessage<Violation>(testing::HasSubstr("another committee in epoch 3")));
  }
}

TEST(Epochs, WhereBlocksAreLargeANodeSkipsAheadAfterAFewEpochs) {
  Scene scene(on_version_4({.honest_nodes = 2, .honest_relays = 30'000, .term_epochs = 100}));
  scene.simulation.on_results = [](Machine&, ProbeResults& results) { results.relays.clear(); };
  scene.run_epochs(1);
  // Only the seats run on, or each block would hold a ticket in place of each report.
  const CommitteeKeys seats = keys_of(scene.state().committee);
  for (Machine& node : scene.simulation.machines) {
    std::erase_if(node.installation.settings.relays,
                  [&](const HostedRelay& relay) { return std::ranges::count(seats, relay.key.public_key()) == 0; });
    node.restart();
  }
  scene.run_epochs(8);
  Machine& late = scene.simulation.add_machine(scene.simulation.population.empty_node());
  late.start();
  scene.simulation.run_for(Seconds{30});
  EXPECT_EQ(late.head().epoch, Epoch{9});
  EXPECT_LT(late.disk.count(Table::kVerdict), 9);
  EXPECT_EQ(late.disk.count(Table::kBlock), 9);
}

TEST(Epochs, AStateAndABlockThatAreLargerThanAMessageArriveInPages) {
  Scene scene({.honest_nodes = 2, .honest_relays = 12'500, .term_epochs = 100, .recent_epochs = 2});
  scene.run_epochs(4);
  Machine& late = scene.simulation.add_machine(scene.simulation.population.empty_node());
  late.start();
  scene.simulation.run_for(Seconds{30});
  EXPECT_GT(late.disk.get({Table::kState, {3}}).value().size(), kLargestMessageBytes);
  EXPECT_GT(late.disk.get({Table::kBlock, {1}}).value().size(), kLargestMessageBytes);
  EXPECT_FALSE(late.disk.has(Table::kVerdict, {1}));
  EXPECT_EQ(late.head().epoch, Epoch{4});
}

TEST(Epochs, InALargeNetworkAnArchiveFindsBlocksThatFewNodesHave) {
  constexpr std::uint32_t kNodes = 310;
  Scene scene({.honest_nodes = kNodes, .honest_relays = kNodes, .epoch_length = Seconds{16}, .recent_epochs = 2});
  scene.simulation.on_results = [](Machine& machine, ProbeResults& results) {
    if (machine.host > 2) results.relays.clear();  // Checking every report on every node would take a minute.
  };
  scene.run_epochs(5);
  for (Machine& node : scene.simulation.machines) {
    if (node.host % 8 != 0) node.disk.commit(std::array{Write{{Table::kBlock, {1}}}});
  }
  for (const Machine& node : scene.simulation.machines) EXPECT_EQ(node.disk.count(Table::kSeal), 5);

  Installation archive = scene.simulation.population.empty_node();
  archive.settings.archive = true;
  Machine& archivist = scene.simulation.add_machine(archive);
  archivist.start();
  scene.run_epochs(1);
  EXPECT_TRUE(archivist.disk.has(Table::kVerdict, {1}));
  scene.simulation.reference.check_recompute(archivist);
}

TEST(Epochs, NodesWithOnlyIpv6AndOnlyIpv4ShareOneLogThroughThoseWithBoth) {
  Shape shape = seven_nodes();
  shape.families = {kIpv4, kIpv6, kIpv4 | kIpv6};
  Scene scene(shape);
  scene.run_epochs(5);
  EXPECT_EQ(scene.last_sealed().block->header.reports, 7);
}

TEST(Epochs, AfterALongStallOneEpochClosesEmptyAndTheNextIsBackOnTheGrid) {
  Scene scene(seven_nodes());
  const Time length = scene.simulation.shape.epoch_length;
  scene.run_epochs(2);
  scene.faults.cut_all_power(kUntilHealed);
  scene.simulation.run_for(10 * length + length / 3);
  scene.heal_and_recover();

  const EpochRecord& stalled = scene.record({2});
  const EpochRecord& next = scene.record({3});
  EXPECT_EQ(stalled.block->header.reports, 0);
  EXPECT_FALSE(stalled.statement->complete);
  EXPECT_EQ(next.closes_at(), 13 * length);
  EXPECT_TRUE(next.statement->complete);
}

TEST(Epochs, AVerdictAfterTheDeadlineIsTheOneVerdictAndTheNextBlockSaysItWasLate) {
  Scene scene(five_and_two_colluders(), {{Trick::kFalseLists}});  // Theirs always say so.
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-5});
  scene.faults.partition({{{0, 1}, {1, 1}, {2, 2}, {3, 2}}}, kUntilHealed);
  scene.simulation.run_for(scene.simulation.shape.deadline + Seconds{10});
  EXPECT_EQ(scene.open_epoch(), Epoch{2});
  scene.heal_and_recover();
  EXPECT_TRUE(scene.record({2}).statement->complete);
  EXPECT_FALSE(scene.record({2}).block->header.previous_was_late);
  EXPECT_TRUE(scene.record({3}).block->header.previous_was_late);
  EXPECT_FALSE(scene.record({4}).block->header.previous_was_late);
}

TEST(Epochs, ANodeSaysWhyTheLastOneWasIncomplete) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  scene.simulation.on_results = [](Machine& node, ProbeResults& results) {
    if (node.host > 1) return results.relays.clear();
    std::ranges::fill(results.relays.at(0).round_trips, RoundTrip{RoundTrip::kNoAnswer});
  };
  scene.run_epochs(1);
  EXPECT_EQ(scene.node(0).view().incomplete_because,
            "2 of 7 relays reported, and they heard from 0 of the 7 witnesses");
}

}  // namespace
}  // namespace epochs_test
}  // namespace driftway::sim
