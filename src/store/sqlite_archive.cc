// Reading a store, beside its node or without one.
#include <condition_variable>
#include <mutex>

#include "store/entries.h"
#include "store/folder.h"
#include "store/sqlite_store.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;
using sqlite::Connection;

// Keeps as many connections as threads have read at once. A thread that cannot open one more waits for another's.
class SqliteArchive : public Archive {
 public:
  SqliteArchive(fs::path folder, std::uint8_t format) : folder_(std::move(folder)), format_(format) {
    idle_.push_back(store::connect(folder_, SQLITE_OPEN_READONLY, format_));
  }

  std::optional<Bytes> get(const Key& key) const override { return store::value_of(*lend(), key, format_); }
  std::size_t bases_of(const Key& key) const override { return store::count_bases(*lend(), key); }

 private:
  std::shared_ptr<Connection> lend() const {
    const auto give_back = [this](Connection* connection) {
      const std::lock_guard lock(mutex_);
      idle_.emplace_back(connection);
      returned_.notify_one();
    };
    return {borrow().release(), give_back};
  }

  std::unique_ptr<Connection> borrow() const {
    std::unique_lock lock(mutex_);
    try {
      if (idle_.empty()) return store::connect(folder_, SQLITE_OPEN_READONLY, format_);
    } catch (const Error&) {  // Out of descriptors, say. If the store is at fault, the read will show it.
      returned_.wait(lock, [this] { return !idle_.empty(); });
    }
    std::unique_ptr<Connection> connection = std::move(idle_.back());
    idle_.pop_back();
    return connection;
  }

  fs::path folder_;
  std::uint8_t format_;
  mutable std::mutex mutex_;
  mutable std::condition_variable returned_;
  mutable std::vector<std::unique_ptr<Connection>> idle_;
};

class StoppedArchive final : public SqliteArchive {
 public:
  explicit StoppedArchive(const fs::path& folder) : SqliteArchive(folder, kFormatVersion), held_(folder) {
    held_.lock();
  }

 private:
  store::Folder held_;
};

}  // namespace

std::unique_ptr<Archive> open_archive(const fs::path& folder, std::uint8_t format) {
  return std::make_unique<SqliteArchive>(folder, format);
}

std::unique_ptr<Archive> open_stopped_archive(const fs::path& folder) {
  return std::make_unique<StoppedArchive>(folder);
}

}  // namespace driftway
