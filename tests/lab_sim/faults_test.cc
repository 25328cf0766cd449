#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace faults_test {
namespace {

TEST(Disks, SavedSurvivesAPowerLossEverywhereAtTheFirstSaved) {
  Scene scene(five_and_two_colluders(), {{Trick::kEquivocate, Trick::kEchoVotes}});
  scene.senders.share = 1;
  scene.senders.timings = {Timing::kInTime};
  scene.senders.at_next_saved = [&] { scene.faults.cut_all_power(kUntilHealed); };
  scene.run_epochs(2);
  ASSERT_FALSE(scene.node(0).is_up());
  scene.heal_and_recover();
  for (const Submission& sent : scene.senders.submissions().at({1})) EXPECT_EQ(sent.fate, Fate::kSaved);
}

TEST(Disks, EveryNodeLosesPowerAtEachCommitOfAnEpochInTurn) {
  Scene scene({}, {});
  for (std::uint32_t commit = 0; commit < 9; ++commit) {
    for (const CrashPoint point : {CrashPoint::kBeforeSync, CrashPoint::kAfterSync, CrashPoint::kWhileSending}) {
      scene.run_to_close(Seconds{-1});
      for (Machine& node : scene.simulation.machines) scene.faults.crash_in_commit(node, point, commit, Seconds{1});
      scene.run_epochs(1);
    }
  }
  scene.heal_and_recover();
  EXPECT_GT(scene.count("fault: crash in a commit"), 80);
}

TEST(Disks, AFullDiskStopsTheNodeBeforeItSignsAnything) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  for (Host host = 0; host < 3; ++host) scene.faults.fill_disk(scene.node(host), kUntilHealed);
  scene.simulation.run_for(Seconds{200});
  EXPECT_FALSE(scene.node(0).is_up());
  EXPECT_FALSE(scene.record({1}).decided);
  scene.heal_and_recover();
}

TEST(Disks, ASilentlyRolledBackNodeMeetsItsOwnSignatureAndAbstains) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  const Disk backup = scene.node(2).disk;
  scene.node(0).kill();  // So that the block needs node 2's list.
  scene.node(1).kill();
  scene.run_epochs(1);
  scene.faults.lose_disk(scene.node(2), Loss::kRolledBack, backup);
  scene.simulation.run_for(Seconds{30});
  EXPECT_EQ(scene.node(2).head().epoch, Epoch{2});
  EXPECT_THAT(scene.node(2).view().abstains_because, testing::HasSubstr("lost votes"));
}

// The far side has f seats, so the near one needs the colluders. It lasts through a handover.
void expect_only_the_near_side_to_go_on(const Shape& shape) {
  Scene scene(shape, {{Trick::kEquivocate, Trick::kEchoVotes}});
  scene.senders.share = 0.5;
  scene.run_epochs(1);
  Cut cut;
  for (Host host = 0; host < Thresholds{shape.seats}.most_faulty(); ++host) cut.sides[host] = 1;
  scene.faults.partition(cut, kUntilHealed);
  scene.simulation.run_for(4 * scene.simulation.shape.epoch_length + Seconds{60});
  EXPECT_EQ(scene.node(0).head().epoch, Epoch{1});
  EXPECT_EQ(scene.node(shape.honest_nodes - 1).head().epoch, Epoch{5});
  scene.senders.timings = {Timing::kInTime};
  scene.heal_and_recover();
}

// Version 5 leaves the far side out of the next committee. That is safe with 15% of colluders, and not with 29%.
TEST(Partitions, OnlyTheSideWithAQuorumGoesOnThoughColludersAreOnBoth) {
  Shape shape = five_and_two_colluders();
  expect_only_the_near_side_to_go_on(on_version_4(shape));
  shape.term_epochs = 100;
  expect_only_the_near_side_to_go_on(shape);
  expect_only_the_near_side_to_go_on({.honest_nodes = 17,
                                      .honest_relays = 17,
                                      .colluding_nodes = 3,
                                      .colluding_relays = 3,
                                      .seats = 20,
                                      .epoch_length = Seconds{240}});
}

// This is beyond the assumptions. Each half of the honest is a quorum with the colluders.
TEST(Partitions, ColludersInMoreThanFSeatsForkTheLog) {
  Shape shape = five_and_two_colluders();
  shape.honest_nodes = shape.honest_relays = 4;
  shape.colluding_nodes = shape.colluding_relays = 3;
  Scene scene(shape, {{Trick::kEquivocate, Trick::kEchoVotes}});
  scene.faults.partition({{{0, 1}, {1, 1}}}, kUntilHealed);
  EXPECT_THAT([&] { scene.simulation.run_for(2 * shape.epoch_length); },
              testing::ThrowsMessage<Violation>(testing::HasSubstr("No fork")));
}

TEST(Partitions, AnEvenOneStopsBothSides) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  scene.faults.partition({{{0, 1}, {1, 1}, {2, 1}}}, kUntilHealed);
  scene.simulation.run_for(3 * scene.simulation.shape.epoch_length);
  EXPECT_FALSE(scene.record({1}).decided);
  scene.heal_and_recover();
}

