#include "roster/electorate.h"

#include <gtest/gtest.h>

namespace driftway::testing {
namespace electorate_test {
namespace {

Bitmap from(std::uint32_t first, std::uint32_t end) {
  Bitmap relays;
  while (first < end) relays.add(first++);
  return relays;
}

TEST(ElectorateTest, AQuorumIsThreeFifthsOfBothSets) {
  const Electorate electorate{.current = from(100, 1100), .former = from(0, 1000)};
  EXPECT_TRUE(electorate.is_quorum(from(100, 700)));
  EXPECT_FALSE(electorate.is_quorum(from(100, 699)));
  EXPECT_FALSE(electorate.is_quorum(from(0, 699)));
  EXPECT_FALSE(electorate.is_quorum(from(401, 2000)));
  EXPECT_FALSE(Electorate{}.is_quorum(from(0, 10)));
}

}  // namespace
}  // namespace electorate_test
}  // namespace driftway::testing
