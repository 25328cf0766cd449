#include "http/server/memory_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <system_error>
#include <utility>

#include "base/error.h"

namespace driftway {
namespace {

int nameless_file_in(const std::filesystem::path& folder) {
  if (folder.empty()) return memfd_create("driftway", MFD_CLOEXEC);
  std::string name = folder / "answer-XXXXXX";
  const int descriptor = mkostemp(name.data(), O_CLOEXEC);
  if (descriptor >= 0) unlink(name.c_str());
  return descriptor;
}

}  // namespace

MemoryFile::MemoryFile(std::string_view content, const std::filesystem::path& folder)
    : descriptor_(nameless_file_in(folder)) {
  const bool written = descriptor_ >= 0 && write(descriptor_, content.data(), content.size()) == std::ssize(content);
  const void* mapped = written ? mmap(nullptr, content.size(), PROT_READ, MAP_SHARED, descriptor_, 0) : MAP_FAILED;
  if (mapped == MAP_FAILED) {
    const std::string cause = std::generic_category().message(errno);
    close(descriptor_);
    throw Error("cannot make a file of {} bytes for an answer: {}", content.size(), cause);
  }
  content_ = {static_cast<const char*>(mapped), content.size()};
}

MemoryFile::~MemoryFile() {
  munmap(const_cast<char*>(content_.data()), content_.size());
  close_descriptor();
}

void MemoryFile::close_descriptor() {
  if (descriptor_ >= 0) close(std::exchange(descriptor_, -1));
}

}  // namespace driftway
