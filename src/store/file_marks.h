// What a file system knows of a file, and does not pass on to a copy of it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace driftway::store {

// Its inode and any birth time. The device's number is left out, since a reboot may change it. Zeros if it is missing.
std::string identity_of(const std::filesystem::path& file);

// A new file may get a deleted one's inode. Without birth times, the time of the last change tells them apart.
std::string identity_of_constant(const std::filesystem::path& file);

// Each is empty where the file system lacks it, or keeps it so coarsely that a copy could have the same.
std::optional<std::string> birth_time_of(const std::filesystem::path& file);
std::optional<std::string> change_time_of(const std::filesystem::path& file);
std::optional<std::string> inode_generation_of(const std::filesystem::path& file);  // It opens the file.

// Some file systems give the time of the last write as those two times, and a copy can keep that one. Once a file is
// dated 1970, they show by having neither.
bool is_backdated(const std::filesystem::path& file);
void try_to_backdate(const std::filesystem::path& file);

}  // namespace driftway::store
