#include "base/parallel.h"
#include "protocol/epoch/journal.h"
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace speculation_test {
namespace {

Shape with_a_follower() {
  Shape shape = seven_nodes();
  shape.followers = 1;
  return shape;
}

// Takes relay 0's report of epoch 2 from its node, for the test to hand in.
struct LateSender {
  LateSender() {
    scene.simulation.on_results = [this](Machine& machine, ProbeResults& results) {
      if (machine.host == 0 && results.epoch == Epoch{2}) measured = std::exchange(results.relays, {}).front();
    };
    scene.run_epochs(2);
  }

  Bytes report(std::uint16_t slower_by = 0) {
    Report body{{2}, measured.relay, {1}, measured.round_trips};
    for (RoundTrip& round_trip : body.round_trips) round_trip.units += slower_by;
    const SecretKey& key = scene.node(0).installation.settings.relays.front().key;
    return encode(Signed<Report>::by(key, scene.record({2}).context->scope(Purpose::kReport), body));
  }
  std::uint64_t counter(Host host, const std::string& name) { return scene.node(host).view().counters[name]; }

  Scene scene{with_a_follower()};
  RelayResults measured;
};

TEST(Speculation, InACalmEpochEveryNodeJudgesOnceAndBeforeTheClose) {
  Scene scene(with_a_follower());
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  for (const Machine& node : scene.simulation.machines) EXPECT_EQ(node.view().counters["forecasts_made"], 1);
  scene.run_epochs(1);
  for (const Machine& node : scene.simulation.machines) {
    EXPECT_EQ(node.view().counters["forecasts_made"], 1);
    EXPECT_EQ(node.view().counters["forecasts_used"], 1);
  }
}

TEST(Speculation, LeavesMostOfTheTimeAfterTheLastReportForJudging) {
  Scene scene(with_a_follower());
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-22});  // Reports are due 30 s before it.
  for (const Machine& node : scene.simulation.machines) EXPECT_EQ(node.view().counters["forecasts_made"], 1);
}

TEST(Speculation, ALateReportIsTakenInByASecondOne) {
  LateSender late;
  late.scene.run_to_close(Seconds{-10});
  late.scene.node(1).submit(late.report());
  late.scene.run_epochs(1);
  EXPECT_EQ(late.scene.last_sealed().block->header.reports, 7);
  EXPECT_EQ(late.counter(7, "forecasts_made"), 3);  // One was in epoch 1.
  EXPECT_EQ(late.counter(7, "forecasts_used"), 2);
}

TEST(Speculation, ALateReportCostsOneMoreJudgingWheneverItComes) {
  for (int seconds = 10; seconds >= 2; --seconds) {
    LateSender late;
    const auto judgings = [&] { return late.counter(7, "forecasts_made") + late.counter(7, "blocks_judged"); };
    late.scene.run_to_close(Seconds{-seconds});
    const std::uint64_t before = judgings();
    late.scene.node(1).submit(late.report());
    late.scene.run_epochs(1);
    EXPECT_EQ(late.scene.last_sealed().block->header.reports, 7) << seconds;
    EXPECT_EQ(judgings(), before + 1) << seconds;
  }
}

TEST(Speculation, IsNotBegunSoLateThatTheBlockWouldWaitForIt) {
  LateSender late;
  late.scene.run_to_close(Seconds{-3});
  late.scene.node(1).submit(late.report());
  late.scene.run_epochs(1);
  EXPECT_EQ(late.scene.last_sealed().block->header.reports, 7);
  EXPECT_EQ(late.counter(7, "forecasts_made"), 2);
  EXPECT_EQ(late.counter(7, "forecasts_used"), 1);
}

TEST(Speculation, IsNotUsedByANodeThatHoldsAnotherReportOfTheSameRelay) {
  LateSender late;
  late.scene.run_to_close(Seconds{-45});
  late.scene.node(7).submit(late.report(100));
  for (Host host = 0; host < 7; ++host) late.scene.node(host).submit(late.report());
  late.scene.run_epochs(1);
  EXPECT_EQ(late.counter(0, "forecasts_used"), 2);
  EXPECT_EQ(late.counter(7, "forecasts_made"), 2);
  EXPECT_EQ(late.counter(7, "forecasts_used"), 1);
}

