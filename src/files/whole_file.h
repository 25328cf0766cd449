// Files that are read or written in one piece. Each function throws an Error that names the file and the cause.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace driftway {

std::string read_file(const std::filesystem::path& path);

// After a crash or a power cut, the file is either as it was or all of `content`. It keeps its mode, and any
// links that lead to it. A pipe, a terminal or an open descriptor is written into, and never replaced.
void write_file_atomically(const std::filesystem::path& path, std::string_view content);

// Held from the reading of a file to its replacing, so that no other process's update is lost. It waits for its turn.
class UpdateLock {
 public:
  explicit UpdateLock(const std::filesystem::path& path);
  UpdateLock(const UpdateLock&) = delete;
  UpdateLock& operator=(const UpdateLock&) = delete;
  ~UpdateLock();

 private:
  int folder_;
};

void write_notice(std::string_view content);  // To standard error. If that fails, only the notice is lost.
void write_output(std::string_view content);  // To standard output, flushed.

void sync_folder_of(const std::filesystem::path& path);  // So that a new file survives a power cut.

}  // namespace driftway
