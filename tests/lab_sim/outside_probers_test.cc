// Relays whose reports are posted by another program, while their own nodes are away.
#include <ranges>

#include "tests/lab_sim/scene.h"
#include "tests/support/known_bug.h"

namespace driftway::sim {
namespace outside_probers_test {
namespace {

void post_report_of(Scene& scene, const Machine& absent, Machine& to, bool is_short = false) {
  const Context& context = *scene.simulation.reference.open().context;
  const SecretKey& key = absent.installation.settings.relays.front().key;
  const RelayIndex relay = context.relay_with(key.public_key()).value();
  const std::vector round_trips(context.schedule.partners_of(relay).size(), RoundTrip::of(Milliseconds{9}));
  const Report report{context.epoch(), relay, {1}, round_trips, is_short};
  to.submit(encode(Signed<Report>::by(key, context.scope(Purpose::kReport), report)));
}

Machine& a_node(Scene& scene, bool with_a_seat) {
  return *std::ranges::find_if(scene.simulation.machines,
                               [&](const Machine& node) { return node.view().seats.empty() != with_a_seat; });
}

bool goes_on_once_those_return_that_were_drawn_in_their_absence(const Shape& shape, bool is_short) {
  Scene scene(shape);
  scene.run_epochs(3);
  scene.simulation.run_for(Seconds{5});
  std::vector<Machine*> away = scene.simulation.honest_machines();
  Machine& member = a_node(scene, true);
  std::erase_if(away, [](const Machine* node) { return !node->view().seats.empty(); });
  away.resize(3);
  for (Machine* node : away) scene.faults.kill(*node, kUntilHealed);
  for (Epoch posted; std::exchange(posted, scene.open_epoch()) != scene.open_epoch();) {
    demand(posted < Epoch{100}, "two of them were never drawn together");
    for (const Machine* node : away) post_report_of(scene, *node, member, is_short);
    scene.run_to_close(Seconds{30});
  }
  const Epoch stalled = scene.open_epoch();
  for (Machine* node : away) node->start();
  scene.simulation.run_for(Seconds{120});
  return scene.open_epoch() > stalled;
}

TEST(OutsideProbers, LetTheLogGoOnOnceTheNodesThatWereDrawnInTheirAbsenceReturn) {
  for (const bool is_short : {false, true}) {
    EXPECT_TRUE(goes_on_once_those_return_that_were_drawn_in_their_absence(
        {.honest_nodes = 10, .honest_relays = 10, .seats = 4, .recent_epochs = 100}, is_short));
  }
}

TEST(OutsideProbers, LetTheLogGoOnThoughThoseNodesHaveToSkip) {
  KNOWN_BUG("posted-reports-pause-the-log-after-an-outage",
            goes_on_once_those_return_that_were_drawn_in_their_absence(
                {.honest_nodes = 10, .honest_relays = 10, .seats = 4, .recent_epochs = 2}, false));
}

// An image of the disk keeps its voice until a ticket that it lacks is named.
TEST(OutsideProbers, MakeANodeRenewItsTicketOnlyJustBeforeTheClose) {
  Scene scene({.honest_nodes = 10, .honest_relays = 10, .seats = 4, .epoch_length = Seconds{3600}, .term_epochs = 24});
  scene.run_epochs(2);
  const Machine& node = a_node(scene, false);
  const auto last_drawn_in = [&] { return node.disk.load<HeldTickets>(Table::kTickets).value().back().drawn_in; };
  scene.simulation.run_for(Seconds{10});
  post_report_of(scene, node, a_node(scene, true));
  scene.run_to_close(Seconds{-160});
  EXPECT_LT(last_drawn_in(), Epoch{2});
  scene.run_to_close(Seconds{-140});
  EXPECT_EQ(last_drawn_in(), Epoch{2});
}

// The stalled epoch's block names tickets that the lost disks drew, and one that a second machine drew.
TEST(OutsideProbers, CostTheHeirsOfLostDisksNoSecondWord) {
  Scene scene({.honest_nodes = 10, .honest_relays = 10, .seats = 4, .epoch_length = Seconds{240}, .term_epochs = 24});
  scene.run_epochs(2);
  Machine& member = a_node(scene, true);
  std::vector<Machine*> lost = scene.simulation.honest_machines();
  std::erase_if(lost, [](const Machine* node) { return !node->view().seats.empty(); });
  scene.simulation.run_for(Seconds{5});
  for (const Machine* node : lost | std::views::drop(1)) post_report_of(scene, *node, member);
  lost.front()->kill();
  Machine& second = scene.simulation.add_machine(lost.front()->installation);
  scene.faults.lose_disk(second, Loss::kEmptied, {});
  scene.run_to_close(Seconds{-25});
  for (Machine* node : lost) scene.faults.lose_disk(*node, Loss::kEmptied, {});
  EXPECT_THROW(scene.run_epochs(1), Paused);
  for (Machine* node : lost) scene.faults.vouch_for_the_loss(*node);
  scene.run_epochs(1);
  EXPECT_FALSE(second.holds_any_back());
  for (const Machine* node : lost) EXPECT_EQ(node->holds_any_back(), node == lost.front());
  EXPECT_NO_THROW(scene.run_epochs(3));
}

// The node runs, and has no report of its own by which to date an image.
TEST(OutsideProbers, LeaveAnImageOfTheNodeNoVote) {
  for (const bool posts_to_the_node : {false, true}) {
    Scene scene({.honest_nodes = 10, .honest_relays = 10, .seats = 4, .term_epochs = 24});
    scene.run_epochs(2);
    Machine& node = a_node(scene, false);
    const Disk image = node.disk;
    for (int epoch = 0; epoch < 3; ++epoch) {
      scene.simulation.run_for(Seconds{1});
      post_report_of(scene, node, posts_to_the_node ? node : a_node(scene, true));
      scene.run_epochs(1);
      EXPECT_FALSE(node.holds_any_back());
      EXPECT_THAT(node.view().signed_elsewhere, testing::IsEmpty());
    }
    scene.faults.lose_disk(node, Loss::kRolledBack, image);
    ASSERT_TRUE(scene.simulation.run_until([&] { return node.is_up() && node.view().caught_up; }, Seconds{30}));
    EXPECT_TRUE(node.holds_any_back());
  }
}

}  // namespace
}  // namespace outside_probers_test
}  // namespace driftway::sim
