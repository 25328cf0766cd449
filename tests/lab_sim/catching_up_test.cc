// Many nodes behind at once: none may call an old verdict the latest, and none may be left waiting.
#include "tests/lab_sim/scene.h"
#include "tests/support/known_bug.h"

namespace driftway::sim {
namespace catching_up_test {
namespace {

Shape few_seats() { return {.honest_nodes = 30, .honest_relays = 30, .term_epochs = 100}; }

// Stops them, and lets the network go on for three epochs.
std::vector<Machine*> leave_behind(Scene& scene, std::size_t count) {
  scene.run_epochs(2);
  scene.simulation.disturb(kUntilHealed);
  std::vector<Machine*> behind;
  for (Machine& machine : scene.simulation.machines) {
    if (behind.size() < count && machine.view().seats.empty()) behind.push_back(&machine);
  }
  std::ranges::for_each(behind, &Machine::kill);
  scene.run_epochs(3);
  return behind;
}

bool all_current(Scene& scene, const std::vector<Machine*>& machines) {
  return std::ranges::count_if(machines, [&](const Machine* machine) {
           const NodeView view = machine->view();
           if (view.caught_up && view.epoch + 1 < scene.open_epoch()) {
             throw Error("node {} calls epoch {} current", machine->host, view.epoch.value);
           }
           return view.caught_up && view.epoch == scene.open_epoch();
         }) == std::ssize(machines);
}

TEST(CatchingUp, ACrowdOfSlowNodesDoesNotTakeItselfForTheNetwork) {
  Scene scene(on_version_4(few_seats()));
  const std::vector<Machine*> behind = leave_behind(scene, 22);
  for (Machine* machine : behind) {
    machine->extra_job_time = Seconds{4};
    machine->start();
  }
  EXPECT_TRUE(scene.simulation.run_until([&] { return all_current(scene, behind); }, kTimeToHeal));
}

// Under version 5 so many can stay behind only if they have no places.
TEST(CatchingUp, ACrowdOfSlowNewcomersDoesNotTakeItselfForTheNetwork) {
  Scene scene({.honest_nodes = 8, .honest_relays = 8, .term_epochs = 100, .most_changes = 22});
  scene.run_epochs(1);
  for (int each = 0; each < 22; ++each) scene.list(scene.start_newcomer());
  scene.run_epochs(12);  // Their credit then outlasts their absence, so they stay each other's neighbours.
  ASSERT_EQ(scene.state().roster.size(), 30);
  scene.simulation.disturb(kUntilHealed);
  std::vector<Machine*> behind = scene.simulation.honest_machines();
  behind.erase(behind.begin(), behind.begin() + 8);
  std::ranges::for_each(behind, &Machine::kill);
  scene.run_epochs(3);
  for (Machine* machine : behind) {
    machine->extra_job_time = Seconds{4};
    machine->start();
  }
  EXPECT_TRUE(scene.simulation.run_until([&] { return all_current(scene, behind); }, kTimeToHeal));
}

TEST(CatchingUp, NodesThatReachOnlyEachOtherWaitForTheNetwork) {
  Scene scene(few_seats());
  const std::vector<Machine*> behind = leave_behind(scene, 12);
  Cut cut;
  for (const Machine* machine : behind) cut.sides[machine->host] = 1;
  scene.faults.partition(cut, kUntilHealed);
  std::ranges::for_each(behind, &Machine::start);
  EXPECT_FALSE(scene.simulation.run_until([&] { return all_current(scene, behind); }, Seconds{60}));
  scene.faults.heal();
  EXPECT_TRUE(scene.simulation.run_until([&] { return all_current(scene, behind); }, kTimeToHeal));
}

TEST(CatchingUp, ANodeThatSkipsTheLastCompleteEpochJudgesItBeforeItServesALatest) {
  Shape shape = seven_nodes();
  shape.followers = 1;
  shape.recent_epochs = 2;
  Scene scene(shape);
  Machine& node = scene.node(7);
  scene.run_epochs(2);
  scene.simulation.disturb(kUntilHealed);
  node.kill();
  scene.run_epochs(3);
  scene.simulation.on_results = [](Machine& /*machine*/, ProbeResults& results) { results.relays.clear(); };
  scene.run_epochs(4);
  const Epoch latest = scene.node(0).view().last_complete.value();
  ASSERT_LT(latest + 3, scene.open_epoch());

  node.start();
  ASSERT_TRUE(scene.simulation.run_until([&] { return node.view().caught_up; }, kTimeToHeal));
  EXPECT_EQ(node.view().last_complete, latest);
  scene.simulation.run_for(Seconds{1});
  EXPECT_EQ(node.disk.get({Table::kVerdict, latest}), scene.node(0).disk.get({Table::kVerdict, latest}));
}

TEST(CatchingUp, ANodeThatWasBrieflyPausedOverASealIsNotCaughtUpUntilItHasIt) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-1});
  scene.node(0).pause();
  scene.simulation.run_for(Seconds{10});
  scene.node(0).resume();
  const NodeView view = scene.node(0).view();
  ASSERT_LT(view.epoch, scene.open_epoch());
  EXPECT_FALSE(view.caught_up);
  ASSERT_TRUE(scene.simulation.run_until([&] { return scene.node(0).view().caught_up; }, Seconds{10}));
  EXPECT_EQ(scene.node(0).view().last_complete, scene.open_epoch() - 1);
}

