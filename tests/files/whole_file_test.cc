#include "files/whole_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include "tests/support/fixtures.h"

namespace driftway::test {
namespace {

TEST(WholeFile, KeepsItsOwnerWhenRootReplacesIt) {
  constexpr uid_t kNobody = 65534;
  const Scratch scratch;
  const std::filesystem::path path = scratch / "state";
  write_file_atomically(path, "first");
  if (chown(path.c_str(), kNobody, kNobody) != 0) GTEST_SKIP() << "this user cannot give a file away";
  write_file_atomically(path, "second");
  struct stat status{};
  ASSERT_EQ(stat(path.c_str(), &status), 0);
  EXPECT_EQ(std::tuple(status.st_uid, status.st_gid, read_file(path)), std::tuple(kNobody, kNobody, "second"));
}

}  // namespace
}  // namespace driftway::test
