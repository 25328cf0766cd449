#pragma once

#include <filesystem>
#include <string_view>

namespace driftway {

// Unchanging bytes in a file that exists only in memory. The kernel can send them without copying them.
class MemoryFile {
 public:
  // Not empty. Given a `folder`, it is a nameless file there, so the system can take its memory back. Throws Error.
  explicit MemoryFile(std::string_view content, const std::filesystem::path& folder = {});
  MemoryFile(const MemoryFile&) = delete;
  ~MemoryFile();

  int descriptor() const { return descriptor_; }
  void close_descriptor();  // The content stays.
  const std::string_view& content() const { return content_; }

 private:
  int descriptor_;
  std::string_view content_;
};

}  // namespace driftway