TEST(CatchingUp, APauseCostsNothingBeforeTheCloseAndLittleWhileTheLogIsStalled) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  const auto pause = [&] {
    scene.node(0).pause();
    scene.simulation.run_for(Seconds{5});
    scene.node(0).resume();
  };
  pause();
  EXPECT_TRUE(scene.node(0).view().caught_up);
  scene.run_to_close(Seconds{-1});  // They have pledged.
  for (Host host = 4; host < 7; ++host) scene.node(host).kill();
  scene.run_to_close();
  pause();
  EXPECT_TRUE(scene.simulation.run_until([&] { return scene.node(0).view().caught_up; }, Seconds{30}));
}

TEST(CatchingUp, ANodeThatHasLostItsDiskIsNoQuorumForItsOwnEpoch) {
  Scene scene({.honest_nodes = 1});
  scene.run_epochs(2);
  scene.simulation.disturb(kUntilHealed);
  Machine& founder = scene.node(0);
  scene.faults.lose_disk(founder, Loss::kEmptied, {});
  founder.start();
  EXPECT_FALSE(scene.simulation.run_until([&] { return founder.view().caught_up; }, Seconds{60}));
}

TEST(CatchingUp, OneNodeWithManyAddressesIsNotThreeNeighbours) {
  Scene scene({.honest_nodes = 4, .honest_relays = 32, .followers = 1, .seats = 32, .address_for_each_relay = true});
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-60});
  scene.faults.partition({{{0, 1}, {4, 1}}}, kUntilHealed);
  scene.node(4).restart();
  EXPECT_FALSE(scene.simulation.run_until([&] { return scene.node(4).view().caught_up; }, Seconds{50}));
}

// The others may as well have gone on behind a partition.
TEST(CatchingUp, ANodeThatRestartsInAMinorityHoldsItsVerdictButDoesNotCallItTheLatest) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  for (Host host = 2; host < 7; ++host) scene.node(host).kill();
  scene.run_to_close(Seconds{5});
  scene.node(0).restart();
  ASSERT_EQ(scene.node(0).view().last_complete, scene.open_epoch() - 1);
  EXPECT_FALSE(scene.simulation.run_until([&] { return scene.node(0).view().caught_up; }, Seconds{60}));
}

Shape sixteen_nodes_and_a_follower() {
  return {.honest_nodes = 16, .honest_relays = 16, .followers = 1, .seats = 16, .epoch_length = Seconds{240}};
}

