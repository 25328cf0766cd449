#include "protocol/common/timeouts.h"

#include <gtest/gtest.h>

namespace driftway {
namespace timeouts_test {
namespace {

using namespace std::chrono_literals;

// Other tests bound waits in terms of these, and so would pass if one were doubled.
TEST(Timeouts, OfAnHourlyNetworkAreTheseAtMost) {
  const Timeouts timeouts(1h);
  EXPECT_LE(timeouts.first_view, 4s);
  EXPECT_LE(timeouts.view_timeout({2}), 6s);
  EXPECT_LE(timeouts.view_timeout({100}), 66s);
  EXPECT_LE(timeouts.leaders_patience, 1s);
  EXPECT_LE(timeouts.announce_after_close, 500ms);
  EXPECT_LE(timeouts.hedge, 300ms);
  EXPECT_LE(timeouts.request, 2s);
  EXPECT_LE(timeouts.settle, 5s);
  EXPECT_LE(timeouts.before_next_epoch, 1s);
  EXPECT_LE(timeouts.longest_redial, 10s);
  EXPECT_LE(timeouts.silence, 62'500ms);
  EXPECT_LE(timeouts.grace, 5min);
}

// All nodes agree within two minutes of a fault's end.
TEST(Timeouts, ThatFollowAFaultFitTwoMinutesInAnHourlyNetwork) {
  const Timeouts timeouts(1h);
  const Milliseconds to_be_linked = timeouts.silence + timeouts.longest_redial;
  EXPECT_LT(to_be_linked + timeouts.quiet_before_close + timeouts.overdue, 110s);
  EXPECT_LT(timeouts.longest_needed_refusal + timeouts.quiet_before_close + timeouts.overdue, 110s);
}

}  // namespace
}  // namespace timeouts_test
}  // namespace driftway
