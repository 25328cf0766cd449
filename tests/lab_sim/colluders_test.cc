#include "lab/sim/completeness.h"
#include "protocol/epoch/journal.h"
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace colluders_test {
namespace {

class InFSeats : public testing::TestWithParam<Trick> {};

TEST_P(InFSeats, EveryEpochIsOnTimeAndSavesEveryHonestReport) {
  Scene scene(five_and_two_colluders(), {{GetParam()}});
  scene.senders.share = 0.5;
  scene.senders.timings = {Timing::kInTime};
  scene.run_epochs(9);
  EXPECT_GT(scene.count(fmt::format("trick: {}", to_string(GetParam()))), 0);
  EXPECT_EQ(scene.count("check: timely reports found saved"), 8 * 5);
  EXPECT_EQ(scene.count("epochs: complete"), 8);
}

INSTANTIATE_TEST_SUITE_P(Colluders, InFSeats, testing::ValuesIn(all_tricks()));

struct ColludersUnder : testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Version, ColludersUnder, kBothVersions, testing::PrintToStringParamName());

// One node holds both of the colluders' seats, so as leader it can sign f lists.
TEST_P(ColludersUnder, FListsThatNameALateReportDoNotGetItSaved) {
  Shape shape = five_and_two_colluders();
  shape.colluding_nodes = 1;
  if (GetParam() == 5) shape.term_epochs = 100;  // Their late reports would cost them their seats.
  Scene scene(on_version(GetParam(), shape), {{Trick::kSlipInLate}});
  scene.run_epochs(1);
  std::size_t late_reports = 0;
  for (int round = 0; round < 12; ++round) {
    scene.run_epochs(1);
    const Bitmap saved = slots_of(scene.last_sealed().block->body[Section::kReports]);
    EXPECT_EQ(saved.count(), shape.honest_relays);
    for (const auto& [hash, forged] : scene.adversary.knowledge(scene.open_epoch() - 1).forged) {
      for (const std::uint32_t late : (slots_of(forged.body[Section::kReports]) - saved).members()) {
        const auto names_it = [late](const Part& list) { return body_of<List>(list.bytes).reports.has(late); };
        EXPECT_EQ(std::ranges::count_if(forged.body[Section::kLists], names_it), shape.colluding_relays);
        ++late_reports;
      }
    }
  }
  EXPECT_GT(late_reports, 0);
}

Shape three_and_a_colluder() {
  return {.honest_nodes = 3, .honest_relays = 3, .colluding_nodes = 1, .colluding_relays = 1, .real_audit = true};
}

TEST_P(ColludersUnder, TheOnlyWitnessLeavesNothingToJudgeWhileItIsSilentAndTheLogGoesOn) {
  Scene scene(on_version(GetParam(), three_and_a_colluder()));
  scene.run_epochs(2);
  for (Machine* node : scene.simulation.honest_machines()) {
    ++node->installation.settings.relays.front().description.claim.position.longitude_tenths;
    node->restart();
  }
  scene.run_epochs(1);
  scene.node(3).kill();
  scene.heal_and_recover();
  EXPECT_EQ(scene.last_sealed().statement->complete, GetParam() == 5);  // It goes by the reports alone.
  for (const Finding& finding : scene.verdict(scene.open_epoch() - 1).findings) {
    EXPECT_NE(finding.status, Status::kVerified);
  }
  EXPECT_EQ(scene.last_sealed().block->header.reports, 3);

  scene.node(3).start();
  scene.heal_and_recover();
  EXPECT_TRUE(scene.last_sealed().statement->complete);
}

TEST(Colluders, OneWitnessOfFourCannotMakeAnEpochIncompleteBySilence) {
  Scene scene(three_and_a_colluder());
  scene.run_epochs(2);
  scene.node(3).kill();
  scene.heal_and_recover();
  EXPECT_TRUE(scene.last_sealed().statement->complete);
}

TEST(Completeness, AMissingHonestReportFailsTheCheckThoughTheEpochIsComplete) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.node(3).kill();
  scene.run_epochs(1);
  ASSERT_TRUE(scene.last_sealed().statement->complete);
  EXPECT_THROW(demand_completeness(scene.simulation, scene.open_epoch() - 1), Violation);
}

TEST(Colluders, MoreGuestsThanANodeTakesCannotStarveIt) {
  Shape shape = five_and_two_colluders();
  shape.followers = 1;
  Scene scene(shape, {.tricks = {Trick::kGuests, Trick::kNeverDeliver}, .guests = 70});
  scene.senders.share = 0.5;
  scene.senders.timings = {Timing::kInTime};
  scene.run_epochs(3);
  EXPECT_GT(scene.node(0).view().counters.at("guests_turned_away"), 0);
  EXPECT_EQ(scene.count("check: timely reports found saved"), 2 * 5);
}

TEST(Colluders, ReportsCrossAnOverlayInWhichFifteenPercentOfferAndNeverDeliver) {
  Scene scene({.honest_nodes = 85,
               .honest_relays = 85,
               .colluding_nodes = 15,
               .colluding_relays = 15,
               .seats = 13,
               .epoch_length = Seconds{240}},
              {{Trick::kNeverDeliver, Trick::kReconnect, Trick::kFalseLists}});
  scene.senders.share = 1;
  scene.senders.timings = {Timing::kInTime};
  scene.run_epochs(2);
  EXPECT_EQ(scene.count("check: timely reports found saved"), 85);
}