TEST(CatchingUp, ANodeThatIsCutOffCallsItsVerdictTheLatestOnlyUntilTheClose) {
  for (const Host host : {0, 16}) {
    Scene scene(sixteen_nodes_and_a_follower());
    scene.run_epochs(2);
    scene.simulation.run_for(Seconds{10});
    scene.faults.partition({{{host, 1}}}, kUntilHealed);
    scene.run_to_close(Seconds{-10});
    EXPECT_TRUE(scene.node(host).view().caught_up);
    scene.run_to_close(Seconds{1});
    EXPECT_FALSE(scene.node(host).view().caught_up);
    EXPECT_EQ(scene.node(host).view().last_complete, Epoch{1});
    scene.simulation.run_for(4 * scene.simulation.shape.epoch_length);
    scene.faults.heal();
    EXPECT_TRUE(scene.simulation.run_until([&] { return all_current(scene, {&scene.node(host)}); }, kTimeToHeal));
  }
}

// The last words that wait for it on its links are from before the seal, and none follows to correct them.
TEST(CatchingUp, ANodeThatIsCutOffWhilePausedDoesNotTakeWaitingWordsForNewOnes) {
  for (const Host host : {0, 16}) {
    Scene scene(sixteen_nodes_and_a_follower());
    scene.run_epochs(2);
    Machine& node = scene.node(host);
    scene.run_to_close(Seconds{-30});
    node.pause();
    scene.run_to_close(Seconds{-1});
    scene.faults.partition({{{host, 1}}}, kUntilHealed);
    scene.simulation.run_for(Seconds{25});
    node.resume();
    ASSERT_LT(node.view().epoch, scene.open_epoch());
    EXPECT_FALSE(scene.simulation.run_until([&] { return node.view().caught_up; }, Seconds{60})) << host;
    scene.faults.heal();
    EXPECT_TRUE(scene.simulation.run_until([&] { return all_current(scene, {&node}); }, kTimeToHeal));
  }
}

TEST(CatchingUp, ANodeThatHasLostItsLinksInAPauseTakesTheFirstWordsOnNewOnes) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-1});  // They have pledged.
  for (Host host = 4; host < 7; ++host) scene.node(host).kill();
  scene.run_to_close(Seconds{5});
  scene.node(0).pause();
  scene.simulation.run_for(Seconds{100});
  scene.node(0).resume();
  EXPECT_TRUE(scene.simulation.run_until([&] { return scene.node(0).view().caught_up; }, Seconds{10}));
}

TEST(CatchingUp, NodesOnTheSmallSideOfAPartitionDoNotVouchForEachOther) {
  Scene scene(sixteen_nodes_and_a_follower());
  scene.run_epochs(2);
  const Cut cut{{{0, 1}, {1, 1}, {2, 1}, {3, 1}, {16, 1}}};
  scene.faults.partition(cut, kUntilHealed);
  scene.simulation.run_for(3 * scene.simulation.shape.epoch_length);
  scene.node(0).restart();
  scene.node(16).restart();
  const auto is_caught_up = [&](const auto& side) { return scene.node(side.first).view().caught_up; };
  EXPECT_FALSE(scene.simulation.run_until([&] { return std::ranges::any_of(cut.sides, is_caught_up); }, Seconds{120}));
}

// Just over f seats are lost. They are no quorum, even with those that colluders could hold.
void expect_the_latest_through_a_stall(const Shape& shape, Time stall) {
  Scene scene(shape);
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  scene.simulation.disturb(kUntilHealed);
  std::vector<Machine*> living;
  std::size_t seats_lost = 0;
  for (Machine& machine : scene.simulation.machines) {
    const bool goes =
        machine.view().seats.empty() ? machine.host % 4 == 0 : ++seats_lost <= Thresholds{shape.seats}.one_honest();
    goes ? machine.lose_power() : living.push_back(&machine);
  }
  const Epoch stalled = scene.open_epoch();
  EXPECT_FALSE(scene.simulation.run_until([&] { return !all_current(scene, living); }, stall));
  living.front()->restart();
  living.back()->restart();
  EXPECT_TRUE(scene.simulation.run_until([&] { return all_current(scene, living); }, Seconds{30}));
  EXPECT_EQ(scene.open_epoch(), stalled);
}

