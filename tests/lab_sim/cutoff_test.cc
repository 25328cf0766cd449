#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace cutoff_test {
namespace {

constexpr std::chrono::days kYear{365};

// As a sender outside the node would make it.
Bytes report_of_relay_0(Scene& scene) {
  const Context& context = *scene.simulation.reference.open().context;
  const RoundTrip measured = RoundTrip::of(Milliseconds{9});
  const Report report{context.epoch(), {0}, {1}, std::vector(context.schedule.partners_of({0}).size(), measured)};
  const SecretKey& key = scene.simulation.population.secret_of(context.state.roster[0].entry.key);
  return encode(Signed<Report>::by(key, context.scope(Purpose::kReport), report));
}

// A node that has run since the epoch began would not believe a step forward.
void restart_all_and_run_to_close(Scene& scene, Time before_close) {
  scene.run_to_close(-before_close - Seconds{20});
  for (Machine& node : scene.simulation.machines) node.restart();
  scene.run_to_close(-before_close);
}

// Every clock is fast for just as long as the members take to close an epoch and to list.
void close_by_fast_clocks(Scene& scene, Time before_close, Time step) {
  restart_all_and_run_to_close(scene, before_close);
  for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, step, Seconds{5});
  scene.simulation.run_for(Seconds{20});
}

// Senders hand in every report 30 s before the close that the log announces.
void expect_announced_close_to_be_kept(Scene& scene) {
  const EpochRecord& record = scene.simulation.reference.open();
  scene.senders.share = 1;
  scene.senders.timings = {Timing::kInTime};
  scene.run_epochs(1);
  EXPECT_GE(record.sealed_at, record.closes_at());
  EXPECT_EQ(record.block->header.reports, record.block->header.relays);
}

TEST(Cutoff, AfterClocksWereWildAtACloseTheScheduleIsSoonRightAgain) {
  for (const Time step : {Time{kYear}, Time{-kYear}}) {
    for (const Host wild : {3, 5, 7}) {
      Scene scene(seven_nodes());
      const Time length = scene.simulation.shape.epoch_length;
      scene.run_epochs(2);
      scene.run_to_close(Seconds{-1});
      for (Host host = 0; host < wild; ++host) scene.faults.step_clock(scene.node(host), step, Seconds{30});
      scene.simulation.run_for(4 * length + length / 2);
      SCOPED_TRACE(fmt::format("{} clocks, {} ms", wild, step.count()));
      EXPECT_TRUE(scene.last_sealed().statement->complete);
      EXPECT_EQ(scene.last_sealed().closes_at(), 7 * length);
      EXPECT_EQ(scene.simulation.reference.open().closes_at(), 8 * length);
      for (Epoch epoch; epoch < scene.open_epoch(); epoch = epoch + 1) {
        EXPECT_LE(scene.record(epoch).statement->closed_at, kBeginning + scene.record(epoch).sealed_at + length);
      }
    }
  }
}

TEST(Cutoff, AStallWhileTheCloseIsAYearAheadEndsLikeAnyOther) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-1});
  for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, kYear, Seconds{30});
  scene.simulation.run_for(Seconds{20});
  ASSERT_GT(scene.simulation.reference.open().closes_at(), kYear);
  for (Host host = 0; host < 3; ++host) scene.faults.kill(scene.node(host), kUntilHealed);
  scene.simulation.run_for(5 * scene.simulation.shape.epoch_length);
  scene.heal_and_recover();
}

TEST(Cutoff, AfterFastClocksClosedAnEpochEarlyTheNextKeepsItsAnnouncedClose) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  restart_all_and_run_to_close(scene, Seconds{90});
  for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, Seconds{100}, Seconds{2});
  scene.run_epochs(1);
  ASSERT_LT(scene.last_sealed().sealed_at, scene.last_sealed().closes_at() - Seconds{80});
  scene.run_epochs(1);
  EXPECT_GE(scene.last_sealed().sealed_at, scene.last_sealed().closes_at());
  EXPECT_EQ(scene.last_sealed().block->header.reports, 7);
}

