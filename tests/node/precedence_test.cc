#include "node/precedence.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "base/numbers.h"

namespace driftway {
namespace precedence_test {
namespace {

constexpr Milliseconds kCheck{10};

int checks_that_allow(PrecedenceBudget& budget, int checks, Milliseconds used_in_each) {
  int allowed = 0;
  while (checks-- > 0) allowed += budget.allows(kCheck, used_in_each) ? 1 : 0;
  return allowed;
}

TEST(Precedence, LastsWhileTheThreadUsesUnderHalfACore) {
  PrecedenceBudget budget;
  EXPECT_EQ(checks_that_allow(budget, 10'000, Milliseconds{4}), 10'000);
}

TEST(Precedence, EndsWithinHalfASecondOfAFloodHoweverLongItWasQuietAndReturnsAfterIt) {
  PrecedenceBudget budget;
  budget.allows(std::chrono::hours{1}, {});
  EXPECT_LT(checks_that_allow(budget, 10'000, kCheck), 50);
  EXPECT_GT(checks_that_allow(budget, 100, {}), 50);
}

TEST(Precedence, IsRealTimeWhereThatIsAllowed) {
  bool is_allowed = false;
  std::jthread([&] {
    const sched_param lowest{1};
    is_allowed = sched_setscheduler(0, SCHED_FIFO, &lowest) == 0;
  }).join();
  std::jthread([&] {
    const Precedence precedence;
    EXPECT_EQ(sched_getscheduler(0), is_allowed ? SCHED_FIFO : SCHED_OTHER);
  }).join();
}

}  // namespace
}  // namespace precedence_test
}  // namespace driftway
