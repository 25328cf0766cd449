#include "files/whole_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include "tests/support/fixtures.h"

namespace driftway::test {
namespace {

constexpr uid_t kNobody = 65534;

std::pair<uid_t, gid_t> owner_of(const std::filesystem::path& path) {
  struct stat status{};
  EXPECT_EQ(stat(path.c_str(), &status), 0);
  return {status.st_uid, status.st_gid};
}

TEST(WholeFile, KeepsItsOwnerWhenRootReplacesIt) {
  const Scratch scratch;
  const std::filesystem::path path = scratch / "state";
  write_file_atomically(path, "first");
  if (chown(path.c_str(), kNobody, kNobody) != 0) GTEST_SKIP() << "this user cannot give a file away";
  const UpdateLock lock(path);
  EXPECT_EQ(owner_of(scratch / "state.lock"), std::pair(kNobody, kNobody));
  write_file_atomically(path, "second");
  EXPECT_EQ(owner_of(path), std::pair(kNobody, kNobody));
  EXPECT_EQ(read_file(path), "second");
}

TEST(WholeFile, ALockThatAKilledRunLeavesCanBeTakenByWhoeverMayReplaceTheFile) {
  using std::filesystem::perms;
  const Scratch scratch;
  const std::filesystem::path path = scratch.write("state", "");
  std::filesystem::permissions(path, perms::owner_read);
  const UpdateLock lock(path);
  const perms writable = perms::owner_write | perms::group_write | perms::others_write;
  EXPECT_EQ(std::filesystem::status(scratch / "state.lock").permissions() & writable, writable);
}

TEST(WholeFile, HeedsNothingThatAStrangerHasLeftInASharedFolder) {
  const Scratch scratch;
  const std::filesystem::path victim = scratch.write("victim", "mine");
  const std::filesystem::path file = scratch.write("file", "");
  const std::filesystem::path link = scratch / "link";
  std::filesystem::create_symlink(victim, link);
  std::filesystem::permissions(scratch / ".", std::filesystem::perms::all | std::filesystem::perms::sticky_bit);
  for (const std::filesystem::path& path : {file, link}) {
    if (lchown(path.c_str(), kNobody, kNobody) != 0) GTEST_SKIP() << "this user cannot give a file away";
  }
  EXPECT_THROW(write_file_atomically(link, "other"), Error);
  EXPECT_EQ(read_file(victim), "mine");
  write_file_atomically(file, "mine");
  EXPECT_EQ(owner_of(file), std::pair(geteuid(), getegid()));
}

}  // namespace
}  // namespace driftway::test
