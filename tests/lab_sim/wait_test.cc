// That no timer and no repeated work lies between the close and the seal. Times are virtual.
#include "protocol/common/items.h"
#include "protocol/common/timeouts.h"
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace wait_test {
namespace {

WallTime sealed_at(const Machine& node, Epoch epoch) {
  return node.disk.load<WallTime>(Table::kSealedAt, epoch).value();
}

TEST(Wait, AMemberJudgesASpoiledBlockOnceAndBeforeItIsDecided) {
  Scene scene(five_and_two_colluders(), {{Trick::kTwoReports, Trick::kStall}});  // So every honest vote is needed.
  scene.run_epochs(1);
  scene.run_to_close();
  std::set<Host> judged_early;
  while (!scene.simulation.all_sealed({1})) {
    scene.simulation.run_for(Time{1});
    for (const Machine* node : scene.simulation.honest_machines()) {
      NodeView view = node->view();
      if (view.epoch == Epoch{1} && view.stage == Stage::kClosed && view.counters["blocks_judged"] == 2) {
        judged_early.insert(node->host);
      }
    }
  }
  EXPECT_FALSE(judged_early.empty());
  for (const Machine* node : scene.simulation.honest_machines()) {
    NodeView view = node->view();
    EXPECT_EQ(view.counters["blocks_judged"] + view.counters["forecasts_used"], 2);  // One was epoch 0's.
    EXPECT_EQ(view.counters["forecasts_used"] == 0, judged_early.contains(node->host));
  }
}

TEST(Wait, NoVoteWaitsForAJudging) {
  Scene scene(five_and_two_colluders(), {{Trick::kTwoReports}});
  scene.run_epochs(1);
  for (Machine& node : scene.simulation.machines) node.extra_judging_time = Seconds{40};
  scene.run_to_close(Seconds{10});
  EXPECT_TRUE(scene.record({1}).decided);
  EXPECT_FALSE(scene.record({1}).statement);
}

TEST(Wait, LeadersThatSentNoListArePassedOverWithoutATimeoutEach) {
  Scene scene({.honest_nodes = 13, .honest_relays = 13, .seats = 13, .epoch_length = Seconds{240}});
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  const Context& context = *scene.record({1}).context;
  for (Machine& node : scene.simulation.machines) {
    for (View view; view < View{4}; view = view + 1) {
      if (node.hosts(context.keys[context.leader(view).value])) node.lose_power();
    }
  }
  scene.run_epochs(1);
  for (const Machine& node : scene.simulation.machines) {
    if (!node.is_up()) continue;
    EXPECT_EQ(node.disk.load<Decision>(Table::kDecision, {1}).value().view, View{4});
    EXPECT_LT(sealed_at(node, {1}) - context.state.closes_at, Timeouts(Seconds{240}).first_view);
  }
}

// Gossip alone asks two peers, and both may be colluders who never deliver.
TEST(Wait, ALeaderAsksMoreMembersForALateReportThatItsBlockNeeds) {
  Scene scene({.honest_nodes = 13, .honest_relays = 26, .seats = 13, .epoch_length = Seconds{240}});
  scene.run_epochs(1);
  const Context& context = *scene.record({1}).context;
  const auto leads = [&](const Machine& node) { return node.hosts(context.keys[context.leader({}).value]); };
  std::vector<Bytes> late;
  scene.withhold_reports(leads(scene.node(0)) ? 1 : 0, late);
  // Nodes have only just announced the first, so nothing but their lists tells of the second.
  for (const auto& [report, before_close] : {std::pair(0, Milliseconds{100}), {1, Milliseconds{1}}}) {
    scene.run_to_close(-before_close);
    for (Machine& node : scene.simulation.machines) {
      if (!leads(node)) node.submit(late.at(report));
    }
  }
  int requests = 0;
  scene.simulation.fabric.on_send = [&](const Bytes& bytes) {
    const auto message = decode<Message>(bytes);
    const auto* want = std::get_if<Want>(&message);
    requests += want != nullptr && want->wanted.topic.kind == Kind::kReport ? 1 : 0;
  };
  scene.run_epochs(1);
  EXPECT_EQ(scene.node(0).disk.load<Decision>(Table::kDecision, {1}).value().header.reports, 26);
  EXPECT_GT(requests, 2);
}

TEST(Wait, ANodeWithoutASeatSitsOutNoRequestToAPeerThatNeverDelivers) {
  Shape shape = five_and_two_colluders();
  shape.followers = 12;
  Scene scene(shape, {{Trick::kNeverDeliver, Trick::kLieAboutProgress}});
  scene.run_epochs(4);
  for (Epoch epoch{1}; epoch < Epoch{4}; epoch = epoch + 1) {
    for (const Machine* node : scene.simulation.honest_machines()) {
      EXPECT_LT(sealed_at(*node, epoch) - sealed_at(scene.node(0), epoch), Timeouts(shape.epoch_length).request);
    }
  }
}

TEST(Wait, ANodeWithoutASeatFetchesNoPieceOfACalmBlock) {
  Shape shape = seven_nodes();
  shape.followers = 4;
  Scene scene(shape);
  scene.run_epochs(3);
  for (Host host = 7; host < 11; ++host) EXPECT_EQ(scene.node(host).view().counters["pieces_fetched"], 0);
}

TEST(Wait, NodesWithoutASeatLeaveTheMembersAloneUntilTheSealIsOverdue) {
  Shape shape = five_and_two_colluders();
  shape.followers = 4;
  Scene scene(shape, {{Trick::kTwoReports}});
  scene.run_epochs(1);
  for (Machine& node : scene.simulation.machines) node.extra_judging_time = Seconds{40};
  const auto followers_with_the_block = [&] {
    return std::ranges::count_if(scene.simulation.machines, [](const Machine& node) {
      return node.installation.settings.relays.empty() && node.view().stage == Stage::kDecided;
    });
  };
  scene.run_to_close(Seconds{6});
  ASSERT_TRUE(scene.record({1}).decided);
  EXPECT_EQ(followers_with_the_block(), 0);
  scene.simulation.run_for(Timeouts(shape.epoch_length).overdue + Seconds{2});
  EXPECT_EQ(followers_with_the_block(), 4);
}

TEST(Wait, ALeaderWhoseLinksHaveClosedIsPassedOverAtOnce) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  const Context& context = *scene.record({1}).context;
  for (Machine& node : scene.simulation.machines) {
    if (node.hosts(context.keys[context.leader({}).value])) node.kill();
  }
  scene.run_to_close(Timeouts(Seconds{240}).hedge);
  for (const Machine& node : scene.simulation.machines) {
    EXPECT_TRUE(!node.is_up() || node.view().counters["views_timed_out"] == 1 || node.view().view > View{0});
  }
}

// The epoch is too short for a node to sit out several requests before the close.
TEST(Wait, WithheldDealingsHoldUpNoHonestLeader) {
  Scene scene({.honest_nodes = 9,
               .honest_relays = 89,
               .colluding_nodes = 3,
               .colluding_relays = 32,
               .seats = 121,
               .epoch_length = Seconds{16}},
              {{Trick::kStall, Trick::kNeverDeliver}});
  for (int honestly_led = 0, others = 0; honestly_led < 4 || others < 1;) {
    scene.run_epochs(1);
    const Context& context = *scene.last_sealed().context;
    const std::uint32_t lost = scene.views_led_by_colluders(context.epoch());
    ++(lost == 0 ? honestly_led : others);
    EXPECT_EQ(scene.decided_in(context.epoch()).value, lost);
    EXPECT_LT(sealed_at(scene.node(1), context.epoch()) - context.state.closes_at,
              Seconds{2} + lost * Timeouts(Seconds{16}).hedge);
  }
}

TEST(Wait, ABareQuorumDoesNotWaitForItsSlowClocks) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-100});
  scene.node(0).clock_error = Seconds{90};
  scene.node(1).clock_error = Seconds{-90};
  scene.node(5).lose_power();
  scene.node(6).lose_power();
  scene.run_epochs(1);
  EXPECT_LT(sealed_at(scene.node(2), {2}) - scene.record({2}).context->state.closes_at, Seconds{90} / 4);
}

// Peers drop a node that announces a certificate of a later view. A view itself can end at once.
TEST(Views, DoNotRunOutWithinACentury) {
  Scene scene({});
  const std::size_t views = slots_on(*scene.simulation.reference.open().context, {Kind::kNullification});
  Milliseconds all{};
  for (std::uint32_t view = 0; view < views; ++view) {
    ASSERT_LE(Timeouts::pause_before({view}), Seconds{2} + all / 500);
    all += Timeouts::pause_before({view});
  }
  EXPECT_GT(all, std::chrono::years{100});
}

}  // namespace
}  // namespace wait_test
}  // namespace driftway::sim
