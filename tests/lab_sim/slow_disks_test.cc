#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace slow_disks_test {
namespace {

constexpr Time kSync{500};

void slow_down_all(Scene& scene) {
  for (Machine& node : scene.simulation.machines) scene.faults.slow_disk(node, kSync, kUntilHealed);
}

TEST(SlowDisks, CostNoView) {
  Scene scene(seven_nodes());
  slow_down_all(scene);
  scene.run_epochs(4);
  for (const Machine& node : scene.simulation.machines) EXPECT_EQ(node.view().counters["views_timed_out"], 0);
  EXPECT_TRUE(scene.last_sealed().statement->complete);
}

// Five syncs lie between any close and its seal.
class VerySlowDisks : public testing::TestWithParam<Host> {
 protected:
  static constexpr Seconds kLongSync{6};

  static void expect_a_seal_within(Scene& scene, int syncs) {
    scene.run_to_close(Seconds{-2});
    for (Host host = 0; host < GetParam(); ++host) scene.faults.slow_disk(scene.node(host), kLongSync, kUntilHealed);
    scene.run_to_close(syncs * kLongSync);
    EXPECT_TRUE(scene.simulation.all_sealed({0}));
  }
};

TEST_P(VerySlowDisks, CostAFewSyncsMoreThanTheyMust) {
  Scene scene({.honest_nodes = 9, .honest_relays = 36, .seats = 36, .epoch_length = Seconds{3600}});
  expect_a_seal_within(scene, 12);
}

TEST_P(VerySlowDisks, CostLittleMoreIfEveryHonestVoteIsNeeded) {
  Scene scene({.honest_nodes = 9,
               .honest_relays = 9,
               .colluding_nodes = 1,
               .colluding_relays = 4,
               .seats = 13,
               .epoch_length = Seconds{3600}},
              {{Trick::kStall}});
  expect_a_seal_within(scene, 20);
}

INSTANTIATE_TEST_SUITE_P(OnSoManyOfNineNodes, VerySlowDisks, testing::Values(4, 6, 9));

TEST(SlowDisks, AnEpochThatWasSealedOnNoDiskIsSealedAlikeAfterAPowerLossEverywhere) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  slow_down_all(scene);
  scene.run_to_close();
  while (!scene.record({1}).statement) scene.simulation.run_for(Time{1});
  scene.faults.cut_all_power(kUntilHealed);
  for (const Machine& node : scene.simulation.machines) ASSERT_FALSE(node.disk.has(Table::kDecision, {1}));
  scene.heal_and_recover();
  EXPECT_EQ(scene.node(0).disk.load<Seal>(Table::kSeal, {1})->statement, scene.record({1}).statement);
}

TEST(SlowDisks, MembersWhoseDisksHangSendNoVote) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  for (Host host = 0; host < 3; ++host) scene.faults.slow_disk(scene.node(host), Seconds{30}, Seconds{10});
  scene.simulation.run_for(Seconds{29});
  EXPECT_FALSE(scene.record({1}).decided);
  scene.heal_and_recover();
}

}  // namespace
}  // namespace slow_disks_test
}  // namespace driftway::sim