TEST(Partitions, BeingCutOffLeavesNoPenaltyUnderTheRealAudit) {
  Scene scene({.honest_nodes = 4, .honest_relays = 300, .seats = 100, .term_epochs = 100, .real_audit = true});
  const auto verified_of_node_3 = [&] {
    const Verdict verdict = scene.verdict(scene.open_epoch() - 1);
    int verified = 0;
    for (std::size_t relay = 3; relay < 300; relay += 4)
      verified += verdict.findings.at(relay).status == Status::kVerified;
    return verified;
  };
  scene.run_epochs(3);
  const int before = verified_of_node_3();
  scene.faults.partition({{{3, 1}}}, kUntilHealed);
  scene.simulation.run_for(3 * scene.simulation.shape.epoch_length - Seconds{10});
  EXPECT_EQ(verified_of_node_3(), 0);
  scene.heal_and_recover();
  EXPECT_GT(before, 75 / 2);
  EXPECT_GE(verified_of_node_3(), before - 3);  // Each epoch has other partners.
}

TEST(Clocks, OneThatJumpsAheadDoesNotCloseTheEpochForTheOthers) {
  Scene scene(five_and_two_colluders(), {{Trick::kFalseLists}});
  scene.run_epochs(2);
  scene.faults.step_clock(scene.node(0), std::chrono::minutes{40}, kUntilHealed);
  scene.run_epochs(1);
  EXPECT_GE(scene.last_sealed().sealed_at, scene.last_sealed().closes_at() - Seconds{10});
  EXPECT_GE(scene.last_sealed().block->header.reports, 4);
  scene.heal_and_recover();
}

TEST(Clocks, AFastOneAndFFalseListsDoNotEmptyTheBlockOfAnHonestLeader) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Scene scene(five_and_two_colluders(), {{Trick::kFalseLists}}, seed);
    scene.run_epochs(2);
    scene.faults.step_clock(scene.node(0), std::chrono::minutes{40}, kUntilHealed);
    scene.run_epochs(1);
    EXPECT_GE(scene.last_sealed().block->header.reports, 4) << "seed " << seed;
  }
}

TEST(Clocks, ANodeWhoseClockIsPutRightEarlyInAnEpochStillReportsInIt) {
  for (const Seconds error : {Seconds{200}, Seconds{-200}}) {
    Scene scene(seven_nodes());
    scene.run_epochs(2);
    scene.run_to_close(Seconds{-10});
    scene.faults.step_clock(scene.node(0), error, Seconds{40});
    scene.run_epochs(2);
    EXPECT_EQ(scene.last_sealed().block->header.reports, 7) << error.count();
  }
}

bool asked_all_partners(const EpochRecord& record, std::uint32_t relay) {
  const Part* report = find_part(record.block->body[Section::kReports], relay);
  return report != nullptr && std::ranges::all_of(body_of<Report>(report->bytes).round_trips, &RoundTrip::asked);
}

// Node 0's clock is wrong from before epoch 2 opens until `put_right_after` into it.
bool reports_in_full(Seconds epoch_length, Seconds error, Seconds put_right_after, Time extra_job_time = {}) {
  Shape shape = seven_nodes();
  shape.epoch_length = epoch_length;
  Scene scene(shape);
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  scene.node(0).extra_job_time = extra_job_time;
  scene.faults.step_clock(scene.node(0), error, put_right_after + Seconds{1});
  scene.run_epochs(2);
  return asked_all_partners(scene.record({2}), 0);
}

TEST(Clocks, AFastClockThatLeavesSecondsToProbeInDoesNotSpoilTheReport) {
  EXPECT_TRUE(reports_in_full(Seconds{3600}, Seconds{3250}, Seconds{2000}));
  EXPECT_TRUE(reports_in_full(Seconds{3600}, Seconds{3400}, Seconds{2000}));
  EXPECT_TRUE(reports_in_full(Seconds{3600}, Seconds{3400}, Seconds{9000}));
}

TEST(Clocks, ASlowClockThatIsPutRightJustAfterTheSigningHastensTheReport) {
  EXPECT_TRUE(reports_in_full(Seconds{3600}, Seconds{-290}, Seconds{3593}));
}

TEST(Clocks, ASlowClockThatIsPutRightLateInTheWindowEndsItInTime) {
  EXPECT_TRUE(reports_in_full(Seconds{3600}, Seconds{-1000}, Seconds{3000}));
}

// The window itself would still end in time, but a busy node goes on beyond it.
TEST(Clocks, ASlowClockThatIsPutRightDoesNotLeaveTheOvertimeAfterTheClose) {
  EXPECT_TRUE(reports_in_full(Seconds{3600}, Seconds{-200}, Seconds{1000}, Milliseconds{100}));
}

TEST(Clocks, ANodeThatStartsWhileTheOthersReleaseTheirReportsStillReports) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.node(0).kill();
  scene.run_to_close(Seconds{-58});
  scene.node(0).start();
  scene.run_epochs(1);
  EXPECT_TRUE(asked_all_partners(scene.last_sealed(), 0));
}

TEST(Clocks, ANodeThatStartsTooLateToProbeSaysSoAndReportsInTheNextEpoch) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.node(0).kill();
  scene.run_to_close(Seconds{-20});
  scene.node(0).start();
  scene.run_epochs(1);
  EXPECT_THAT(scene.simulation.timeline.trace(SIZE_MAX), testing::HasSubstr("node 0: epoch 2: it closes too soon"));
  EXPECT_TRUE(scene.last_sealed().statement->complete);
  scene.run_epochs(1);
  EXPECT_TRUE(asked_all_partners(scene.last_sealed(), 0));
}

}  // namespace
}  // namespace faults_test
}  // namespace driftway::sim
