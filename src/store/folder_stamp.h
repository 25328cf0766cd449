// Tells a node's own folder from a copy of it, or one that was restored from files.
//
// The stamp is an empty file in a subfolder. Its name holds its own inode and birth time, which a copy cannot keep, and
// the store's id and count of commits. A backup that is written over the folder in place therefore brings its stamp as
// a new file, or else leaves a stamp that is ahead of the store. Reboots and renames change nothing, nor do
// new owners where there are birth times. Neither does a snapshot of the whole file system, which keeps inodes.
//
// Release 0.2.0 commits without renaming the stamp. So the name also identifies the store's files, for a restore that
// replaces what has changed, and a symbolic link, which one that writes into every file has to make anew.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace driftway {

struct StampedStore {
  std::uint64_t id = 0;
  std::filesystem::path file;
  std::filesystem::path log;
};

class FolderStamp {
 public:
  // `subfolder` belongs to a store that has made so many commits, and that must have a stamp if `is_expected`.
  FolderStamp(std::filesystem::path subfolder, StampedStore store, std::uint64_t commits, bool is_expected);

  bool shows_a_copy() const { return shows_a_copy_; }

  // Makes the folder the node's own, if it was not. Only the first call syncs: a stamp that a power cut leaves behind
  // the store is still good. Throws Error.
  void set(std::uint64_t commits);

  void change_id(std::uint64_t store_id);  // The next `set` then counts as the first.

 private:
  std::string name_for(const std::filesystem::path& file, std::uint64_t commits) const;
  std::string lasting_files() const;
  void sync_folders() const;

  std::filesystem::path subfolder_;
  StampedStore store_;
  std::string other_files_;  // The end of the name, as of the first `set`.
  std::optional<std::filesystem::path> own_;
  bool shows_a_copy_ = false;
};

}  // namespace driftway
