// How many commits a store has confirmed, kept outside SQLite's files.
//
// SQLite takes damage in its write-ahead log for the log's end, and drops the commits after it without a word. So each
// commit counts itself in the store, and the count is then synced here before anybody acts on it. A crash can leave the
// mark behind the store, but never ahead: a store that is behind its mark has lost what it had synced.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/descriptor.h"

namespace driftway {

// Empty if the file is missing or holds no count. Safe beside a writer.
std::optional<std::uint32_t> read_commit_mark(const std::filesystem::path& file);

class CommitMark {
 public:
  explicit CommitMark(std::filesystem::path file);  // Makes the file if need be. The caller syncs its folder.

  void set(std::uint32_t commits) const;  // On the disk when it returns. Throws Error otherwise.

 private:
  std::filesystem::path file_;
  Descriptor descriptor_;
};

}  // namespace driftway
