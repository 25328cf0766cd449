// SQLite keeps a write-ahead log and syncs it at each commit, and shows readers a commit only after that sync.
#include "store/sqlite_store.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <condition_variable>
#include <functional>
#include <mutex>

#include "base/random.h"
#include "format1/structures.h"
#include "store/commit_mark.h"
#include "store/folder_stamp.h"
#include "store/sqlite.h"
#include "store/stored_value.h"
#include "store/system_call.h"
#include "store/whole_page_vfs.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;
using sqlite::Connection;
using sqlite::Query;

constexpr std::string_view kApplicationId = "1146243412";  // "DRIT"
constexpr const char* kFile = "log.sqlite";
constexpr const char* kLogFile = "log.sqlite-wal";
constexpr const char* kIndexFile = "log.sqlite-shm";
constexpr const char* kMarkFile = "log.sqlite-synced";
constexpr const char* kStampFolder = "stamp";
constexpr std::array kFiles{kFile, kLogFile, kIndexFile, kMarkFile};
// Holds the number of commits. It sorts just before the journal, on pages that a commit writes anyway.
constexpr Key kCommits{Table::kHead, {UINT32_MAX}};
// Drawn as the store is made, recovered or moved, so that its stamp vouches for no other, nor for a later backup of the
// one that it was copied from. Earlier releases draw none.
constexpr Key kStoreId{Table::kHead, {UINT32_MAX}, 1};
constexpr std::size_t kRewrittenBytes = 1 << 20;
// The largest there is. SQLite reuses freed pages in any order, so a value may take one disk operation for each.
constexpr int kPageBytes = 64 << 10;
// The write-ahead log's length from which a compaction is worth its three syncs, and from which a commit makes one
// first.
constexpr int kPagesWorthCompaction = (4 << 20) / kPageBytes;
constexpr int kMostLogPages = (128 << 20) / kPageBytes;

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
  if (failure) {
    throw Error(
        "cannot make the folder {}: {}. Make it for the node's user. With the package, root does that by "
        "`systemd-tmpfiles --create driftway-audit.conf`",
        folder.string(), failure.message());
  }
  Folder(parent).sync();
}

