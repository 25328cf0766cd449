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
#include <vector>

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

struct Grant {
  int tag;
  std::uint32_t id;
};

// Who has any of `rights`, apart from the owner. Without a list, the group's bits are the owning group's own.
std::vector<Grant> grants_of(const std::filesystem::path& file, unsigned rights = S_IRWXO) {
  const auto mode = static_cast<mode_t>(std::filesystem::status(file).permissions());
  const unsigned mask = (mode >> 3) & rights;
  const std::string list = attribute_of(file, kPosixAcl);
  std::vector<Grant> grants;
  if ((mode & rights) != 0) grants.push_back({ACL_OTHER, 0});
  if (list.empty() && mask != 0) grants.push_back({ACL_GROUP_OBJ, 0});
  posix_acl_xattr_entry entry{};
  for (std::size_t at = sizeof(posix_acl_xattr_header); at + sizeof entry <= list.size(); at += sizeof entry) {
    std::memcpy(&entry, &list[at], sizeof entry);
    const int tag = le16toh(entry.e_tag);
    const bool is_masked = tag == ACL_GROUP_OBJ || tag == ACL_GROUP || tag == ACL_USER;
    if (is_masked && (le16toh(entry.e_perm) & mask) != 0) grants.push_back({tag, le32toh(entry.e_id)});
  }
  return grants;
}

}  // namespace

std::string command_to_make_private(const std::filesystem::path& file, const std::set<uid_t>& readers) {
  std::string entries;
  for (const auto [tag, id] : grants_of(file)) {
    if (tag == ACL_OTHER) entries += ",o::-";
    if (tag == ACL_GROUP_OBJ) entries += ",g::-";
    if (tag == ACL_GROUP) entries += ",g:" + std::to_string(id) + ":-";
    if (tag == ACL_USER && !readers.contains(id) && id != geteuid()) entries += ",u:" + std::to_string(id) + ":-";
  }
  if (entries.empty()) return "";
  // chmod would clear a list's mask, and so shut out every user that the list names.
  return attribute_of(file, kPosixAcl).empty() ? "chmod 600" : "setfacl -m " + entries.substr(1);
}

std::set<uid_t> writers_of(const std::filesystem::path& file) {
  struct stat status{};
  if (stat(file.c_str(), &status) != 0) return {};
  std::set<uid_t> writers{status.st_uid};
  for (const auto [tag, id] : grants_of(file, ACL_WRITE)) {
    if (tag == ACL_USER) writers.insert(id);
  }
  return writers;
}

std::optional<uid_t> sole_listed_user(const std::filesystem::path& file) {
  std::vector<Grant> grants = grants_of(file);
  std::erase_if(grants, [](const Grant& each) { return each.tag != ACL_USER; });
  return grants.size() == 1 ? std::optional(grants.front().id) : std::nullopt;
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
