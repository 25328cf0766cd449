#include "store/whole_page_vfs.h"

#include <sqlite3.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <utility>

namespace driftway::sqlite {
namespace {

constexpr int kPieceBytes = 64 << 10;  // A multiple of every kernel's page. SQLite cannot write 128 KiB at once.
constexpr sqlite3_int64 kMostSpareBytes = 8 << 20;

// Stands in for the methods of one open log.
class Log : public sqlite3_io_methods {
 public:
  explicit Log(sqlite3_file* file) : sqlite3_io_methods(*file->pMethods), system_(*file->pMethods), file_(file) {
    system_.xFileSize(file, &synced_length_);  // If it fails, the first sync merely leaves room.
    xWrite = [](sqlite3_file* log, const void* bytes, int size, sqlite3_int64 offset) {
      return of(log).write(static_cast<const char*>(bytes), size, offset);
    };
    xRead = [](sqlite3_file* log, void* bytes, int size, sqlite3_int64 offset) {
      return of(log).read(bytes, size, offset);
    };
    xSync = [](sqlite3_file* log, int flags) { return of(log).sync(flags); };
    xTruncate = after_flush<&sqlite3_io_methods::xTruncate>;
    xFileSize = after_flush<&sqlite3_io_methods::xFileSize>;
    // What is still gathered was never synced, and so belongs to no commit.
    xClose = [](sqlite3_file* log) { return std::unique_ptr<Log>(&of(log))->system_.xClose(log); };
  }

 private:
  static Log& of(sqlite3_file* file) { return *const_cast<Log*>(static_cast<const Log*>(file->pMethods)); }

  template <auto kMethod, typename Argument>
  static int after_flush(sqlite3_file* file, Argument argument) {
    Log& log = of(file);
    const int result = log.flush();
    return result == SQLITE_OK ? (log.system_.*kMethod)(file, argument) : result;
  }

  int flush() {
    return size_ == 0 ? SQLITE_OK : system_.xWrite(file_, gathered_.data(), std::exchange(size_, 0), offset_);
  }

  int sync(int flags) {
    sqlite3_int64 length = 0;
    if (const int result = xFileSize(file_, &length); result != SQLITE_OK) return result;
    if (length > synced_length_) leave_room_after(length);
    return system_.xSync(file_, flags);
  }

  // Zeros are no frame. If they do not fit on the disk, the commit is none the worse.
  void leave_room_after(sqlite3_int64 length) {
    gathered_.fill(0);
    const sqlite3_int64 wanted = length + std::min(length, kMostSpareBytes);
    for (synced_length_ = length; synced_length_ < wanted; synced_length_ += kPieceBytes) {
      if (system_.xWrite(file_, gathered_.data(), kPieceBytes, synced_length_) != SQLITE_OK) return;
    }
  }

  int read(void* bytes, int size, sqlite3_int64 offset) {
    const int result = offset + size > offset_ ? flush() : SQLITE_OK;
    return result == SQLITE_OK ? system_.xRead(file_, bytes, size, offset) : result;
  }

  int write(const char* bytes, int size, sqlite3_int64 offset) {
    // SQLite goes back to frames of the same commit, whose pages are in the cache.
    if (size_ > 0 && offset + size <= offset_) return system_.xWrite(file_, bytes, size, offset);
    int result = offset == offset_ + size_ ? SQLITE_OK : flush();
    while (size > 0 && result == SQLITE_OK) {
      if (size_ == 0) offset_ = offset;
      const int taken = std::min(size, kPieceBytes - static_cast<int>(offset % kPieceBytes));
      std::memcpy(gathered_.data() + size_, bytes, taken);
      size_ += taken;
      bytes += taken;
      offset += taken;
      size -= taken;
      if (offset % kPieceBytes == 0) result = flush();
    }
    return result;
  }

  const sqlite3_io_methods& system_;
  sqlite3_file* file_;
  std::array<char, kPieceBytes> gathered_{};
  sqlite3_int64 offset_ = 0;  // Where they go in the file. They never cross into the next piece.
  int size_ = 0;
  sqlite3_int64 synced_length_ = 0;
};

int open_file(sqlite3_vfs* /*ours*/, const char* name, sqlite3_file* file, int flags, int* opened_flags) {
  sqlite3_vfs* system = sqlite3_vfs_find(nullptr);
  const int result = system->xOpen(system, name, file, flags, opened_flags);
  if (result != SQLITE_OK || (flags & SQLITE_OPEN_WAL) == 0) return result;
  const Log* log = new (std::nothrow) Log(file);
  if (log == nullptr) return SQLITE_NOMEM;
  file->pMethods = log;
  return SQLITE_OK;
}

}  // namespace

const char* whole_page_vfs() {
  static const char* const kName = [] {
    static sqlite3_vfs vfs = *sqlite3_vfs_find(nullptr);
    vfs.zName = "driftway-whole-page";
    vfs.xOpen = open_file;
    sqlite3_vfs_register(&vfs, 0);
    return vfs.zName;
  }();
  return kName;
}

}  // namespace driftway::sqlite