// The steps put the next close on either side of the longest that an epoch can last, which is 420 s here.
TEST(Cutoff, SecondsAfterFastClocksAreRightTheOpenEpochKeepsItsAnnouncedClose) {
  for (const Time step : std::vector<Time>{Seconds{100}, Seconds{130}, Seconds{250}, Seconds{400}, kYear}) {
    for (const Seconds before_close : {Seconds{1}, Seconds{90}}) {
      SCOPED_TRACE(fmt::format("{} ms fast, {} s before the close", step.count(), before_close.count()));
      Scene scene(seven_nodes());
      scene.run_epochs(2);
      close_by_fast_clocks(scene, before_close, step);
      expect_announced_close_to_be_kept(scene);
    }
  }
}

TEST(Cutoff, ACloseThatWasTooFarAwayIsKeptIfAStallHasBroughtItWithinReach) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-1});
  for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, Seconds{250}, Seconds{10});
  scene.run_epochs(1);
  ASSERT_GT(scene.simulation.reference.open().closes_at(), scene.simulation.timeline.now() + Seconds{470});
  scene.faults.partition({{{0, 1}, {1, 1}, {2, 1}}}, Seconds{100});
  expect_announced_close_to_be_kept(scene);
}

TEST(Cutoff, MembersWhoseClocksWereBrieflyFastWaitForTheAnnouncedCloseToList) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  close_by_fast_clocks(scene, Seconds{90},
                       Seconds{190});  // The log makes the next epoch look 190 s shorter than it is.
  for (Host host = 0; host < 3; ++host) scene.faults.step_clock(scene.node(host), kYear, Seconds{2});
  scene.simulation.run_for(Seconds{2});
  const EpochRecord& record = scene.simulation.reference.open();
  scene.run_epochs(1);
  EXPECT_GE(record.sealed_at, record.closes_at() - Seconds{5});
}

TEST(Cutoff, ANodeWhoseClockWasBrieflyFastTakesReportsAgain) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.simulation.on_results = [](Machine& /*machine*/, ProbeResults& results) { results.relays.clear(); };
  scene.faults.step_clock(scene.node(0), kYear, Seconds{10});
  scene.run_to_close(Seconds{-30});
  scene.node(0).submit(report_of_relay_0(scene));
  scene.run_epochs(1);
  EXPECT_EQ(scene.last_sealed().block->header.reports, 1);
}

TEST(Cutoff, ANodeWhoseClockIsFastPassesATimelyReportOn) {
  for (const Time step : {Time{Seconds{90}}, Time{kYear}}) {
    Shape shape = seven_nodes();
    shape.followers = 1;
    Scene scene(shape);
    scene.faults.step_clock(scene.node(7), step, kUntilHealed);
    scene.run_epochs(2);
    scene.simulation.on_results = [](Machine& /*machine*/, ProbeResults& results) { results.relays.clear(); };
    scene.run_to_close(Seconds{-30});
    scene.node(7).submit(report_of_relay_0(scene));
    scene.run_epochs(1);
    EXPECT_EQ(scene.last_sealed().block->header.reports, 1);
  }
}

// A quorum that gives up a close must have f + 1 honest seats in it.
TEST(Cutoff, ColludersAndTwoSlowClocksCannotGiveUpAClose) {
  Scene scene(five_and_two_colluders(), {{Trick::kFalseLists, Trick::kLieAboutProgress}});
  scene.run_epochs(2);
  for (Host host = 0; host < 2; ++host) scene.faults.step_clock(scene.node(host), -kYear, kUntilHealed);
  scene.run_epochs(1);
  EXPECT_GE(scene.last_sealed().sealed_at, scene.last_sealed().closes_at());
}

// Only node 6 has both families, so no other has links to a quorum.
Shape two_families() {
  Shape shape = seven_nodes();
  shape.families = {kIpv4, kIpv4, kIpv4, kIpv6, kIpv6, kIpv6, kIpv4 | kIpv6};
  return shape;
}

// The clocks are put right ten seconds after it returns.
const EpochRecord& log_a_far_close(Scene& scene) {
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-1});
  for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, kYear, Seconds{30});
  scene.simulation.run_for(Seconds{20});
  return scene.simulation.reference.open();
}

TEST(Cutoff, MembersWhoHearAQuorumOnlyThroughOthersGiveUpAFarCloseAtOnce) {
  Scene scene(two_families());
  const EpochRecord& record = log_a_far_close(scene);
  ASSERT_GT(record.closes_at(), kYear);
  scene.run_epochs(1);
  EXPECT_LE(record.sealed_at, record.opened_at + Seconds{60});
}

