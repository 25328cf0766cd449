// SQLite keeps a write-ahead log and syncs it at each commit, and shows readers a commit only after that sync.
#include "store/sqlite_store.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <functional>
#include <mutex>

#include "format1/structures.h"
#include "store/sqlite.h"
#include "store/stored_value.h"
#include "store/whole_page_vfs.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;
using sqlite::Connection;
using sqlite::Query;

constexpr std::string_view kApplicationId = "1146243412";  // "DRIT"
constexpr const char* kFile = "log.sqlite";
constexpr const char* kLogFile = "log.sqlite-wal";
constexpr std::array kFiles{kFile, kLogFile, "log.sqlite-shm"};
constexpr std::size_t kRewrittenBytes = 1 << 20;
// The largest there is. SQLite reuses freed pages in any order, so a value may take one disk operation for each.
constexpr int kPageBytes = 64 << 10;
// The write-ahead log's length from which a compaction is worth its three syncs, and from which a commit makes one
// first.
constexpr int kPagesWorthCompaction = (4 << 20) / kPageBytes;
constexpr int kMostLogPages = (128 << 20) / kPageBytes;

void expect(bool succeeded, std::string_view action, const fs::path& path) {
  if (!succeeded) throw Error("cannot {} {}: {}", action, path.string(), std::generic_category().message(errno));
}

class Folder {
 public:
  explicit Folder(fs::path path)
      : path_(std::move(path)), descriptor_(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
    expect(descriptor_ >= 0, "open the folder", path_);
  }
  Folder(const Folder&) = delete;
  ~Folder() { close(descriptor_); }

  // Held until this object or the process ends.
  void lock() const {
    const bool locked = flock(descriptor_, LOCK_EX | LOCK_NB) == 0;
    if (!locked && errno == EWOULDBLOCK) throw Error("another node is using {}", path_.string());
    expect(locked, "lock", path_);
  }
  void sync() const { expect(fsync(descriptor_) == 0, "sync", path_); }

 private:
  fs::path path_;
  int descriptor_;
};

// A process whose sync failed or never returned may have left a commit that is only in the kernel's memory, perhaps
// marked as written. This writes and syncs it anew, before anything is done on the strength of it. A compaction would
// do that too, but only once no reader holds a snapshot.
void rewrite_log(const fs::path& folder) {
  const fs::path path = folder / kLogFile;
  if (!fs::exists(path)) return;
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "r+e"), std::fclose);
  expect(file != nullptr, "open", path);
  const int descriptor = fileno(file.get());
  Bytes piece(kRewrittenBytes);
  for (off_t at = 0;;) {
    const ssize_t size = pread(descriptor, piece.data(), piece.size(), at);
    if (size == 0) break;
    expect(size > 0 && pwrite(descriptor, piece.data(), size, at) == size, "rewrite", path);
    at += size;
  }
  expect(fdatasync(descriptor) == 0, "sync", path);
}

void make_synced_folder(const fs::path& folder) {
  if (fs::exists(folder)) return;
  const fs::path parent = fs::absolute(folder).parent_path();
  make_synced_folder(parent);
  std::error_code failure;
  fs::create_directory(folder, failure);
  if (failure) throw Error("cannot make the folder {}: {}", folder.string(), failure.message());
  Folder(parent).sync();
}

