// The folder in which `watch` keeps its files. A message matters more than its record, so a disk that is full, broken
// or hangs must not keep one from being sent.
#pragma once

#include <filesystem>
#include <future>
#include <optional>

#include "base/descriptor.h"

namespace driftway {

class WatchFolder {
 public:
  explicit WatchFolder(const std::filesystem::path& chosen);  // Empty for the user's own. Makes it, or throws Error.

  std::filesystem::path operator/(std::string_view name) const { return path_ / name; }

  void lock();  // Throws Error if another watch has. It writes nothing.

  // Atomically. Returns within seconds, and logs why if it has not succeeded.
  bool write(std::string_view name, std::string content);

 private:
  std::filesystem::path path_;
  std::optional<Descriptor> lock_;
  std::future<void> writing_;  // Valid between calls only while a write hangs.
};

}  // namespace driftway