TEST(Cutoff, MembersWhoCannotHearAQuorumGiveUpAFarCloseAfterThePlannedLength) {
  Scene scene(two_families());
  const EpochRecord& record = log_a_far_close(scene);
  ASSERT_GT(record.closes_at(), kYear);
  scene.faults.partition({{{6, 1}}}, kUntilHealed);
  scene.simulation.run_for(record.opened_at + 3 * two_families().epoch_length / 2 - scene.simulation.timeline.now());
  for (const Machine& node : scene.simulation.machines) EXPECT_EQ(node.view().stage, Stage::kClosed);
  scene.faults.heal();
  const Time healed_at = scene.simulation.timeline.now();
  scene.run_epochs(1);
  EXPECT_LE(record.sealed_at, healed_at + Seconds{120});
}

// With f empty lists beside it, an early one would let a colluding leader make an empty block.
TEST(Cutoff, AMemberWhoseClockIsFastDoesNotListBeforeTheReportsAreIn) {
  Scene scene(five_and_two_colluders(), {{Trick::kFalseLists, Trick::kLieAboutProgress}});
  scene.run_epochs(2);
  scene.faults.step_clock(scene.node(4), std::chrono::minutes{40}, kUntilHealed);
  scene.run_epochs(2);
  EXPECT_GE(scene.simulation.checker.inbox(4, {3}).size(), 6);
}

TEST(Cutoff, ANodeWhoseClockStaysSlowStillReportsInTime) {
  for (const Time step : {Time{Seconds{-200}}, Time{-kYear}}) {
    Shape shape = seven_nodes();
    shape.epoch_length = std::chrono::hours{1};
    Scene scene(shape);
    scene.run_epochs(1);
    scene.faults.step_clock(scene.node(0), step, kUntilHealed);
    for (int epoch = 0; epoch < 3; ++epoch) {
      scene.run_epochs(1);
      EXPECT_EQ(scene.last_sealed().block->header.reports, 7) << step.count();
    }
  }
}

TEST(Cutoff, ANodeWhoseClockStaysFastStillReportsInTime) {
  using std::chrono::minutes;
  for (const Time step : {Time{minutes{58}}, Time{minutes{120}}}) {
    for (const bool has_a_seat : {false, true}) {
      SCOPED_TRACE(fmt::format("{} ms, seat: {}", step.count(), has_a_seat));
      Scene scene({.honest_nodes = 6, .honest_relays = 6, .epoch_length = std::chrono::hours{1}, .term_epochs = 8});
      scene.run_epochs(1);
      Machine& node = *std::ranges::find(scene.simulation.machines, !has_a_seat,
                                         [](const Machine& each) { return each.view().seats.empty(); });
      scene.faults.step_clock(node, step, kUntilHealed);
      for (int epoch = 0; epoch < 3; ++epoch) {
        scene.run_to_close(minutes{-30});
        if (epoch == 2) node.restart();
        scene.run_to_close(minutes{-20});
        EXPECT_TRUE(node.view().caught_up) << epoch;
        scene.run_epochs(1);
        EXPECT_EQ(scene.last_sealed().block->header.reports, 6) << epoch;
        EXPECT_TRUE(scene.last_sealed().statement->complete) << epoch;
      }
    }
  }
}

TEST(Cutoff, AnEpochThatOpensAfterItsCloseSavesNothingThatIsSentThen) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-5});
  scene.faults.partition({{{0, 1}, {1, 1}, {2, 1}}}, Seconds{700});
  ASSERT_TRUE(scene.simulation.run_until([&] { return scene.node(0).view().epoch == Epoch{3}; }, Seconds{800}));
  const EpochRecord& late = scene.record({3});
  ASSERT_GT(scene.simulation.timeline.now(), late.closes_at() + Seconds{300});

  EXPECT_EQ(scene.node(0).submit(report_of_relay_0(scene))->kind, Admission::Kind::kPending);
  scene.run_epochs(1);
  EXPECT_EQ(late.block->header.reports, 0);
}