std::unique_ptr<Connection> connect(const fs::path& folder, int flags, std::uint8_t format = kFormatVersion) {
  const fs::path file = folder / kFile;
  if (!store_exists(folder)) throw Error("{} holds no store", folder.string());
  if (!fs::exists(file) || fs::is_empty(file)) {
    throw Damaged("{} is missing or empty. Start the node once with --recover", file.string());
  }
  const char* vfs = flags == SQLITE_OPEN_READWRITE ? sqlite::whole_page_vfs() : nullptr;
  auto connection = std::make_unique<Connection>(file, flags, vfs);
  // Closing would otherwise rewrite a store that is refused.
  connection->check(sqlite3_db_config(connection->handle(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr));
  if (connection->ask("PRAGMA application_id") != kApplicationId) connection->damaged("it is not a node's store");
  if (const std::string found = connection->ask("PRAGMA user_version"); found != std::to_string(format)) {
    if (found == std::to_string(format1::kFormat)) {
      throw Error(
          "{} holds a store of format 1, which only `recompute`, `export` and `relaunch` read, with its own genesis. "
          "For a node of the relaunched network, move the folder aside and start once with --new",
          folder.string());
    }
    throw Error("{} has format {}, and not format {}", file.string(), found, format);
  }
  connection->check(sqlite3_db_config(connection->handle(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 0, nullptr));
  connection->execute("PRAGMA cache_size = 8");  // Pages. Values are read whole and once; the kernel caches them.
  return connection;
}

Query& bind_key(Query& query, const Key& key) {
  return query.bind(static_cast<std::int64_t>(key.table)).bind(key.epoch.value).bind(key.slot);
}

Bytes checked_value(const Connection& connection, const Key& key, ByteView stored, std::uint8_t format) {
  try {
    return unpack_value(key, stored, format);
  } catch (const Invalid& cause) {
    connection.damaged(
        fmt::format("table {}, epoch {}: {}", static_cast<int>(key.table), key.epoch.value, cause.what()));
  }
}

// Deleting a value reads all its pages, one after another. So a commit only marks it as erased, with an empty row whose
// kind is the complement of the value's, and the next compaction deletes both.
constexpr const char* kPut = "INSERT OR REPLACE INTO entries VALUES (?, ?, ?, ?)";
constexpr const char* kMark =
    "INSERT OR IGNORE INTO entries SELECT ~kind, epoch, slot, NULL FROM entries WHERE (kind, epoch, slot) = (?, ?, ?)";
constexpr const char* kUnmark = "DELETE FROM entries WHERE (kind, epoch, slot) = (~?, ?, ?)";
constexpr const char* kGet =
    "SELECT value FROM entries WHERE (kind, epoch, slot) = (?1, ?2, ?3)"
    " AND NOT EXISTS (SELECT 1 FROM entries WHERE (kind, epoch, slot) = (~?1, ?2, ?3))";
constexpr const char* kDeleteMarked =
    "BEGIN IMMEDIATE;"
    "DELETE FROM entries WHERE (kind, epoch, slot) IN (SELECT ~kind, epoch, slot FROM entries WHERE kind < 0);"
    "DELETE FROM entries WHERE kind < 0;"
    "COMMIT";

void write_all(Connection& connection, std::span<const Write> writes) {
  connection.execute("BEGIN IMMEDIATE");
  for (const auto& [key, value] : writes) {
    if (value) {
      const Bytes stored = pack_value(key, *value);
      Query unmark(connection, kUnmark);
      bind_key(unmark, key).next_row();
      Query put(connection, kPut);
      bind_key(put, key).bind(stored).next_row();
    } else {
      Query mark(connection, kMark);
      bind_key(mark, key).next_row();
    }
  }
  connection.execute("COMMIT");
}

// Keeps as many connections as threads have read at once.
class SqliteArchive : public Archive {
 public:
  SqliteArchive(fs::path folder, std::uint8_t format) : folder_(std::move(folder)), format_(format) {
    idle_.push_back(borrow());
  }

  std::optional<Bytes> get(const Key& key) const override {
    std::unique_ptr<Connection> connection = borrow();
    std::optional<Bytes> value;
    if (Query find(*connection, kGet); bind_key(find, key).next_row()) {
      value = checked_value(*connection, key, find.bytes(0), format_);
    }
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(connection));
    return value;
  }

 private:
  std::unique_ptr<Connection> borrow() const {
    const std::lock_guard lock(mutex_);
    if (idle_.empty()) return connect(folder_, SQLITE_OPEN_READONLY, format_);
    std::unique_ptr<Connection> connection = std::move(idle_.back());
    idle_.pop_back();
    return connection;
  }

  fs::path folder_;
  std::uint8_t format_;
  mutable std::mutex mutex_;
  mutable std::vector<std::unique_ptr<Connection>> idle_;
};

class StoppedArchive final : public SqliteArchive {
 public:
  StoppedArchive(const fs::path& folder, std::uint8_t format) : SqliteArchive(folder, format), held_(folder) {
    held_.lock();
  }

 private:
  Folder held_;
};

class SqliteStore final : public Store {
 public:
  explicit SqliteStore(const fs::path& folder) : folder_(folder) {
    folder_.lock();
    rewrite_log(folder);
    writer_ = connect(folder, SQLITE_OPEN_READWRITE);
    writer_->execute(
        "PRAGMA synchronous = FULL; PRAGMA journal_mode = WAL; PRAGMA journal_size_limit = 33554432;"
        "PRAGMA secure_delete = OFF");
    // This also ends SQLite's own checkpoints, which it makes inside whichever commit fills the log.
    sqlite3_wal_hook(
        writer_->handle(),
        [](void* log_pages, sqlite3* /*handle*/, const char* /*name*/, int pages) {
          *static_cast<int*>(log_pages) = pages;
          return SQLITE_OK;
        },
        &log_pages_);
    // With the log's files left in place, a copy of the folder can be read even where nothing can be written.
    int keep = 1;
    writer_->check(sqlite3_file_control(writer_->handle(), "main", SQLITE_FCNTL_PERSIST_WAL, &keep));
    folder_.sync();
    readers_.emplace(folder, kFormatVersion);
  }

  std::optional<Bytes> get(const Key& key) const override { return readers_->get(key); }

  void commit(std::span<const Write> writes) override {
    if (log_pages_ >= kMostLogPages) compact();
    write([&] { write_all(*writer_, writes); });
  }

  void compact() override {
    write([&] { writer_->execute(kDeleteMarked); });
    // A passive one waits for no reader, and leaves in the log what a reader's snapshot needs.
    if (log_pages_ >= kPagesWorthCompaction) write([&] { writer_->execute("PRAGMA wal_checkpoint(PASSIVE)"); });
  }

 private:
  void write(const std::function<void()>& action) {
    if (std::exchange(failed_, true)) throw Error("the store takes no more writes after one has failed");
    action();
    failed_ = false;
  }

  Folder folder_;
  std::unique_ptr<Connection> writer_;
  std::optional<SqliteArchive> readers_;
  int log_pages_ = 0;
  bool failed_ = false;
};

}  // namespace

