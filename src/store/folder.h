// The files of a data folder, and the lock on it.
#pragma once

#include <filesystem>

#include "base/descriptor.h"

namespace driftway::store {

inline constexpr const char* kFile = "log.sqlite";
inline constexpr const char* kLogFile = "log.sqlite-wal";
inline constexpr const char* kIndexFile = "log.sqlite-shm";
inline constexpr const char* kMarkFile = "log.sqlite-synced";
inline constexpr const char* kStampFolder = "stamp";

// Every method throws Error, naming the folder.
class Folder {
 public:
  explicit Folder(std::filesystem::path path);

  void lock() const;  // Held until this object or the process ends.
  void sync() const;

 private:
  std::filesystem::path path_;
  Descriptor descriptor_;
};

void make_synced_folder(const std::filesystem::path& folder);  // With its parents, unless it is there.

}  // namespace driftway::store
