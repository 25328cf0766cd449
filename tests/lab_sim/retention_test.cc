#include "log/replay.h"
#include "protocol/sync/custody.h"
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace retention_test {
namespace {

// Each relay has a node, and one more node has no relay, and so no share.
Shape with_follower(std::uint32_t relays) {
  return {.honest_nodes = relays, .honest_relays = relays, .followers = 1, .recent_epochs = 2};
}

void enrol(Scene& scene, Machine& machine) {
  Installation& own = machine.installation;
  scene.list(own.settings.relays.emplace_back(scene.simulation.population.new_relay(own.addresses)));
  machine.restart();
}

// From that epoch's own state, as an auditor would.
bool can_check(Scene& scene, const Machine& machine, Epoch epoch) {
  const std::optional<State> state = machine.disk.load<State>(Table::kState, epoch);
  return state && replay(Context(machine.installation.network, *state), load_record(machine.disk, epoch)).statement ==
                      scene.record(epoch).statement;
}

// As if it had skipped the epoch, and found nobody to supply it.
void forget_epoch(Machine& machine, Epoch epoch) {
  machine.kill();
  std::vector<Write> writes{{{Table::kCustody}}};
  for (const Table table : {Table::kState, Table::kBlock, Table::kOpenings}) writes.push_back({{table, epoch}});
  machine.disk.commit(writes);
  machine.start();
}

TEST(Retention, ANodeDropsWhatItsKeepersHoldButKeepsTheCertificates) {
  Scene scene(with_follower(16));
  scene.run_epochs(12);
  for (const Table table : {Table::kState, Table::kBlock, Table::kOpenings, Table::kVerdict}) {
    EXPECT_FALSE(scene.node(16).disk.has(table, {1}));
  }
  EXPECT_EQ(scene.node(16).disk.count(Table::kSeal), 12);
  EXPECT_TRUE(can_check(scene, scene.node(16), {10}));
  for (Host keeper = 0; keeper < 16; ++keeper) EXPECT_TRUE(can_check(scene, scene.node(keeper), {1}));
}

TEST(Retention, AnOldBlockGoesWithItsLastKeeper) {
  Scene scene(with_follower(16));
  scene.run_epochs(12);
  for (Host keeper = 0; keeper < 16; ++keeper) scene.node(keeper).kill();
  ASSERT_TRUE(scene.node(16).disk.has(Table::kSeal, {1}));
  EXPECT_FALSE(scene.node(16).disk.has(Table::kBlock, {1}));
}

// With three left, it cannot even tell whether it is level.
TEST(Retention, ANodeThatLostItsDiskFetchesTheOldEpochsDuringAStall) {
  for (const Host living : {6, 3}) {
    Scene scene({.honest_nodes = 10, .honest_relays = 10, .seats = 10, .recent_epochs = 4});
    scene.run_epochs(9);
    scene.simulation.disturb(kUntilHealed);
    for (Host host = living; host < 10; ++host) scene.node(host).kill();
    scene.run_to_close(Seconds{10});
    scene.faults.lose_disk(scene.node(0), Loss::kEmptied, {});
    scene.node(0).start();
    const auto has_all = [&] { return scene.node(0).disk.count(Table::kBlock) == 9; };
    EXPECT_TRUE(scene.simulation.run_until(has_all, 3 * scene.simulation.shape.epoch_length));
    EXPECT_EQ(scene.open_epoch(), Epoch{9});
  }
}

TEST(Retention, AnEpochIsFetchedFromANeighbourThatGotItLaterInTheSameStall) {
  Scene scene({.honest_nodes = 7, .honest_relays = 7, .seats = 7, .recent_epochs = 2});
  scene.run_epochs(4);
  scene.simulation.disturb(kUntilHealed);
  for (Host host = 3; host < 7; ++host) scene.node(host).kill();
  for (Host host = 0; host < 3; ++host) forget_epoch(scene.node(host), {1});
  scene.simulation.run_for(3 * scene.simulation.shape.epoch_length);

  // Only node 1 ever has a link to the holder.
  scene.node(0).pause();
  scene.node(2).pause();
  scene.node(3).start();
  const auto has_block = [&](Host host) { return [&, host] { return scene.node(host).disk.has(Table::kBlock, {1}); }; };
  ASSERT_TRUE(scene.simulation.run_until(has_block(1), Seconds{50}));
  scene.node(3).kill();
  scene.node(0).resume();
  EXPECT_TRUE(scene.simulation.run_until(has_block(0), 2 * scene.simulation.shape.epoch_length));
}

// Nobody draws the leaver, so it must offer the epoch.
TEST(Retention, ALeaverIsNotSafeToRemoveUntilOthersHoldWhatOnlyItHad) {
  Scene scene({.honest_nodes = 5, .honest_relays = 5, .seats = 5, .recent_epochs = 2});
  Machine& leaver = scene.node(0);
  HostedRelay& relay = leaver.installation.settings.relays.front();
  scene.run_epochs(4);
  relay.leaving = true;
  leaver.restart();
  scene.run_epochs(2);
  ASSERT_EQ(scene.enrolled(relay.description.id), nullptr);
  leaver.kill();
  for (Host host = 1; host < 5; ++host) forget_epoch(scene.node(host), {1});
  scene.run_epochs(6);

  // At first it cannot deliver.
  const Key state{Table::kState, {1}};
  const Write restored{state, leaver.disk.get(state)};
  leaver.disk.commit(std::array{Write{state}});
  leaver.start();
  const auto is_removable = [&] { return leaver.view().leaving.at(relay.key.public_key()).empty(); };
  EXPECT_FALSE(scene.simulation.run_until(is_removable, 4 * scene.simulation.shape.epoch_length));
  leaver.disk.commit(std::array{restored});
  ASSERT_TRUE(scene.simulation.run_until(is_removable, 6 * scene.simulation.shape.epoch_length));
  int holders = 0;
  for (Host host = 1; host < 5; ++host) holders += scene.node(host).disk.has(Table::kBlock, {1}) ? 1 : 0;
  EXPECT_GE(holders, 2);
}

TEST(Retention, TheLastRelayIsToldWhyItCannotLeave) {
  Scene scene({.honest_nodes = 1, .honest_relays = 1, .seats = 1});
  HostedRelay& relay = scene.node(0).installation.settings.relays.front();
  relay.leaving = true;
  scene.node(0).restart();
  scene.run_epochs(5);
  EXPECT_THAT(scene.node(0).view().leaving.at(relay.key.public_key()), testing::HasSubstr("the network's last relay"));
}

TEST(Retention, NothingIsDroppedInANetworkOfTooFewKeepers) {
  Scene scene(with_follower(kConfirmations - 1));
  scene.run_epochs(12);
  for (const Machine& node : scene.simulation.machines) EXPECT_EQ(node.disk.count(Table::kBlock), 12);
}

TEST(Retention, OneDiskIsOneKeeperHoweverManyAddressesItHas) {
  Shape shape = with_follower(3 * kConfirmations);
  shape.honest_nodes = 3;
  shape.address_for_each_relay = true;
  Scene scene(shape);
  scene.run_epochs(12);
  EXPECT_EQ(scene.node(3).disk.count(Table::kBlock), 12);
}

TEST(Retention, ANodeThatIsRestartedInEveryEpochStillDrops) {
  Scene scene(with_follower(16));
  for (int epoch = 0; epoch < 12; ++epoch) {
    scene.run_epochs(1);
    scene.simulation.run_for(Seconds{5});
    scene.node(16).restart();
  }
  EXPECT_FALSE(scene.node(16).disk.has(Table::kBlock, {1}));
}

TEST(Retention, ANodeThatBecomesAKeeperFetchesWhatItHadDroppedThoughColludersWithholdIt) {
  Shape shape = with_follower(16);
  shape.colluding_nodes = shape.colluding_relays = 3;
  shape.seats = 19;
  Scene scene(shape, {{Trick::kNeverDeliver}});
  Machine& node = scene.node(19);
  scene.run_epochs(12);
  ASSERT_FALSE(node.disk.has(Table::kBlock, {1}));
  enrol(scene, node);
  scene.run_epochs(3);
  for (Epoch epoch; epoch < scene.open_epoch(); epoch = epoch + 1) {
    EXPECT_TRUE(can_check(scene, node, epoch)) << epoch.value;
  }
}

TEST(Retention, ANodeThatBecomesAnArchiveGetsTheVerdictsOfWhatItHadDropped) {
  Scene scene(with_follower(16));
  Machine& node = scene.node(16);
  scene.run_epochs(12);
  ASSERT_FALSE(node.disk.has(Table::kVerdict, {1}));
  node.installation.settings.archive = true;
  node.restart();
  scene.run_epochs(2);
  ASSERT_TRUE(can_check(scene, node, {1}));
  EXPECT_EQ(node.disk.get({Table::kVerdict, {1}}), scene.node(0).disk.get({Table::kVerdict, {1}}));
}

TEST(Retention, AnArchiveRunsOnThoughAnEpochThatItHoldsDoesNotRecompute) {
  Scene scene({});
  Machine& node = scene.node(0);
  scene.run_epochs(4);
  node.kill();
  node.disk.commit(std::array{Write{{Table::kVerdict, {1}}}, Write{{Table::kVerdict, {2}}},
                              Write{{Table::kOpenings, {1}}, node.disk.get({Table::kOpenings, {2}})}});
  node.installation.settings.archive = true;
  node.start();
  scene.run_epochs(2);
  EXPECT_FALSE(node.disk.has(Table::kVerdict, {1}));
  EXPECT_TRUE(node.disk.has(Table::kVerdict, {2}));
}

TEST(Retention, AnArchiveJudgesAnEpochThatItOnceFailedToRead) {
  Scene scene({});
  Machine& node = scene.node(0);
  scene.run_epochs(4);
  node.kill();
  node.disk.commit(std::array{Write{{Table::kVerdict, {1}}}});
  node.disk.rotten = {{Table::kOpenings, {1}}};
  node.installation.settings.archive = true;
  node.start();
  scene.run_epochs(2);
  ASSERT_FALSE(node.disk.has(Table::kVerdict, {1}));
  node.disk.rotten.clear();
  scene.run_epochs(3);
  EXPECT_TRUE(node.disk.has(Table::kVerdict, {1}));
}

TEST(Retention, ANodeThatSkipsFetchesAllOfItsRecentEpochs) {
  Scene scene({.recent_epochs = 4});
  scene.run_epochs(12);
  Machine& late = scene.simulation.add_machine(scene.simulation.population.empty_node());
  late.start();
  scene.simulation.run_for(Seconds{60});
  for (Epoch epoch{8}; epoch < Epoch{12}; epoch = epoch + 1) EXPECT_TRUE(late.disk.has(Table::kBlock, epoch));
}

// It has no share, so it wants that epoch only for being recent. Without the block it could give no receipt.
TEST(Retention, ARecentEpochThatNobodySuppliedAfterASkipIsFetchedLater) {
  Scene scene({.honest_nodes = 12, .honest_relays = 12, .epoch_length = std::chrono::hours{1}, .recent_epochs = 4});
  scene.run_epochs(8);
  const Key block{Table::kBlock, {6}};
  const Write restored{block, scene.node(0).disk.get(block)};
  scene.drop_block_everywhere(block.epoch);
  Machine& late = scene.simulation.add_machine(scene.simulation.population.empty_node());
  late.start();
  ASSERT_TRUE(scene.simulation.run_until([&] { return late.disk.has(Table::kSeal, {0}); }, Seconds{3000}));
  ASSERT_FALSE(late.disk.has(Table::kBlock, block.epoch));
  scene.node(0).disk.commit(std::array{restored});
  scene.run_epochs(2);
  EXPECT_TRUE(late.disk.has(Table::kBlock, block.epoch));
}

TEST(Retention, ANodeThatBecomesAnArchiveJudgesWhatItHadSkippedButHolds) {
  Scene scene(with_follower(4));
  Machine& node = scene.node(3);
  scene.run_epochs(2);
  node.kill();
  const Epoch skipped = scene.open_epoch() + 2;
  scene.run_epochs(8);
  node.start();
  scene.run_epochs(3);
  ASSERT_TRUE(can_check(scene, node, skipped));
  ASSERT_FALSE(node.disk.has(Table::kVerdict, skipped));
  node.installation.settings.archive = true;
  node.restart();
  scene.run_epochs(2);
  EXPECT_EQ(node.disk.get({Table::kVerdict, skipped}), scene.node(0).disk.get({Table::kVerdict, skipped}).value());
}

// Each newcomer skips ahead before it has a relay, and so at first takes no old block.
TEST(Retention, OldEpochsOutliveEveryNodeThatSealedThem) {
  constexpr Host kFounders = 15;
  Scene scene(with_follower(kFounders));
  scene.run_epochs(5);
  for (Host first = 0; first < kFounders; first += 5) {
    for (Host founder = first; founder < first + 5; ++founder) {
      const HostedRelay& relay = scene.start_newcomer();
      scene.list(relay);
      scene.node(founder).installation.settings.relays.front().leaving = true;
      scene.node(founder).restart();
      scene.run_epochs(1);
    }
    scene.run_epochs(4);  // Until their seats are served out.
    for (Host founder = first; founder < first + 5; ++founder) scene.node(founder).kill();
  }
  for (Host heir = kFounders + 1; heir <= 2 * kFounders; ++heir) {
    EXPECT_GT(scene.node(heir).view().counters["epochs_repaired"], 0);
    EXPECT_EQ(scene.node(heir).disk.count(Table::kBlock), scene.open_epoch().value);
    for (const Epoch epoch : {Epoch{0}, Epoch{1}, Epoch{4}}) EXPECT_TRUE(can_check(scene, scene.node(heir), epoch));
  }

  // A new archive node knows only the founders, and a seed that has dropped their blocks.
  const Machine& follower = scene.node(kFounders);
  ASSERT_FALSE(follower.disk.has(Table::kBlock, {1}));
  Description seed = scene.state().roster.front().entry.description;
  seed.addresses = follower.installation.addresses;
  Installation installation = scene.simulation.population.empty_node();
  installation.settings.archive = true;
  installation.settings.seeds = {seed.peer_endpoint(kIpv4).value()};
  Machine& archive = scene.simulation.add_machine(installation);
  archive.start();
  scene.run_epochs(1);
  EXPECT_EQ(archive.disk.count(Table::kVerdict), scene.open_epoch().value);
}

}  // namespace
}  // namespace retention_test
}  // namespace driftway::sim
