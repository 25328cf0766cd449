// Tells a node's own folder from a copy of it, or one that was restored from files.
//
// The stamp is an empty file, alone in a subfolder. Its name holds its own inode and birth time, which a copy cannot
// keep, and the store's id and count of commits. A backup that is written over the folder in place therefore brings its
// stamp as a new file, or else leaves a stamp that is ahead of the store. Reboots, renames and new owners change
// nothing. Neither does a snapshot of the whole file system, which keeps inodes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace driftway {

class FolderStamp {
 public:
  // `subfolder` belongs to a store that has made so many commits, and that must have a stamp if `is_expected`.
  FolderStamp(std::filesystem::path subfolder, std::uint64_t store_id, std::uint64_t commits, bool is_expected);

  bool shows_a_copy() const { return shows_a_copy_; }

  // Makes the folder the node's own, if it was not. Only that is synced: a stamp that a power cut leaves behind the
  // store is still good. Throws Error.
  void set(std::uint64_t commits);

 private:
  std::filesystem::path subfolder_;
  std::uint64_t store_id_;
  std::optional<std::filesystem::path> own_;
  bool shows_a_copy_ = false;
};

}  // namespace driftway