void expect_no_epoch_to_be_emptied_by_one_clock(Time error, Host slow_disks) {
  Scene scene(five_and_two_colluders(), {{Trick::kFalseLists}});
  scene.run_epochs(1);
  for (Host host = 0; host < slow_disks; ++host) scene.node(host).extra_sync_time = Seconds{2};
  scene.faults.step_clock(scene.node(4), error, kUntilHealed);
  for (int epoch = 0; epoch < 12; ++epoch) {
    scene.run_epochs(1);
    ASSERT_EQ(scene.simulation.reference.open().closes_at(), (scene.open_epoch().value + 1) * Seconds{240});
  }
}

TEST(Cutoff, OneFastClockBesideFFalseListsEmptiesNoEpoch) { expect_no_epoch_to_be_emptied_by_one_clock(kYear, 0); }

// It lists last, so its list gets into a block only if two others are held up.
TEST(Cutoff, OneSlowClockBesideFFalseListsEmptiesNoEpoch) {
  expect_no_epoch_to_be_emptied_by_one_clock(-kYear, 2);
  expect_no_epoch_to_be_emptied_by_one_clock(Seconds{-140}, 2);
}

TEST(Cutoff, ClocksThatAllStepBackForAWhileCostNoEpoch) {
  for (const Seconds before_close : {Seconds{200}, Seconds{100}, Seconds{10}}) {
    Scene scene(seven_nodes());
    scene.run_epochs(2);
    scene.run_to_close(-before_close);
    for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, -kYear, Seconds{30});
    scene.run_epochs(2);
    for (const Epoch epoch : {Epoch{2}, Epoch{3}}) {
      EXPECT_EQ(scene.record(epoch).block->header.reports, 7) << before_close.count();
    }
  }
}

TEST(Cutoff, ClocksThatWereAllFastForEpochsArePutRightWithinOneLength) {
  Scene scene(seven_nodes());
  for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, kYear, kUntilHealed);
  scene.run_epochs(3);
  scene.simulation.run_for(Seconds{30});
  scene.faults.heal();
  scene.run_epochs(1);
  EXPECT_TRUE(scene.last_sealed().statement->complete);
  expect_announced_close_to_be_kept(scene);
  EXPECT_LT(scene.simulation.reference.open().closes_at(), kYear);
}

TEST(Cutoff, ClocksThatAllStepForwardForAWhileCostNoEpoch) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-200});
  for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, kYear, Seconds{30});
  scene.run_epochs(1);
  EXPECT_TRUE(scene.record({2}).statement->complete);
}

TEST(Cutoff, ClocksThatAllStepForwardForMinutesCostNoEpoch) {
  for (const Time step : std::vector<Time>{Seconds{200}, Seconds{1700}, Seconds{7200}, kYear}) {
    for (const Time duration : {Time{Seconds{150}}, kUntilHealed}) {
      SCOPED_TRACE(fmt::format("{} ms for {} ms", step.count(), duration.count()));
      Shape shape = seven_nodes();
      shape.epoch_length = std::chrono::hours{1};
      Scene scene(shape);
      scene.run_epochs(2);
      scene.run_to_close(Seconds{-1800});
      for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, step, duration);
      scene.run_epochs(1);
      EXPECT_GE(scene.record({2}).sealed_at, scene.record({2}).closes_at());
      EXPECT_EQ(scene.record({2}).block->header.reports, 7);
    }
  }
}

// The nodes see just what they do above, so this epoch too runs its planned length, although it is overdue.
TEST(Cutoff, ClocksThatWereAllSlowAndArePutRightCostNoEpoch) {
  constexpr Seconds kLag{960};
  Scene scene(seven_nodes());
  for (Machine& node : scene.simulation.machines) node.clock_error = -kLag;
  scene.simulation.disturb(kUntilHealed);
  ASSERT_TRUE(scene.simulation.run_until([&] { return scene.open_epoch() == Epoch{2}; }, 2 * kLag));
  scene.run_to_close(kLag - Seconds{200});
  const Time stepped_at = scene.simulation.timeline.now();
  for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, kLag, kUntilHealed);
  scene.simulation.run_for(Seconds{205});
  EXPECT_TRUE(scene.record({2}).statement.value().complete);
  EXPECT_EQ(scene.open_epoch(), Epoch{3});
  EXPECT_EQ(scene.simulation.reference.open().closes_at(),
            stepped_at + Seconds{200} + scene.simulation.shape.epoch_length);
  scene.run_epochs(1);
  EXPECT_TRUE(scene.last_sealed().statement->complete);
}

