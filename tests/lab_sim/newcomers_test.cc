// Newcomers whose nodes stop, while the directory goes on listing them.
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace newcomers_test {
namespace {

class SilentNewcomers : public testing::Test {
 protected:
  static constexpr Host kFounders = 4;
  static constexpr Host kNewcomers = 6;

  SilentNewcomers() {
    scene.run_epochs(1);
    for (Host each = 0; each < kNewcomers; ++each) scene.list(scene.start_newcomer());
    while (scene.state().roster.size() < kFounders + kNewcomers) scene.run_epochs(1);
  }

  void stop(Host first, Host count) {
    for (Host host = first; host < first + count; ++host) scene.faults.kill(scene.node(host), kUntilHealed);
  }

  Scene scene{on_version_4(
      {.honest_nodes = kFounders, .honest_relays = kFounders, .seats = 7, .term_epochs = 8, .most_changes = 8})};
};

TEST_F(SilentNewcomers, AreEvictedBeforeTheyCanGetSeatsAndEnrolAgainWhenTheyReturn) {
  stop(kFounders, kNewcomers);
  scene.run_epochs(3);
  EXPECT_EQ(scene.state().roster.size(), kFounders);
  scene.run_epochs(14);
  EXPECT_TRUE(scene.last_sealed().statement->complete);
  EXPECT_EQ(scene.state().committee.size(), kFounders);
  scene.faults.heal();
  scene.run_epochs(3);
  EXPECT_EQ(scene.state().roster.size(), kFounders + kNewcomers);
}

TEST_F(SilentNewcomers, StayIfTheyLiveAndOnlyCannotMeasure) {
  scene.simulation.on_results = [](Machine& node, ProbeResults& results) {
    if (node.host >= kFounders) results.relays.clear();
  };
  scene.run_epochs(3);
  for (const Relay& relay : scene.state().roster) EXPECT_EQ(relay.unlisted, 0) << relay.id();
  EXPECT_EQ(scene.last_sealed().block->header.reports, kFounders);
}

TEST_F(SilentNewcomers, AreNotMistakenForFoundersWhoAreDown) {
  scene.run_epochs(1);
  stop(0, 1);
  scene.run_epochs(4);
  for (const Relay& relay : scene.state().roster) EXPECT_EQ(relay.unlisted, 0) << relay.id();
}

// Each is steady when it stops, and the next takes its place.
TEST(DeadRelays, ThatStayListedGetNoSeats) {
  Scene scene({.honest_nodes = 4, .honest_relays = 4, .seats = 7, .term_epochs = 4});
  for (Host host = 4; host < 6; ++host) {
    scene.list(scene.start_newcomer());
    scene.run_epochs(13);
    scene.faults.kill(scene.node(host), kUntilHealed);
  }
  scene.run_epochs(6);
  EXPECT_EQ(scene.state().committee.size(), 4);
}

}  // namespace
}  // namespace newcomers_test
}  // namespace driftway::sim