// Half of the nodes have no seat. From half an epoch after the close, version 5 needs answers from 55% of the relays,
// since the others could have restarted the log.
TEST(CatchingUp, EveryNodeServesTheLatestThroughAStallThatEnoughSeatsSitOut) {
  Shape shape{.honest_nodes = 19, .honest_relays = 19, .seats = 10, .epoch_length = Seconds{240}, .term_epochs = 100};
  expect_the_latest_through_a_stall(on_version_4(shape), Seconds{900});
  shape.seats = shape.followers = 19;
  expect_the_latest_through_a_stall(shape, Seconds{900});
}

TEST(CatchingUp, NoNodeWithdrawsItsLatestWhileEpochsAreSealedAsUsual) {
  Scene scene(few_seats());
  scene.run_epochs(1);
  const std::vector<Machine*> all = scene.simulation.honest_machines();
  const auto has_withdrawn = [](const Machine* machine) { return !machine->view().caught_up; };
  EXPECT_FALSE(scene.simulation.run_until([&] { return std::ranges::any_of(all, has_withdrawn); },
                                          3 * scene.simulation.shape.epoch_length));
}

// Epochs are short here, so that the pauses begin and end at every point of one.
TEST(CatchingUp, APausedNodeCatchesUpWheneverItResumes) {
  Shape shape = seven_nodes();
  shape.epoch_length = Seconds{5};
  Scene scene(shape);
  scene.run_epochs(2);
  scene.simulation.disturb(kUntilHealed);
  for (int pause = 0; pause < 20; ++pause) {
    Machine& node = scene.node(pause % 7);
    scene.run_to_close(Milliseconds{40} * pause);
    node.pause();
    scene.simulation.run_for(scene.simulation.timeline.draw(Seconds{15}, Seconds{25}));
    node.resume();
    ASSERT_TRUE(scene.simulation.run_until([&] { return all_current(scene, {&node}); }, Seconds{15}));
  }
}

TEST(CatchingUp, ANetworkInWhichEveryNodeHasJustStartedFindsThatItIsLevel) {
  for (const Seconds outage : {Seconds{5}, Seconds{1000}}) {
    Scene scene(few_seats());
    scene.run_epochs(2);
    scene.faults.cut_all_power(outage);
    scene.simulation.run_for(outage + Seconds{10});
    const std::vector<Machine*> all = scene.simulation.honest_machines();
    EXPECT_TRUE(scene.simulation.run_until([&] { return all_current(scene, all); }, Seconds{40}));
  }
}

TEST(CatchingUp, ANodeThatWasSuspendedAsksItsPeersAgain) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  scene.simulation.run_for(Seconds{10});
  ASSERT_TRUE(scene.node(0).view().caught_up);
  scene.node(0).deliver(Tick{.after_sleep = true});
  EXPECT_FALSE(scene.node(0).view().caught_up);
  EXPECT_TRUE(scene.simulation.run_until([&] { return scene.node(0).view().caught_up; }, kTimeToHeal));
}

Shape with_one_bridge() {
  return {.honest_nodes = 6,
          .honest_relays = 30,
          .seats = 16,
          .families = {kIpv4, kIpv4, kIpv4, kIpv4, kIpv4, kIpv4 | kIpv6},
          .term_epochs = 100,
          .most_changes = 16};
}

std::vector<Machine*> add_ipv6_island(Scene& scene) {
  std::vector<Machine*> island;
  while (island.size() < 4) {
    Machine& node = *island.emplace_back(&scene.simulation.add_machine(scene.simulation.population.empty_node(kIpv6)));
    for (int relay = 0; relay < 4; ++relay) {
      Installation& own = node.installation;
      own.settings.relays.push_back(scene.simulation.population.new_relay(own.addresses));
    }
  }
  for (Machine* node : island) {
    for (const HostedRelay& relay : node->installation.settings.relays) scene.list(relay);
    node->start();
  }
  scene.run_epochs(3);
  scene.simulation.run_for(Seconds{20});
  return island;
}