std::unique_ptr<Connection> connect(const fs::path& folder, int flags, std::uint8_t format = kFormatVersion) {
  const fs::path file = folder / kFile;
  if (!store_exists(folder)) throw Error("{} holds no store", folder.string());
  if (!fs::exists(file) || fs::is_empty(file)) {
    throw Damaged("{} is missing or empty. Start the node once with --recover", file.string());
  }
  const char* vfs = flags == SQLITE_OPEN_READWRITE ? sqlite::whole_page_vfs() : nullptr;
  // A running node has the log's index in a file. Where there is none and none can be made, this is a copy.
  const bool is_frozen = vfs == nullptr && !fs::exists(folder / kIndexFile) && access(folder.c_str(), W_OK) != 0;
  auto connection = std::make_unique<Connection>(file, flags, is_frozen ? sqlite::kVfsWithoutLocks : vfs);
  if (is_frozen) connection->execute("PRAGMA locking_mode = EXCLUSIVE");  // The index is then kept in memory.
  connection->checkpoint_on_close(false);                                 // That would rewrite a store that is refused.
  // The folder may be a stranger's, and none of its SQL may run.
  for (const int feature : {SQLITE_DBCONFIG_ENABLE_VIEW, SQLITE_DBCONFIG_ENABLE_TRIGGER}) {
    connection->check(sqlite3_db_config(connection->handle(), feature, 0, nullptr));
  }
  if (!connection->has_writable_header()) connection->damaged("its header is not a store's");
  if (connection->ask("PRAGMA application_id") != kApplicationId) connection->damaged("it is not a node's store");
  if (const std::string found = connection->ask("PRAGMA user_version"); found != std::to_string(format)) {
    if (found == std::to_string(format1::kFormat)) {
      throw Error(
          "{} holds a store of format 1, which only `recompute`, `export`, `relaunch` and `inherit` read, with its own "
          "genesis. "
          "For a node of the relaunched network, move the folder aside and start once with --new, or with --recover "
          "if its keys have already run there",
          folder.string());
    }
    if (found == std::to_string(kFormatVersion)) {
      throw OfLaterFormat("{} has format {}, and not format {}", file.string(), found, format);
    }
    throw Damaged("unless a later release wrote this store, it needs --recover: {} has format {}, and not format {}",
                  file.string(), found, format);
  }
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
    "DELETE FROM entries WHERE (kind, epoch, slot) IN (SELECT ~kind, epoch, slot FROM entries WHERE kind < 0);"
    "DELETE FROM entries WHERE kind < 0";

std::optional<Bytes> value_of(Connection& connection, const Key& key, std::uint8_t format = kFormatVersion) {
  Query find(connection, kGet);
  if (!bind_key(find, key).next_row()) return std::nullopt;
  return checked_value(connection, key, find.bytes(0), format);
}

void write_all(Connection& connection, std::span<const Write> writes) {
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
}

// -1 if there is none.
std::int64_t epoch_of_newest_state(Connection& connection) {
  Query newest(connection, "SELECT epoch FROM entries WHERE kind = ? ORDER BY epoch DESC LIMIT 1");
  return newest.bind(static_cast<std::int64_t>(Table::kState)).next_row() ? newest.number(0) : -1;
}

// A value is found through the index, which has no checksums, and a vote that is not found looks like one that was
// never cast. So this looks up every row since the newest state, which are those of the open epoch.
void check_open_epoch_is_indexed(Connection& connection) {
  const auto state = static_cast<std::int64_t>(Table::kState);
  const std::int64_t open = epoch_of_newest_state(connection);
  for (Query row(connection, "SELECT kind, epoch, slot, rowid FROM entries NOT INDEXED ORDER BY rowid DESC");
       row.next_row();) {
    Query find(connection, "SELECT rowid FROM entries WHERE (kind, epoch, slot) = (?, ?, ?)");
    find.bind(row.number(0)).bind(row.number(1)).bind(row.number(2));
    if (!find.next_row() || find.number(0) != row.number(3)) connection.damaged("its index has lost a value");
    if (row.number(0) == state && row.number(1) == open) return;
  }
}

std::uint32_t counted_commits(Connection& connection) {
  const std::optional<Bytes> counted = value_of(connection, kCommits);
  return counted ? static_cast<std::uint32_t>(decode<std::uint64_t>(*counted)) : 0;
}

std::uint64_t new_store_id() { return Random(system_entropy(), "store").below(UINT64_MAX); }

StampedStore stamped_store(Connection& connection, const fs::path& folder) {
  const std::optional<Bytes> id = value_of(connection, kStoreId);
  return {id ? decode<std::uint64_t>(*id) : 0, folder / kFile, folder / kLogFile};
}

// An earlier release leaves the mark beside a store that it makes anew, and a backup from before the upgrade looks the
// same. But only the backup can vote again in an epoch that the mark covers.
bool is_past_or_in_quarantine(Connection& connection, const Synced& mark) {
  if (std::cmp_greater(epoch_of_newest_state(connection), mark.newest_state.value)) return true;
  const std::optional<Bytes> head = value_of(connection, {Table::kHead});
  return head && decode<Head>(*head).quarantine;
}

// A store has neither count nor mark until a release that keeps them has opened it.
void check_nothing_is_lost(Connection& connection, const fs::path& folder) {
  // In this order a running node can only put the store further ahead.
  const std::optional<Synced> confirmed = read_commit_mark(folder / kMarkFile);
  const std::uint64_t commits = counted_commits(connection);
  if (commits != 0 && !confirmed && !read_commit_mark(folder / kMarkFile)) {
    connection.damaged(fmt::format("{} is missing or holds no count, so lost writes would not show", kMarkFile));
  }
  if (confirmed && commits < confirmed->commits &&
      (commits != 0 || !is_past_or_in_quarantine(connection, *confirmed))) {
    connection.damaged(fmt::format("it holds {} of the {} commits that it synced, or was replaced by another", commits,
                                   confirmed->commits));
  }
  check_open_epoch_is_indexed(connection);
}

[[noreturn]] void refuse_copy(const fs::path& folder) {
  throw Copied(
      "{} is a copy or a restored backup, and its keys may have voted since it was made. Start the node once with "
      "--recover. Only if you copied it after the node had stopped, and the original will never run again, use "
      "--moved",
      folder.string());
}

// Keeps as many connections as threads have read at once. A thread that cannot open one more waits for another's.
class SqliteArchive : public Archive {
 public:
  SqliteArchive(fs::path folder, std::uint8_t format) : folder_(std::move(folder)), format_(format) {
    idle_.push_back(connect(folder_, SQLITE_OPEN_READONLY, format_));
  }

  std::optional<Bytes> get(const Key& key) const override {
    const auto give_back = [this](Connection* connection) {
      const std::lock_guard lock(mutex_);
      idle_.emplace_back(connection);
      returned_.notify_one();
    };
    const std::unique_ptr<Connection, decltype(give_back)> connection(borrow().release(), give_back);
    return value_of(*connection, key, format_);
  }

 private:
  std::unique_ptr<Connection> borrow() const {
    std::unique_lock lock(mutex_);
    try {
      if (idle_.empty()) return connect(folder_, SQLITE_OPEN_READONLY, format_);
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
  StoppedArchive(const fs::path& folder, std::uint8_t format) : SqliteArchive(folder, format), held_(folder) {
    held_.lock();
  }

 private:
  Folder held_;
};

class SqliteStore final : public Store {
 public:
  SqliteStore(const fs::path& folder, LostWrites lost_writes, Copies copies, Unstamped unstamped) : folder_(folder) {
    folder_.lock();
    rewrite_log(folder);
    writer_ = connect(folder, SQLITE_OPEN_READWRITE);
    writer_->execute(
        "PRAGMA synchronous = FULL; PRAGMA journal_mode = WAL; PRAGMA journal_size_limit = 33554432;"
        "PRAGMA secure_delete = OFF");
    // A reader may have kept the last process's index of the log alive, which can count pages as copied to the main
    // file that a failed sync has lost there.
    writer_->rebuild_log_index();
    if (lost_writes == LostWrites::kRefuse) check_nothing_is_lost(*writer_, folder);
    synced_ = read_commit_mark(folder / kMarkFile).value_or(Synced{});
    synced_.commits = std::max(synced_.commits, counted_commits(*writer_));
    newest_state_ = synced_.newest_state;
    note_state({static_cast<std::uint32_t>(std::max<std::int64_t>(epoch_of_newest_state(*writer_), 0))});
    const StampedStore stamped = stamped_store(*writer_, folder);
    if (!stamp_.emplace(folder / kStampFolder, stamped, synced_.commits, unstamped == Unstamped::kIsCopy)
             .shows_a_copy()) {
      stamp_->set(synced_.commits);
    } else if (copies == Copies::kRefuse && lost_writes == LostWrites::kRefuse) {
      refuse_copy(folder);
    }
    if (stamp_->shows_a_copy() || lost_writes == LostWrites::kAccept) next_id_ = new_store_id();
    mark_.emplace(folder / kMarkFile);
    // What a crash left ahead of the mark is about to be acted on. But a loss must show until the next commit.
    if (lost_writes == LostWrites::kRefuse) mark_->set(synced_);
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
    writer_->checkpoint_on_close(true);
  }

  std::optional<Bytes> get(const Key& key) const override { return readers_->get(key); }

  void commit(std::span<const Write> writes) override {
    if (log_pages_ >= kMostLogPages) compact();
    for (const Write& write : writes) {
      if (write.key.table == Table::kState && write.value) note_state(write.key.epoch);
    }
    transact([&] { write_all(*writer_, writes); });
  }

  void compact() override {
    transact([&] { writer_->execute(kDeleteMarked); });
    if (log_pages_ >= kPagesWorthCompaction) write([&] { writer_->checkpoint(); });
  }

 private:
  void note_state(Epoch epoch) { newest_state_ = std::max(newest_state_, epoch); }

  void write(const std::function<void()>& action) {
    if (std::exchange(failed_, true)) throw Error("the store takes no more writes after one has failed");
    // After a failure the log may hold the only good copy of a page, and closing must not empty it.
    writer_->checkpoint_on_close(false);
    action();
    writer_->checkpoint_on_close(true);
    failed_ = false;
  }

  void transact(const std::function<void()>& change) {
    write([&] {
      const std::int64_t changes_before = sqlite3_total_changes64(writer_->handle());
      writer_->execute("BEGIN IMMEDIATE");
      change();
      if (sqlite3_total_changes64(writer_->handle()) == changes_before) return writer_->execute("COMMIT");
      synced_ = {synced_.commits + 1, newest_state_};
      write_all(*writer_, std::array{Write{kCommits, encode(std::uint64_t{synced_.commits})}});
      if (next_id_) write_all(*writer_, std::array{Write{kStoreId, encode(*next_id_)}});
      writer_->execute("COMMIT");
      mark_->set(synced_);
      if (const auto id = std::exchange(next_id_, std::nullopt)) stamp_->change_id(*id);
      stamp_->set(synced_.commits);
    });
  }

  Folder folder_;
  std::unique_ptr<Connection> writer_;
  std::optional<CommitMark> mark_;
  std::optional<FolderStamp> stamp_;
  std::optional<std::uint64_t> next_id_;
  std::optional<SqliteArchive> readers_;
  Synced synced_;
  Epoch newest_state_;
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
  fs::remove_all(folder / kStampFolder);
  const std::uint64_t id = new_store_id();
  {
    Connection connection(draft, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE);
    connection.execute(fmt::format("PRAGMA page_size = {}; PRAGMA journal_mode = MEMORY; PRAGMA synchronous = FULL;"
                                   "PRAGMA application_id = {}; PRAGMA user_version = {};"
                                   "CREATE TABLE entries (kind INTEGER, epoch INTEGER, slot INTEGER, value BLOB,"
                                   "                      PRIMARY KEY (kind, epoch, slot))",
                                   kPageBytes, kApplicationId, kFormatVersion)
                           .c_str());
    connection.execute("BEGIN IMMEDIATE");
    write_all(connection, first);
    write_all(connection, std::array{Write{kStoreId, encode(id)}});
    connection.execute("COMMIT");
  }
  // First, or a crash would leave what looks like a copy.
  FolderStamp(folder / kStampFolder, {id, draft, folder / kLogFile}, 0, false).set(0);
  fs::rename(draft, folder / kFile);
  held.sync();
}

std::unique_ptr<Store> open_store(const fs::path& folder, LostWrites lost_writes, Copies copies, Unstamped unstamped) {
  return std::make_unique<SqliteStore>(folder, lost_writes, copies, unstamped);
}

std::unique_ptr<Archive> open_archive(const fs::path& folder, std::uint8_t format) {
  return std::make_unique<SqliteArchive>(folder, format);
}

std::unique_ptr<Archive> open_stopped_archive(const fs::path& folder, std::uint8_t format) {
  return std::make_unique<StoppedArchive>(folder, format);
}

void check_commits(const fs::path& folder, std::uint8_t format) {
  check_nothing_is_lost(*connect(folder, SQLITE_OPEN_READONLY, format), folder);
}

void check_store(const fs::path& folder, LostWrites lost_writes) {
  if (lost_writes == LostWrites::kRefuse) check_commits(folder);
  read_commit_mark(folder / kMarkFile);  // Whatever it holds, the store cannot be opened unless it can be read.
  const std::unique_ptr<Connection> connection = connect(folder, SQLITE_OPEN_READONLY);
  if (connection->ask("PRAGMA integrity_check(1)") != "ok") connection->damaged("its pages are inconsistent");
  for (Query all(*connection, "SELECT kind, epoch, slot, value FROM entries WHERE kind >= 0"); all.next_row();) {
    const Key key{static_cast<Table>(all.number(0)),
                  {static_cast<std::uint32_t>(all.number(1))},
                  static_cast<std::uint32_t>(all.number(2))};
    checked_value(*connection, key, all.bytes(3), kFormatVersion);
  }
}

// A running node renames the stamp just after it sets the mark, so one look can miss it, or find it ahead.
void check_is_no_copy(const fs::path& folder, Unstamped unstamped) {
  constexpr int kLooks = 5;
  const StampedStore store = stamped_store(*connect(folder, SQLITE_OPEN_READONLY), folder);
  for (int look = 0; look < kLooks; ++look) {
    try {
      const Synced synced = read_commit_mark(folder / kMarkFile).value_or(Synced{});
      if (!FolderStamp(folder / kStampFolder, store, synced.commits, unstamped == Unstamped::kIsCopy).shows_a_copy())
        return;
    } catch (const Error&) {
      if (look + 1 == kLooks) throw;
    }
  }
  refuse_copy(folder);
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