// Counts the judgings of epoch 2 that a node finishes.
struct Judgings {
  explicit Judgings(Machine& node) {
    RuleBook rules = node.installation.network->rules;
    rules.versions.back().judge = [this, sound = rules.versions.back().judge](
                                      const AuditParameters& parameters, std::span<const Auditee> auditees,
                                      const Draw& draw, const Measurements& measurements, Epoch epoch) {
      Assessment judged = sound(parameters, auditees, draw, measurements, epoch);
      for_each_index(1, [&](std::uint32_t) { whole += epoch == Epoch{2} ? 1 : 0; });
      judged.judge_again = [=, this, kept = std::vector(auditees.begin(), auditees.end()), &parameters,
                            &draw](const Measurements& others) {
        ++again;
        return sound(parameters, kept, draw, others, epoch);
      };
      return judged;
    };
    node.kill();
    node.installation.network = std::make_shared<const Network>(node.installation.network->genesis, rules);
    node.start();
  }

  int whole = 0;
  int again = 0;
};

TEST(Speculation, JudgesALateReportWithWhatTheForecastLaidOut) {
  LateSender late;
  const Judgings judgings(late.scene.node(2));
  late.scene.run_to_close(Seconds{-3});
  late.scene.node(1).submit(late.report());
  late.scene.run_epochs(1);
  EXPECT_EQ(late.scene.last_sealed().block->header.reports, 7);
  EXPECT_EQ(judgings.whole, 1);
  EXPECT_EQ(judgings.again, 1);
}

TEST(Speculation, StopsAForecastThatTheProposalHasOvertaken) {
  LateSender late;
  const Judgings judgings(late.scene.node(2));
  late.scene.node(2).extra_judging_time = Seconds{35};
  late.scene.run_to_close(Seconds{-3});
  ASSERT_EQ(late.counter(2, "forecasts_made"), 1);
  late.scene.node(1).submit(late.report());
  late.scene.simulation.run_for(Seconds{45});
  EXPECT_EQ(late.scene.node(2).view().last_complete, Epoch{2});
  EXPECT_EQ(judgings.whole, 1);
  EXPECT_EQ(judgings.again, 0);
}

TEST(Dealing, WaitsForTheEndOfTheProbingAndIsOverBeforeTheClose) {
  Scene scene(seven_nodes());
  const auto dealings = [&] {
    Bitmap dealt;
    for (const Machine& node : scene.simulation.machines)
      dealt |= read_journal(node.disk, {1}).items.held({Kind::kDealing});
    return dealt.count();
  };
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-61});
  EXPECT_EQ(dealings(), 0);
  scene.run_to_close(Seconds{-30});
  EXPECT_EQ(dealings(), 3);
}

TEST(Journal, HoldsAVotedBlockWithoutASecondCopyOfItsReportsAndDealings) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  scene.run_to_close();
  while (read_journal(scene.node(0).disk, {1}).blocks.empty()) scene.simulation.run_for(Time{1});
  const Disk& disk = scene.node(0).disk;
  const JournalContents journal = read_journal(disk, {1});
  EXPECT_EQ(journal.blocks.front().body[Section::kReports].size(), 7);
  for (std::uint32_t slot = 0; slot < journal.records; ++slot) {
    const auto record = decode<JournalRecord>(disk.get({Table::kJournal, {1}, slot}).value());
    if (std::holds_alternative<Items>(record)) continue;
    const Body& written = std::get<AbridgedBlock>(record).rest.body;
    EXPECT_EQ(written[Section::kReports].size(), 1);  // Its own, which it kept before the pool had it.
    EXPECT_LE(written[Section::kDealings].size(), 1);
  }
}

}  // namespace
}  // namespace speculation_test
}  // namespace driftway::sim
