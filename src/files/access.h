// Who may use a file. With an access control list (acl(5)) its mode does not tell: the group's bits are then only a
// mask over the list's entries.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>

namespace driftway {

// The command that shuts out all but the file's owner, the user of this process and `readers`. It takes nothing from
// those. Empty if nobody else has access.
std::string command_to_make_private(const std::filesystem::path& file, const std::set<uid_t>& readers);

// Its owner, and the users whom its list lets write. None if there is no such file.
std::set<uid_t> writers_of(const std::filesystem::path& file);

// Whether a list gives access to exactly one user besides the owner, and to whom.
std::optional<uid_t> sole_listed_user(const std::filesystem::path& file);

// Gives the open file `to` the owner, mode, list and security label of `from`, as far as this user and the file system
// allow. There may be no such file.
void copy_access(const std::filesystem::path& from, int to);

void open_to_all(int file);  // For reading and writing.

}  // namespace driftway
