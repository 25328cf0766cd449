#pragma once

#include <filesystem>
#include <memory>

#include "roster/directory.h"

namespace driftway {

// Follows the operator's directory file. With no file, the directory is empty and never changes.
class DirectoryWatch {
 public:
  // Each good version is copied to `spare`, for a start at which the file is bad. Throws Error if both are.
  DirectoryWatch(std::filesystem::path file, std::filesystem::path spare);

  const std::shared_ptr<const Directory>& directory() const { return directory_; }  // The last good one.

  // True if the directory has changed. A changed file is read once two calls in a row find it the same, so that one
  // that is still being written is not taken for a shorter list. A file that cannot be used is tried again.
  bool poll();

  const std::string& problem() const { return problem_; }  // Why the file is not in use, or has no spare.

 private:
  using Stamp = std::array<std::int64_t, 4>;
  Stamp stamp() const;
  bool read();

  std::filesystem::path file_;
  std::filesystem::path spare_;
  std::optional<Stamp> read_;
  Stamp seen_;
  std::shared_ptr<const Directory> directory_;
  std::string problem_;
};

}  // namespace driftway
