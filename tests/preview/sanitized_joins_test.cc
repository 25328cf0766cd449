#include <gtest/gtest.h>

#include "lab/arena/joins.h"

namespace driftway::arena {
namespace sanitized_joins_test {
namespace {

// The other counts are too long for the sanitizers. This one runs the same code under them.
TEST(Joins, AreMostlyForeseenInOneWildWorld) {
  const Case which{.family = "calm", .seed = 700, .relays = 600, .settings = {{"world", "wild"}, {"routes", "drawn"}}};
  const JoinCounts counts = compare_joins(which, Joiners::kUsual, 12, {.sample = 200, .pings = true});
  EXPECT_GT(2 * counts.same_status, counts.joins);
}

}  // namespace
}  // namespace sanitized_joins_test
}  // namespace driftway::arena