// The open epoch runs its planned length, as above. The next one opens minutes after the fault has ended.
TEST(Cutoff, SlowClocksThatArePutRightBeforeTheLoggedCloseLeaveTheNextEpochWhole) {
  constexpr Seconds kLag{212};
  Scene scene(seven_nodes());
  for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, -kLag, kUntilHealed);
  ASSERT_TRUE(scene.simulation.run_until([&] { return scene.open_epoch() == Epoch{2}; }, Seconds{1000}));
  scene.run_to_close(Seconds{-5});
  scene.faults.heal();
  const Time healed_at = scene.simulation.timeline.now();
  scene.run_epochs(3);
  EXPECT_TRUE(scene.record({2}).statement.value().complete);
  ASSERT_GT(scene.record({3}).opened_at, healed_at + kTimeToHeal);
  EXPECT_TRUE(scene.record({3}).statement.value().complete);
  EXPECT_TRUE(scene.record({4}).statement.value().complete);
}

TEST(Cutoff, SlowClocksThatArePutRightLeaveTheNextHourWhole) {
  for (const Seconds lag : {Seconds{600}, Seconds{3300}, Seconds{3570}, Seconds{7200}}) {
    Scene scene({.epoch_length = std::chrono::hours{1}});
    for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, -lag, kUntilHealed);
    ASSERT_TRUE(scene.simulation.run_until([&] { return scene.open_epoch() == Epoch{2}; }, Seconds{15000}));
    scene.simulation.run_for(Seconds{20});
    scene.faults.heal();
    scene.run_epochs(2);
    for (const Epoch epoch : {Epoch{2}, Epoch{3}}) {
      EXPECT_EQ(scene.record(epoch).block->header.reports, 4) << lag.count() << " s, epoch " << epoch.value;
    }
  }
}

// The members see just what they do above, and so log a close that is too far away.
TEST(Cutoff, ClocksThatAreAllFastFromMidEpochUntilItsSealPutOffNoVerdict) {
  for (const Time step : std::vector<Time>{Seconds{1700}, Seconds{3600}, Seconds{7200}, kYear}) {
    Scene scene({.epoch_length = std::chrono::hours{1}});
    scene.run_epochs(2);
    scene.run_to_close(Seconds{-1000});
    for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, step, Seconds{1060});
    scene.simulation.run_for(Seconds{1000 + 3600 + 60});
    EXPECT_EQ(scene.record({2}).block->header.reports, 4) << step.count();
    EXPECT_EQ(scene.last_sealed().block->header.reports, 4) << step.count();
    EXPECT_EQ(scene.last_sealed().closes_at(), std::chrono::hours{4}) << step.count();
  }
}

// Those that accept no links hear each other only through the rest.
TEST(Cutoff, SlowClocksThatArePutRightLeaveTheNextHourWholeThoughFewMembersLink) {
  for (const std::uint32_t closed : {2, 3}) {
    for (const Seconds lag : {Seconds{3300}, Seconds{3570}, Seconds{7200}}) {
      Scene scene({.closed_nodes = closed, .epoch_length = std::chrono::hours{1}});
      for (Machine& node : scene.simulation.machines) scene.faults.step_clock(node, -lag, kUntilHealed);
      ASSERT_TRUE(scene.simulation.run_until([&] { return scene.open_epoch() == Epoch{2}; }, Seconds{15000}));
      scene.simulation.run_for(Seconds{20});
      scene.faults.heal();
      scene.run_epochs(2);
      EXPECT_EQ(scene.record({3}).block->header.reports, 4) << closed << " closed, " << lag.count() << " s";
    }
  }
}

// As when every operator installs a release in the same hour, on a machine that has long been up.
TEST(Cutoff, ClocksThatAllStepForwardAroundARestartCostNoEpoch) {
  for (const bool steps_first : {false, true}) {
    Scene scene({.epoch_length = std::chrono::hours{1}});
    for (Machine& node : scene.simulation.machines) node.steady_lag = -std::chrono::days{7};
    scene.run_epochs(2);
    scene.run_to_close(Seconds{-1800});
    for (Machine& node : scene.simulation.machines) {
      if (!steps_first) node.restart();
      scene.faults.step_clock(node, std::chrono::hours{2}, Seconds{300});
      if (steps_first) node.restart();
    }
    scene.run_epochs(1);
    EXPECT_GE(scene.record({2}).sealed_at, scene.record({2}).closes_at()) << steps_first;
    EXPECT_EQ(scene.record({2}).block->header.reports, 4) << steps_first;
  }
}

