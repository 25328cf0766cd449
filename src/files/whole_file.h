// Files that are read or written in one piece. Each function throws an Error that names the file and the cause.
#pragma once

#include <cstdio>
#include <filesystem>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace driftway {

struct NoSuchFolder : Error {  // For an UpdateLock.
  using Error::Error;
};

struct LockIsHeld : Error {  // Likewise, if it was stopped while it waited.
  using Error::Error;
};

// Above any genesis, checkpoint or state of the largest network. So a wrong file or an endless stream fills no memory.
inline constexpr std::size_t kLargestFileBytes = 256 << 20;
std::string read_file(const std::filesystem::path& path, std::size_t most_bytes = kLargestFileBytes);

// After a crash or a power cut, the file is either as it was or all of `content`. It keeps its owner, its users'
// access, and any links that lead to it. A pipe, a terminal or an open descriptor is written into, and never replaced.
void write_file_atomically(const std::filesystem::path& path, std::string_view content);

// Held from the reading of a file to its replacing, so that no other process's update is lost. It waits for its turn,
// for up to a minute, or until `stop`.
class UpdateLock {
 public:
  explicit UpdateLock(const std::filesystem::path& path, const std::stop_token& stop = {},
                      const char* suffix = ".lock");
  UpdateLock(const UpdateLock&) = delete;
  UpdateLock& operator=(const UpdateLock&) = delete;
  ~UpdateLock();

 private:
  std::filesystem::path path_;
  std::FILE* file_ = nullptr;  // Null for a stream, which is never replaced.
};

void write_notice(std::string_view content);  // To standard error. If that fails, only the notice is lost.
void write_output(std::string_view content);  // To standard output, flushed.
// To standard output, unless that is where the file went.
void write_summary_of(const std::filesystem::path& written, std::string_view content);

// None if there is no such folder. One that cannot be read never passes for empty. A volume's lost+found is left out.
std::vector<std::filesystem::path> entries_of(const std::filesystem::path& folder);

void make_folder(const std::filesystem::path& folder);   // And those above it, unless they exist.
void sync_folder_of(const std::filesystem::path& path);  // So that a new file survives a power cut.

}  // namespace driftway
