// Tells a node's own folder from a copy of it, or one that was restored from files.
//
// The stamp is an empty file in a subfolder. Its name holds the store's id and count of commits, and the inodes and
// birth times, which a copy cannot keep, of itself, of a file beside it and of the store. A backup that is written over
// the folder in place therefore brings its stamp as a new file, or else leaves a stamp that is ahead of the store.
//
// A sound folder's inodes can change too, or without birth times a new owner can make it look like a copy. So the name
// of a third file, the note, has other signs by which the same files are known.
//
// It errs both ways. A snapshot of the whole file system passes. One that keeps neither inodes nor exact times of its
// own fails, so a stamp that does not vouch is a doubt and no proof.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace driftway {

struct StampedStore {
  std::uint64_t id = 0;
  std::filesystem::path file;
};

// Whether the folder's store once had more commits. Any id counts, since each move or recovery gives the store a new
// one.
bool has_stamp_ahead_of(const std::filesystem::path& subfolder, std::uint64_t commits);

bool can_list(const std::filesystem::path& subfolder);  // If not, all else here throws Unreadable.

class FolderStamp {
 public:
  FolderStamp(std::filesystem::path subfolder, StampedStore store)
      : subfolder_(std::move(subfolder)), store_(std::move(store)) {}

  void find(std::uint64_t commits);  // Looks for the stamp of a store that has made so many.
  bool vouches() const { return own_.has_value(); }

  // Makes the folder the node's own, if it was not. Only the first call syncs: a stamp that a power cut leaves behind
  // the store is still good. Throws Error.
  void set(std::uint64_t commits);

  void change_id(std::uint64_t store_id);  // The next `set` then counts as the first.

 private:
  std::string name_for(const std::filesystem::path& file, std::uint64_t commits) const;
  std::string end_of_name() const;
  std::vector<std::string> signs_of(const std::filesystem::path& file) const;
  bool is_noted(const std::filesystem::path& file, std::uint64_t commits) const;
  void renew_note();

  std::filesystem::path subfolder_;
  StampedStore store_;
  std::optional<std::filesystem::path> own_;
  std::optional<std::filesystem::path> note_;
  bool is_synced_ = false;
};

}  // namespace driftway
