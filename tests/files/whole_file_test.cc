#include "files/whole_file.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "files/access.h"
#include "tests/support/fixtures.h"

namespace driftway::test {
namespace whole_file_test {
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

constexpr const char* kAccessList = "system.posix_acl_access";

// As `setfacl -m u:READER:r` on a file of mode 600, or 640 if its group reads. False if the file system has no lists.
bool let_read(const std::filesystem::path& path, uid_t reader, bool group_reads = false,
              const char* list = kAccessList) {
  struct {
    posix_acl_xattr_header header;
    std::array<posix_acl_xattr_entry, 5> entries;
  } const value{{POSIX_ACL_XATTR_VERSION},
                {{{ACL_USER_OBJ, ACL_READ | ACL_WRITE},
                  {ACL_USER, ACL_READ, reader},
                  {ACL_GROUP_OBJ, static_cast<std::uint16_t>(group_reads ? ACL_READ : 0)},
                  {ACL_MASK, ACL_READ},
                  {ACL_OTHER, 0}}}};
  return setxattr(path.c_str(), list, &value, sizeof value, 0) == 0;
}

std::string list_of(const std::filesystem::path& path) {
  std::string list(100, '\0');
  list.resize(std::max<ssize_t>(getxattr(path.c_str(), kAccessList, list.data(), list.size()), 0));
  return list;
}

TEST(WholeFile, KeepsItsAccessControlListAndLeavesItsLockOpenToAll) {
  const Scratch scratch;
  const std::filesystem::path path = scratch.write("state", "");
  if (!let_read(path, kNobody)) GTEST_SKIP() << "this file system has no lists";
  const std::string before = list_of(path);
  const UpdateLock lock(path);
  write_file_atomically(path, "second");
  EXPECT_EQ(list_of(path), before);
  EXPECT_EQ(list_of(scratch / "state.lock"), "");
}

TEST(WholeFile, GainsNoReaderFromItsFoldersDefaultList) {
  const Scratch scratch;
  const std::filesystem::path path = scratch.write("state", "");
  if (!let_read(scratch / ".", kNobody, false, "system.posix_acl_default")) GTEST_SKIP() << "it has no lists";
  const UpdateLock lock(path);
  write_file_atomically(path, "second");
  EXPECT_EQ(list_of(path), "");
  EXPECT_EQ(list_of(scratch / "state.lock"), "");
  write_file_atomically(scratch / "new", "first");
  EXPECT_NE(list_of(scratch / "new"), "");
}

// systemd hands a credential to a service in this way.
TEST(Access, AFileIsPrivateIfItsListNamesOnlyThisUser) {
  const Scratch scratch;
  const std::filesystem::path path = scratch.write("key", "");
  if (!let_read(path, geteuid())) GTEST_SKIP() << "this file system has no lists";
  EXPECT_EQ(command_to_make_private(path, {geteuid()}), "");
  let_read(path, geteuid(), true);
  EXPECT_EQ(command_to_make_private(path, {geteuid()}), "setfacl -m g::-");
  let_read(path, geteuid() + 1);
  EXPECT_EQ(command_to_make_private(path, {geteuid()}), fmt::format("setfacl -m u:{}:-", geteuid() + 1));
  EXPECT_EQ(command_to_make_private(path, {geteuid() + 1}), "");
  chmod(path.c_str(), S_IRUSR);  // The mask now shuts every entry out.
  EXPECT_EQ(command_to_make_private(path, {geteuid()}), "");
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
}  // namespace whole_file_test
}  // namespace driftway::test
