#include "files/access.h"

#include <endian.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <string>

namespace driftway {
namespace {

constexpr const char* kPosixAcl = "system.posix_acl_access";

// Empty if the file has no such attribute.
std::string attribute_of(const std::filesystem::path& file, const char* name) {
  std::string value(XATTR_SIZE_MAX, '\0');
  value.resize(std::max<ssize_t>(getxattr(file.c_str(), name, value.data(), value.size()), 0));
  return value;
}

// False if there is one that could not be copied.
bool copy_attribute(const std::filesystem::path& from, int to, const char* name) {
  const std::string value = attribute_of(from, name);
  return value.empty() || fsetxattr(to, name, value.data(), value.size(), 0) == 0;
}

}  // namespace

bool is_private(const std::filesystem::path& file) {
  const auto mode = static_cast<mode_t>(std::filesystem::status(file).permissions());
  if ((mode & S_IRWXO) != 0) return false;
  const unsigned mask = (mode & S_IRWXG) >> 3;
  const std::string list = attribute_of(file, kPosixAcl);
  if (list.empty()) return mask == 0;
  posix_acl_xattr_entry entry{};
  for (std::size_t at = sizeof(posix_acl_xattr_header); at + sizeof entry <= list.size(); at += sizeof entry) {
    std::memcpy(&entry, &list[at], sizeof entry);
    const int tag = le16toh(entry.e_tag);
    const bool names_others =
        tag == ACL_GROUP_OBJ || tag == ACL_GROUP || (tag == ACL_USER && le32toh(entry.e_id) != geteuid());
    if (names_others && (le16toh(entry.e_perm) & mask) != 0) return false;
  }
  return true;
}

void copy_access(const std::filesystem::path& from, int to) {
  struct stat old{};
  if (stat(from.c_str(), &old) != 0) return;
  std::ignore = fchown(to, -1, old.st_gid);
  fremovexattr(to, kPosixAcl);  // A new file starts with its folder's default list.
  // Without the list, its mask would become the group's rights.
  const mode_t kept = copy_attribute(from, to, kPosixAcl) ? ACCESSPERMS : S_IRWXU | S_IRWXO;
  fchmod(to, old.st_mode & kept);
  for (const char* name : {"system.nfs4_acl", "security.selinux"}) copy_attribute(from, to, name);
  std::ignore = fchown(to, old.st_uid, -1);
}

void open_to_all(int file) {
  fremovexattr(file, kPosixAcl);
  fchmod(file, DEFFILEMODE);
}

}  // namespace driftway
