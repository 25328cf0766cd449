#include <gtest/gtest.h>
#include "lab/sim/simulation.h"
namespace driftway::sim {
TEST(Calm, Runs) {
  Simulation s({.honest_nodes = 7, .honest_relays = 12, .followers = 1, .seats = 7}, 1);
  try {
    s.run_epochs(100);
    s.chronicle.check_recompute(s.machines[0]);
  } catch (const std::exception& e) {
    ADD_FAILURE() << e.what();
  }
  std::cout << s.timeline.trace(30);
}
}  // namespace driftway::sim
