#include "store/commit_mark.h"

#include "files/system_call.h"
#include "store/sqlite_store.h"

namespace driftway {
namespace {

// Counts go to two pages in turn, so a write that is cut short leaves the one before. Each is written whole, so that
// the kernel need not read it first.
constexpr std::size_t kMarkBytes = 4096;

struct Count {
  std::uint32_t commits = 0;
  std::uint32_t unused = 0;  // Release 0.3.0 wrote an epoch here.
};

Bytes page_of(const Count& count) {
  Writer writer;
  writer.put(count);
  writer.put(hash_of("commits", count));
  Bytes page = writer.take();
  page.resize(kMarkBytes);
  return page;
}

}  // namespace

std::optional<std::uint32_t> read_commit_mark(const std::filesystem::path& file) {
  if (!std::filesystem::exists(file)) return std::nullopt;
  const Descriptor descriptor = open_path(file, O_RDONLY);
  std::optional<std::uint32_t> highest;
  for (const std::size_t offset : {std::size_t{0}, kMarkBytes}) {
    Bytes page(kMarkBytes);
    if (pread(descriptor, page.data(), page.size(), static_cast<off_t>(offset)) < 0) {
      throw Unreadable("cannot read {}: {}", file.string(), std::generic_category().message(errno));
    }
    const auto count = Reader(page).get<Count>();
    if (page == page_of(count)) highest = std::max(highest.value_or(0), count.commits);
  }
  return highest;
}

CommitMark::CommitMark(std::filesystem::path file)
    : file_(std::move(file)), descriptor_(open_path(file_, O_WRONLY | O_CREAT)) {}

void CommitMark::set(std::uint32_t commits) const {
  const Bytes page = page_of({commits});
  const auto offset = static_cast<off_t>(commits % 2 * kMarkBytes);
  expect(pwrite(descriptor_, page.data(), page.size(), offset) == std::ssize(page), "write", file_);
  expect(fdatasync(descriptor_) == 0, "sync", file_);
}

}  // namespace driftway
