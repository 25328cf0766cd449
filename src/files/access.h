// Who may use a file. With an access control list (acl(5)) its mode does not tell: the group's bits are then only a
// mask over the list's entries.
#pragma once

#include <filesystem>

namespace driftway {

// Whether nobody has access but the file's owner and the user of this process.
bool is_private(const std::filesystem::path& file);

// Gives the open file `to` the owner, mode, list and security label of `from`, as far as this user and the file system
// allow. There may be no such file.
void copy_access(const std::filesystem::path& from, int to);

void open_to_all(int file);  // For reading and writing.

}  // namespace driftway