TEST(CatchingUp, ASmallAddressFamilyDoesNotVouchForANodeThatRestartedOnASlowClock) {
  Scene scene(with_one_bridge());
  const std::vector<Machine*> island = add_ipv6_island(scene);
  Machine& node = *island.front();
  scene.run_to_close(Seconds{-15});
  node.kill();
  scene.faults.step_clock(node, -with_one_bridge().epoch_length, kUntilHealed);
  node.start();
  scene.run_to_close(Seconds{-3});
  ASSERT_TRUE(node.view().caught_up);
  scene.faults.kill(scene.node(5), kUntilHealed);
  scene.run_to_close(Seconds{30});
  EXPECT_FALSE(scene.simulation.run_until([&] { return node.view().caught_up; }, 2 * with_one_bridge().epoch_length));
}

TEST(CatchingUp, ANodeThatResumesOnASlowClockDoesNotVouchForItselfByItsClocks) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-220});
  Machine& node = scene.node(0);
  node.pause();
  scene.simulation.run_for(node.steady_lag = Seconds{190});
  scene.faults.step_clock(node, -node.steady_lag, kUntilHealed);
  node.resume();
  node.deliver(Tick{.after_sleep = true});
  scene.run_to_close(Seconds{-2});
  ASSERT_TRUE(node.view().caught_up);
  scene.faults.partition({{{0, 1}}}, kUntilHealed);
  scene.run_to_close(Seconds{62});
  EXPECT_FALSE(node.view().caught_up);
}

// Colluders could hold f seats, so the proof takes a quorum. All are up, but none gets through its checks.
TEST(CatchingUp, MembersStayLevelThroughASlowDecision) {
  Scene scene({.honest_nodes = 7, .honest_relays = 70, .seats = 7, .epoch_length = Seconds{600}, .term_epochs = 100});
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  for (Machine& node : scene.simulation.machines) scene.faults.slow_jobs(node, std::chrono::hours{9}, kUntilHealed);
  scene.run_to_close();
  const auto has_withdrawn = [](const Machine& node) { return !node.view().seats.empty() && !node.view().caught_up; };
  EXPECT_FALSE(scene.simulation.run_until([&] { return std::ranges::any_of(scene.simulation.machines, has_withdrawn); },
                                          Seconds{300}));
  EXPECT_EQ(scene.open_epoch(), Epoch{2});
}

TEST(CatchingUp, ASmallAddressFamilyWhoseClocksAreAllSlowServesNoOldLatest) {
  Scene scene(with_one_bridge());
  const std::vector<Machine*> island = add_ipv6_island(scene);
  for (Machine* node : island) {
    node->kill();
    scene.faults.step_clock(*node, -with_one_bridge().epoch_length, kUntilHealed);
    node->start();
  }
  const auto is_level = [](const Machine* node) { return node->view().caught_up; };
  scene.run_to_close(Seconds{-70});
  EXPECT_FALSE(scene.simulation.run_until([&] { return !std::ranges::all_of(island, is_level); }, Seconds{65}));
  scene.faults.kill(scene.node(5), kUntilHealed);
  for (Machine* node : island) node->restart();
  scene.run_to_close(Seconds{30});
  EXPECT_FALSE(scene.simulation.run_until([&] { return std::ranges::any_of(island, is_level); }, Seconds{240}));
}

TEST(CatchingUp, NodesOfASmallAddressFamilyDoNotVouchForEachOther) {
  Scene scene(with_one_bridge());
  const std::vector<Machine*> island = add_ipv6_island(scene);
  ASSERT_EQ(scene.state().roster.size(), 46);
  const auto has_withdrawn = [](const Machine* node) { return !node->view().caught_up; };
  EXPECT_FALSE(scene.simulation.run_until([&] { return std::ranges::any_of(island, has_withdrawn); }, Seconds{240}));
  scene.faults.kill(scene.node(5), kUntilHealed);
  scene.run_to_close(Seconds{16});  // The last word from before it holds for 15 s.
  for (const Machine* node : island) EXPECT_FALSE(node->view().caught_up) << node->host;
}