bool store_exists(const fs::path& folder) {
  // SQLite would apply a lost store's write-ahead log to a new one.
  return std::ranges::any_of(kFiles, [&](const char* name) { return fs::exists(folder / name); });
}

void create_store(const fs::path& folder, std::span<const Write> first) {
  make_synced_folder(folder);
  const Folder held(folder);
  held.lock();
  if (store_exists(folder)) throw Error("{} already holds a store", folder.string());

  const fs::path draft = folder / "draft.sqlite";
  fs::remove(draft);
  {
    Connection connection(draft, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE);
    connection.execute(fmt::format("PRAGMA page_size = {}; PRAGMA journal_mode = MEMORY; PRAGMA synchronous = FULL;"
                                   "PRAGMA application_id = {}; PRAGMA user_version = {};"
                                   "CREATE TABLE entries (kind INTEGER, epoch INTEGER, slot INTEGER, value BLOB,"
                                   "                      PRIMARY KEY (kind, epoch, slot))",
                                   kPageBytes, kApplicationId, kFormatVersion)
                           .c_str());
    write_all(connection, first);
  }
  fs::rename(draft, folder / kFile);
  held.sync();
}

std::unique_ptr<Store> open_store(const fs::path& folder) { return std::make_unique<SqliteStore>(folder); }

std::unique_ptr<Archive> open_archive(const fs::path& folder, std::uint8_t format) {
  return std::make_unique<SqliteArchive>(folder, format);
}

std::unique_ptr<Archive> open_stopped_archive(const fs::path& folder, std::uint8_t format) {
  return std::make_unique<StoppedArchive>(folder, format);
}

void check_store(const fs::path& folder) {
  const std::unique_ptr<Connection> connection = connect(folder, SQLITE_OPEN_READONLY);
  if (connection->ask("PRAGMA integrity_check(1)") != "ok") connection->damaged("its pages are inconsistent");
  for (Query all(*connection, "SELECT kind, epoch, slot, value FROM entries WHERE kind >= 0"); all.next_row();) {
    const Key key{static_cast<Table>(all.number(0)),
                  {static_cast<std::uint32_t>(all.number(1))},
                  static_cast<std::uint32_t>(all.number(2))};
    checked_value(*connection, key, all.bytes(3), kFormatVersion);
  }
}

fs::path set_store_aside(const fs::path& folder) {
  const Folder held(folder);
  held.lock();
  fs::path aside;
  for (int number = 1; aside.empty() || fs::exists(aside); ++number) aside = folder / fmt::format("damaged-{}", number);
  make_synced_folder(aside);
  // The main file goes first: without it, what an interruption leaves can never pass for a store.
  for (const char* name : kFiles) {
    if (fs::exists(folder / name)) fs::rename(folder / name, aside / name);
  }
  Folder(aside).sync();
  held.sync();
  return aside;
}

}  // namespace driftway
