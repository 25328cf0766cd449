// The stories of quarantine_test.cc that still apply under tickets, and that tickets_test.cc does not tell.
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace {

void empty_disk(Scene& scene, Host host) { scene.faults.lose_disk(scene.node(host), Loss::kEmptied, {}); }

// They are lost before incoming seats draw, 15 s from the close. After that a key's slot is taken for this epoch.
TEST(LostTickets, OfAWholeCommitteeShortlyBeforeTheHandoverStopNothing) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Scene scene({.honest_nodes = 10, .honest_relays = 10, .seats = 4, .term_epochs = 3, .most_changes = 1}, {}, seed);
    scene.run_epochs(2);
    scene.run_to_close(Seconds{-16});
    for (Host host = 0; host < 10; ++host) {
      if (scene.node(host).view().seats.empty()) empty_disk(scene, host);
    }
    scene.run_epochs(3);
    EXPECT_TRUE(scene.last_sealed().statement->complete) << "seed " << seed;
  }
}

TEST(LostTickets, AreReplacedDespiteAFullQueueAndAColludingLeader) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Shape shape = five_and_two_colluders();
    shape.most_changes = 1;
    Scene scene(shape, {{Trick::kFillQueue, Trick::kDropCountry}}, seed);
    scene.run_epochs(2);
    empty_disk(scene, 0);
    scene.run_to_close(Seconds{-1});
    ASSERT_FALSE(scene.node(0).view().voting) << "seed " << seed;
    scene.run_epochs(1);
    scene.run_to_close(Seconds{-1});
    EXPECT_TRUE(scene.node(0).view().voting) << "seed " << seed;
  }
}

// The epoch may wait, but must not fork, which the scene checks throughout.
TEST(LostTickets, OfFSeatsGiveFColludersNoFork) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    Scene scene(five_and_two_colluders(), {{Trick::kFalseNonces, Trick::kEchoVotes, Trick::kEquivocate}}, seed);
    scene.run_epochs(1);
    scene.run_to_close(Time(50 * (seed % 8)));
    scene.faults.partition({{{0, 1}, {1, 1}, {2, 1}}}, Seconds{10});
    scene.simulation.run_for(Time(100 * (seed % 5)));
    empty_disk(scene, 0);
    if (seed <= 16) empty_disk(scene, seed % 2 == 0 ? 1 : 3);
    EXPECT_NO_THROW(scene.simulation.run_for(Seconds{60})) << "seed " << seed;
  }
}

TEST(LostTickets, AreNotRevivedInADoubtedFolderOnceAnotherDiskHasRun) {
  for (const std::uint32_t recent_epochs : {20U, 2U}) {
    Scene scene({.term_epochs = 20, .recent_epochs = recent_epochs});
    Machine& node = scene.node(0);
    scene.run_epochs(1);
    scene.simulation.run_for(Seconds{10});
    const Disk unmounted = node.disk;
    empty_disk(scene, 0);
    scene.run_epochs(5);
    scene.simulation.run_for(Seconds{10});
    scene.faults.lose_disk(node, Loss::kRolledBack, unmounted);
    scene.faults.lose_disk(node, Loss::kDoubted, node.disk);
    ASSERT_TRUE(scene.simulation.run_until([&] { return node.is_up() && node.view().caught_up; }, Seconds{30}));
    scene.faults.start_as_moved(node);
    scene.simulation.run_for(Seconds{5});
    EXPECT_TRUE(node.has_quarantine()) << recent_epochs;
  }
}

TEST(LostTickets, OfAKeyThatWasTakenInAreNotRevivedWithTheNodesOwn) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  Machine& node = scene.node(2);
  scene.faults.take_in(scene.node(0), 0, node, {});
  scene.simulation.run_for(Seconds{10});
  scene.faults.lose_disk(node, Loss::kDoubted, node.disk);
  scene.faults.start_as_moved(node);
  scene.simulation.run_for(Seconds{5});
  EXPECT_FALSE(node.holds_back(node.installation.settings.relays.front().key.public_key()));
  EXPECT_TRUE(node.holds_back(node.installation.settings.relays.back().key.public_key()));
}

TEST(LostTickets, AreNotBlamedForSeatsThatAreDown) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  for (Host host = 0; host < 3; ++host) scene.node(host).kill();
  scene.run_to_close(Seconds{60});
  EXPECT_EQ(scene.node(6).view().waits_because, "this node has heard from 4 of the 7 seats, and it takes 5");
}

TEST(LostTickets, MeanNothingToAFollower) {
  Scene scene({.followers = 1});
  scene.run_epochs(1);
  empty_disk(scene, 4);
  scene.run_epochs(1);
  EXPECT_EQ(scene.node(4).view().abstains_because, "");
}

}  // namespace
}  // namespace driftway::sim