// In both worlds the machines boot in mid-epoch, and their clocks read 90 minutes past the close.
TEST(Cutoff, FastClocksAfterABootLookLikeALongPowerCut) {
  constexpr Time kGap = std::chrono::hours{2};
  for (const Time step : {Time{}, kGap}) {
    Scene scene({.epoch_length = std::chrono::hours{1}});
    for (Machine& node : scene.simulation.machines) node.steady_lag = -std::chrono::days{7};
    scene.run_epochs(2);
    scene.run_to_close(Seconds{-1800});
    scene.simulation.disturb(kUntilHealed);
    for (Machine& node : scene.simulation.machines) node.lose_power();
    scene.simulation.run_for(kGap - step);
    for (Machine& node : scene.simulation.machines) {
      node.steady_lag = scene.simulation.timeline.now();
      scene.faults.step_clock(node, step, kUntilHealed);
      node.start();
    }
    scene.simulation.run_for(kTimeToHeal);
    EXPECT_EQ(scene.record({2}).block.value().header.reports, 0) << step.count();
  }
}

// Its clock is as slow as its start is late, so it seems to have opened the epoch on time.
TEST(Cutoff, ANodeThatBootsWithTheTimeOfItsShutdownStillReports) {
  Scene scene({.epoch_length = std::chrono::hours{1}});
  scene.run_epochs(2);
  scene.node(0).kill();
  scene.simulation.run_for(Seconds{1200});
  scene.faults.step_clock(scene.node(0), Seconds{-1200}, Seconds{1});
  scene.node(0).start();
  scene.run_epochs(1);
  EXPECT_EQ(scene.last_sealed().block->header.reports, 4);
}

TEST(Cutoff, NodesThatStartInTurnWithFastClocksDoNotAddUpToAQuorum) {
  Scene scene({.epoch_length = std::chrono::hours{1}});
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{600});
  for (const Host host : {0, 1, 2}) {
    scene.node(host).kill();
    scene.faults.step_clock(scene.node(host), std::chrono::hours{2}, Seconds{1});
    scene.node(host).start();
    scene.simulation.run_for(Seconds{11});
    EXPECT_EQ(scene.node(host).view().stage, Stage::kOpen);
  }
  ASSERT_EQ(scene.open_epoch(), Epoch{2});
  scene.run_epochs(1);
  EXPECT_EQ(scene.last_sealed().block->header.reports, 4);
}

TEST(Cutoff, AClockThatStepsForwardLateInTheWindowKeepsTheSamples) {
  Shape shape = seven_nodes();
  shape.epoch_length = std::chrono::hours{1};
  Scene scene(shape);
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-400});
  scene.faults.step_clock(scene.node(0), Seconds{200}, kUntilHealed);
  std::vector<Time> measured_at;
  scene.simulation.on_results = [&](Machine& node, ProbeResults& results) {
    if (node.host != 0) return;
    EXPECT_TRUE(std::ranges::all_of(results.relays.at(0).round_trips, &RoundTrip::answered));
    measured_at.push_back(scene.simulation.timeline.now());
  };
  scene.run_epochs(1);
  EXPECT_EQ(measured_at.size(), 1);
}

TEST(Cutoff, MembersThatWereDownForAWholeEpochStillSaveItsReports) {
  Scene scene({.honest_nodes = 16, .honest_relays = 16, .seats = 4, .term_epochs = 8});
  scene.run_epochs(1);
  const EpochRecord& record = scene.simulation.reference.open();
  for (Machine& node : scene.simulation.machines) {
    if (node.view().seats.empty()) continue;
    node.kill();
    node.disk.commit(std::array{Write{{Table::kSealedAt, {0}}}});  // As if it had skipped to the epoch.
  }
  scene.run_to_close(Seconds{10});
  for (Machine& node : scene.simulation.machines) node.start();
  scene.run_epochs(1);
  EXPECT_EQ(record.block->header.reports, 12);
}

