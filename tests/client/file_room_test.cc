#include "client/file_room.h"

#include <gtest/gtest.h>

namespace driftway::client {
namespace file_room_test {
namespace {

constexpr std::size_t kMiB = 1 << 20;

TEST(FileRoom, HoldsOneLargestFileBesideAnOrdinaryOneWhoeverSentThat) {
  for (const std::size_t keeper : {0U, 1U}) {
    const FileRoom room{.kept_bytes = {{keeper, 10 * kMiB}}};
    EXPECT_TRUE(room.has_space(0, 60 * kMiB, 60 * kMiB, 60 * kMiB));
    EXPECT_FALSE(room.has_space(0, 60 * kMiB, 60 * kMiB, 61 * kMiB));
    EXPECT_TRUE(room.has_space(0, 128 * kMiB, 128 * kMiB, 128 * kMiB));
  }
}

TEST(FileRoom, GivesEachSourceAnOrdinaryFileHoweverMuchOthersHave) {
  const FileRoom room{.kept_bytes = {{0, 70 * kMiB}, {1, 4 * kMiB}}};
  EXPECT_FALSE(room.has_space(0, 60 * kMiB, 1, 1));
  EXPECT_TRUE(room.has_space(1, 60 * kMiB, 6 * kMiB, 6 * kMiB));
  EXPECT_FALSE(room.has_space(1, 60 * kMiB, 7 * kMiB, 7 * kMiB));
}

TEST(FileRoom, GrowsWithANetworkThatIsKnownToBeLarge) {
  const FileRoom room{.kept_bytes = {{0, 100 * kMiB}}, .further_bytes = 60 * kMiB};
  EXPECT_TRUE(room.has_space(0, 60 * kMiB, 30 * kMiB, 30 * kMiB));
  EXPECT_FALSE(room.has_space(0, 60 * kMiB, 31 * kMiB, 31 * kMiB));
}

}  // namespace
}  // namespace file_room_test
}  // namespace driftway::client
