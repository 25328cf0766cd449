#include "lab/arena/joins.h"

#include <gtest/gtest.h>

#include "tests/support/known_bug.h"

namespace driftway::arena {
namespace joins_test {
namespace {

JoinCounts joins_in(const std::string& world, Joiners joiners, std::uint64_t seeds, Asking asking = {}) {
  JoinCounts counts;
  for (std::uint64_t seed = 700; seed < 700 + seeds; ++seed) {
    const Case which{
        .family = "calm", .seed = seed, .relays = 1000, .settings = {{"world", world}, {"routes", "drawn"}}};
    counts.add(compare_joins(which, joiners, 40, asking));
  }
  return counts;
}

void expect_nine_in_ten(const JoinCounts& counts) {
  EXPECT_GE(10 * counts.same_status, 9 * counts.joins);
  EXPECT_GE(4 * counts.same_basis, 3 * counts.joins);
  EXPECT_GE(4 * counts.same_offer, 3 * counts.joins);
}

TEST(Joins, HaveThePreviewedStatusInKindWorlds) { expect_nine_in_ten(joins_in("kind", Joiners::kUsual, 6)); }

// Some of the misses are a limit, which docs/guarantees.md states.
TEST(Joins, HaveThePreviewedStatusInWildWorlds) {
  const JoinCounts counts = joins_in("wild", Joiners::kUsual, 6);
  EXPECT_GT(counts.decided_by_provider, 0);
  EXPECT_GE(counts.same_basis, 174);
  EXPECT_GE(4 * counts.same_offer, 3 * counts.joins);
  EXPECT_GE(10 * counts.same_status, 9 * counts.joins);
}

TEST(Joins, AnywhereHaveThePreviewedStatusInWildWorlds) {
  const JoinCounts counts = joins_in("wild", Joiners::kAnywhere, 3);
  EXPECT_GE(counts.same_status, 102);
  KNOWN_BUG("previews-miss-in-wild-worlds", 10 * counts.same_status >= 9 * counts.joins);
}

TEST(Joins, HaveThePreviewedStatusInWildWorldsAfterAPing) {
  const JoinCounts counts = joins_in("wild", Joiners::kUsual, 6, {.pings = true});
  EXPECT_GE(10 * counts.same_status, 9 * counts.joins);
}

TEST(Joins, HaveThePreviewedStatusWhenBusyPlacesAreSampled) {
  const JoinCounts counts = joins_in("kind", Joiners::kUsual, 3, {.sample = 200});
  EXPECT_GE(10 * counts.same_status, 9 * counts.joins);
  EXPECT_GT(counts.same_status, counts.verified);
  EXPECT_GT(2 * counts.safe, counts.joins);
  EXPECT_GE(20 * counts.safe_and_verified, 19 * counts.safe);
}

// Most usual joins are verified, so a preview that always said so would agree with most of those.
TEST(Joins, ThatAreRefusedAreForeseen) {
  const JoinCounts counts = joins_in("kind", Joiners::kAnywhere, 3);
  EXPECT_LT(3 * counts.verified, 2 * counts.joins);
  EXPECT_GE(4 * counts.refusals_foreseen, 3 * (counts.joins - counts.verified));
  EXPECT_GE(4 * counts.same_status, 3 * counts.joins);
}

}  // namespace
}  // namespace joins_test
}  // namespace driftway::arena
