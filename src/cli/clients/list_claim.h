// A mark on a list's file, by which a process shows that it will see to the list's expiry.
#pragma once

#include <filesystem>

namespace driftway {

// The mark is a lock far past the file's end, so it stops no reader, writer or `flock`, and ends with its process.
class ListClaim {
 public:
  explicit ListClaim(const std::filesystem::path& path);  // It has nothing unless that is a plain file.
  ListClaim(const ListClaim&) = delete;
  ListClaim& operator=(const ListClaim&) = delete;
  ~ListClaim();

  bool is_shared() const;  // With another claim.

  // A run that has replaced the file says so on the old one, where an earlier claim still sees it.
  void relieve_others() const;
  bool is_relieved() const;

  int descriptor() const { return descriptor_; }

 private:
  int descriptor_ = -1;
};

}  // namespace driftway