TEST(Cutoff, AnEpochThatOpensAfterItsCloseSavesNothingThatIsGossipedThen) {
  Scene scene(five_and_two_colluders());
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-5});
  scene.faults.kill(scene.node(0), Seconds{700});
  scene.faults.kill(scene.node(1), Seconds{700});
  scene.faults.kill(scene.node(2), Seconds{700});
  ASSERT_TRUE(scene.simulation.run_until([&] { return scene.node(5).view().epoch == Epoch{3}; }, Seconds{800}));
  const EpochRecord& late = scene.record({3});
  ASSERT_GT(scene.simulation.timeline.now(), late.closes_at() + Seconds{300});
  scene.node(5).clock_error = Seconds{-600};  // So that its node takes the report, and passes it on.
  ASSERT_EQ(scene.node(5).submit(report_of_relay_0(scene))->kind, Admission::Kind::kPending);
  scene.run_epochs(1);
  EXPECT_EQ(late.block->header.reports, 0);
}

// All its clocks stand still, and then its wall clock is put right.
TEST(Cutoff, AVirtualMachineThatWasPausedReportsInTime) {
  using std::chrono::minutes;
  for (const auto& [from, length] :
       {std::pair{5, 2}, {5, 4}, {5, 15}, {5, 45}, {25, 28}, {35, 4}, {35, 15}, {45, 12}, {50, 8}}) {
    Scene scene({.honest_nodes = 5, .honest_relays = 5, .epoch_length = Seconds{3600}});
    scene.run_epochs(1);
    scene.run_to_close(minutes{from - 60});
    scene.faults.pause(scene.node(0), minutes{length});
    scene.node(0).steady_lag = minutes{length};
    scene.run_epochs(1);
    EXPECT_EQ(scene.last_sealed().block->header.reports, 5) << length << " minutes from minute " << from;
  }
}

// Node 0 has started on a slow clock, and would give the close up on a quorum's word.
TEST(Cutoff, IsNotGivenUpForAnotherEpochsFarClose) {
  Scene scene({});
  scene.run_epochs(2);
  Machine& node = scene.node(0);
  node.kill();
  scene.faults.step_clock(node, -std::chrono::days{1}, kUntilHealed);
  node.start();
  scene.simulation.run_for(Seconds{20});
  const auto stage_after_word_of = [&](Epoch epoch) {
    const Message word = Progress{.epoch = epoch, .member = true, .close_is_out_of_reach = true};
    for (const std::uint64_t link : scene.simulation.fabric.open_ends_of(node.host)) {
      node.deliver(Received{{link}, encode(word)});
    }
    return node.view().stage;
  };
  EXPECT_EQ(stage_after_word_of({1}), Stage::kOpen);
  EXPECT_EQ(stage_after_word_of({2}), Stage::kClosed);
}

TEST(Cutoff, ANodeThatRestartsOnASlowClockReportsWhenTheOthersDo) {
  using std::chrono::minutes;
  for (const int from : {10, 30}) {
    Scene scene({.honest_nodes = 5, .honest_relays = 5, .epoch_length = Seconds{3600}});
    scene.run_epochs(1);
    scene.run_to_close(minutes{from - 60});
    scene.faults.kill(scene.node(0), Seconds{10});
    scene.faults.step_clock(scene.node(0), minutes{-10}, kUntilHealed);
    scene.run_epochs(1);
    EXPECT_EQ(scene.last_sealed().block->header.reports, 5) << "from minute " << from;
  }
}

TEST(Cutoff, ANodeThatSkipsStillSaysWhatBecameOfItsLastReport) {
  for (const bool is_in_time : {false, true}) {
    Scene scene({.recent_epochs = 2});
    scene.run_epochs(1);
    scene.run_to_close(Seconds{is_in_time ? -5 : -60});
    scene.faults.partition({{{0, 1}}}, 6 * scene.simulation.shape.epoch_length);
    scene.simulation.run_for(3 * scene.simulation.shape.epoch_length);
    scene.drop_block_everywhere({1});
    ASSERT_TRUE(scene.simulation.run_until([&] { return scene.node(0).head().epoch > Epoch{2}; }, Seconds{600}));
    EXPECT_EQ(scene.node(0).view().counters[is_in_time ? "own_reports_saved" : "own_reports_refused"], 1);
  }
}

}  // namespace
}  // namespace cutoff_test
}  // namespace driftway::sim