// 15% of the roster could hold three of the ten seats, and vouch on this side while they seal epochs on the other.
TEST(CatchingUp, HalfOfTheSeatsVouchForNoLatestWhereColludersAmongThemCouldMakeTheRestAQuorum) {
  Scene scene({.honest_nodes = 20, .honest_relays = 20, .seats = 10, .term_epochs = 100});
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  Cut cut;
  for (const Machine& machine : scene.simulation.machines) {
    if (cut.sides.size() < 4 && !machine.view().seats.empty()) cut.sides[machine.host] = 1;
  }
  scene.faults.partition(cut, kUntilHealed);
  scene.run_to_close(Seconds{60});
  for (const Machine& machine : scene.simulation.machines) EXPECT_FALSE(machine.view().caught_up) << machine.host;
}

TEST(CatchingUp, MostOfTheRosterVouchesForNoLatestWithoutTheSeats) {
  Scene scene(few_seats());
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  Cut cut;
  for (const Machine& machine : scene.simulation.machines) {
    if (machine.view().seats.empty()) cut.sides[machine.host] = 1;
  }
  scene.faults.partition(cut, kUntilHealed);
  scene.run_to_close(Seconds{60});
  for (const auto& [host, side] : cut.sides) EXPECT_FALSE(scene.node(host).view().caught_up) << host;
}

// The delay grows slowly, so that no link is ever silent for long enough to be closed.
TEST(CatchingUp, WordsThatTheNetworkHoldsUpVouchForNoLatest) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  for (Host host = 4; host < 7; ++host) scene.faults.kill(scene.node(host), kUntilHealed);
  scene.run_to_close();
  for (Seconds delay{1}; delay < Seconds{200}; ++delay) {
    scene.simulation.fabric.set_line(0, {.delay = delay});
    scene.simulation.run_for(Seconds{2});
  }
  const Epoch stalled = scene.open_epoch();
  scene.faults.heal();
  ASSERT_TRUE(scene.simulation.run_until([&] { return scene.open_epoch() > stalled; }, Seconds{60}));
  scene.simulation.run_for(Seconds{60});
  ASSERT_EQ(scene.node(0).head().epoch, stalled);
  EXPECT_FALSE(scene.node(0).view().caught_up);
}

TEST(CatchingUp, ANodeThatRunsOnCutOffStopsTrustingItsCommitteeAfterThirtyDays) {
  Scene scene({.followers = 1, .epoch_length = Seconds{3600}});
  scene.run_epochs(2);
  for (Host host = 0; host < 4; ++host) scene.node(host).kill();
  const Machine& machine = scene.node(4);
  const Installation& own = machine.installation;
  const auto node = make_protocol(own.network, own.settings, own.directory, machine.disk, {}, [] { return Digest{}; });
  const auto tick_after = [&](std::chrono::days time, std::chrono::days clock_error = {}) {
    node->step({kBeginning + time + clock_error, SteadyTime(time + Seconds{1})}, Tick{});
  };
  using std::chrono::days;
  tick_after(days{1});
  EXPECT_NO_THROW(tick_after(days{2}, days{365}));
  EXPECT_NO_THROW(tick_after(days{30}));
  EXPECT_THAT([&] { tick_after(days{31}); }, testing::ThrowsMessage<Error>(testing::HasSubstr("Set `checkpoint`")));
}

TEST(CatchingUp, ANodeThatOpenedTheEpochLateDoesNotVouchForItselfByItsClock) {
  Scene scene({.epoch_length = Seconds{3600}});
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-60});
  scene.node(0).kill();
  scene.faults.step_clock(scene.node(0), Seconds{-3600}, kUntilHealed);
  scene.node(0).start();
  scene.run_to_close(Seconds{-30});
  ASSERT_TRUE(scene.node(0).view().caught_up);
  scene.faults.partition({{{0, 1}}}, kUntilHealed);
  scene.run_to_close(Seconds{60});
  EXPECT_FALSE(scene.node(0).view().caught_up);
}

}  // namespace
}  // namespace catching_up_test
}  // namespace driftway::sim