// The honest sender is a guest everywhere, and the liars are neighbours whose every new link offers the same slots.
TEST(Colluders, ReconnectingLiarsCannotKeepAGuestsReportOrEnrolmentOut) {
  Shape shape = five_and_two_colluders();
  shape.honest_nodes = 2;
  shape.followers = 4;
  Scene scene(shape, {{Trick::kReconnect, Trick::kNeverDeliver}});
  scene.senders.share = 1;
  scene.senders.timings = {Timing::kInTime};
  scene.run_epochs(1);
  const HostedRelay& newcomer = scene.start_newcomer();
  scene.list(newcomer);
  scene.run_epochs(1);
  EXPECT_NE(scene.enrolled(newcomer.description.id), nullptr);
  scene.run_epochs(4);
  EXPECT_EQ(scene.count("check: timely reports found saved"), 5 + 4 * 6);
}

// While its line is slow, every request to an honest peer fails too. Each new link of the liars' comes with no
// failures.
TEST(Colluders, ReconnectingLiarsCannotHoldBackANodeWhoseLineWasSlow) {
  Shape shape = five_and_two_colluders();
  shape.honest_nodes = 2;
  Scene scene(shape, {{Trick::kReconnect, Trick::kNeverDeliver}});
  scene.run_epochs(1);
  Machine& follower = scene.simulation.add_machine(scene.simulation.population.empty_node());
  follower.start();
  scene.run_to_close(Seconds{-1});
  scene.simulation.fabric.set_line(follower.host, {.delay = Seconds{1}, .jitter = Seconds{1}});
  scene.simulation.run_for(Seconds{200});
  scene.simulation.fabric.set_line(follower.host, {});
  scene.heal_and_recover();
}

// What a node would conclude from the reports that it held at the cutoff.
Bytes verdict_from_inbox(const EpochRecord& record, const std::vector<Part>& inbox) {
  Block block = *record.block;
  block.body[Section::kReports] = inbox;
  return rule_on(*record.context, block).verdict;
}

TEST(DivergentInputs, JudgingFromOwnInboxesWouldDisagreeAndTheLogDoesNot) {
  Scene scene({.honest_nodes = 7,
               .honest_relays = 170,
               .colluding_nodes = 1,
               .colluding_relays = 30,
               .seats = 61,
               .term_epochs = 100,
               .real_audit = true},
              {.tricks = {Trick::kTwoReports}, .chance = 0.5});
  scene.senders.share = 0.02;
  scene.senders.timings = {Timing::kAtTheCutoff, Timing::kTwoReports};
  scene.run_epochs(5);

  std::size_t epochs_in_dispute = 0;
  for (Epoch epoch{1}; epoch < scene.open_epoch(); epoch = epoch + 1) {
    std::set<Bytes> from_inboxes;
    std::set<Bytes> from_the_log;
    for (const Machine* node : scene.simulation.honest_machines()) {
      from_inboxes.insert(verdict_from_inbox(scene.record(epoch), scene.simulation.checker.inbox(node->host, epoch)));
      from_the_log.insert(node->disk.get({Table::kVerdict, epoch}).value());
    }
    fmt::print("epoch {}: {} verdicts from 7 inboxes, {} from the log\n", epoch.value, from_inboxes.size(),
               from_the_log.size());
    EXPECT_EQ(from_the_log.size(), 1);
    if (from_inboxes.size() > 1) ++epochs_in_dispute;
  }
  EXPECT_GE(epochs_in_dispute, 2);
}

class NeverNotarizes final : public ByzantineNode {
 public:
  using ByzantineNode::ByzantineNode;

 private:
  bool on_event(Event& /*event*/) override { return true; }
  bool on_incoming(LinkId /*link*/, const Message& message) override { return !is_for_a_block(message); }
  bool on_outgoing(LinkId /*link*/, Message& message) override { return !is_for_a_block(message); }
  static bool is_for_a_block(const Message& message) {
    const auto* items = std::get_if<Items>(&message);
    return items != nullptr && items->topic.kind == Kind::kNotarizeVote;
  }
};

// The quorum needs the colluder, who proposes a new block in each of its views, and votes only to nullify.
TEST(Colluders, WhoKeepAnEpochUndecidedPileUpNoBlocks) {
  Scene scene({.honest_nodes = 3, .honest_relays = 3, .colluding_nodes = 1, .colluding_relays = 1},
              {{Trick::kEchoVotes, Trick::kDropReclaims}});
  scene.simulation.corruption = [&](Machine& machine, std::unique_ptr<Protocol> honest) {
    return std::make_unique<NeverNotarizes>(
        scene.adversary, make_key_attacker(scene.adversary, machine.installation.settings, std::move(honest)));
  };
  scene.simulation.run_for(Seconds{1});
  scene.faults.kill(scene.node(2), kUntilHealed);
  ASSERT_TRUE(scene.simulation.run_until([&] { return scene.node(0).view().view > View{100}; }, std::chrono::hours{3}));
  EXPECT_GT(scene.node(0).view().counters["blocks_dropped"], 0);
  EXPECT_LE(read_journal(scene.node(0).disk, {0}).blocks.size(), Consensus::kViewsABlockIsKept + 1);
}

}  // namespace
}  // namespace colluders_test
}  // namespace driftway::sim
