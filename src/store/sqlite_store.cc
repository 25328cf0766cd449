// Writing a store. SQLite keeps a write-ahead log and syncs it at each commit, and shows readers a commit only after
// that sync.
#include "store/sqlite_store.h"

#include <unistd.h>

#include <functional>

#include "files/system_call.h"
#include "store/commit_mark.h"
#include "store/continuity.h"
#include "store/differences.h"
#include "store/folder.h"

namespace driftway {
namespace fs = std::filesystem;

namespace store {
namespace {

using sqlite::Connection;

constexpr std::size_t kRewrittenBytes = 4096;  // The kernel's smallest page.
// The write-ahead log's length from which a compaction is worth its three syncs, and from which a commit makes one
// first.
constexpr int kPagesWorthCompaction = (4 << 20) / kPageBytes;
constexpr int kMostLogPages = (128 << 20) / kPageBytes;

// A process whose sync failed or never returned may have left a commit that is only in the kernel's memory, perhaps
// marked as written. This writes and syncs it anew, before anything is done on the strength of it. A compaction would
// do that too, but only once no reader holds a snapshot.
// A page that cannot be read is not in that memory, and is passed over. SQLite reports it if it is in use.
void rewrite_log(const fs::path& folder) {
  const fs::path path = folder / kLogFile;
  if (!fs::exists(path)) return;
  const Descriptor descriptor = open_path(path, O_RDWR);
  const auto end = static_cast<off_t>(fs::file_size(path));
  Bytes piece(kRewrittenBytes);
  for (off_t at = 0;;) {
    const ssize_t size = pread(descriptor, piece.data(), piece.size(), at);
    if (size == 0) break;
    if (size < 0 && errno == EIO && at < end) {
      at += kRewrittenBytes;
      continue;
    }
    expect(size > 0 && pwrite(descriptor, piece.data(), size, at) == size, "rewrite", path);
    at += size;
  }
  expect(fdatasync(descriptor) == 0, "sync", path);
}

class SqliteStore final : public Store {
 public:
  SqliteStore(const fs::path& folder, LostWrites lost_writes, Copies copies) : folder_(folder) {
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
    commits_ = std::max(read_commit_mark(folder / kMarkFile).value_or(0), counted_commits(*writer_));
    if (stamp_.emplace(read_stamp(*writer_, folder, commits_)).vouches()) {
      stamp_->set(commits_);
    } else if (copies == Copies::kRefuse && lost_writes == LostWrites::kRefuse) {
      throw Copied("{} may be a copy or a restored backup", folder.string());
    }
    needs_new_id_ = !stamp_->vouches() || lost_writes == LostWrites::kAccept;
    mark_.emplace(folder / kMarkFile);
    // What a crash left ahead of the mark is about to be acted on. But a loss must show until the next commit.
    if (lost_writes == LostWrites::kRefuse) mark_->set(commits_);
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
    readers_ = open_archive(folder);
    writer_->checkpoint_on_close(true);
  }

  std::optional<Bytes> get(const Key& key) const override { return readers_->get(key); }
  std::size_t bases_of(const Key& key) const override { return readers_->bases_of(key); }

  void commit(std::span<const Write> writes) override {
    if (log_pages_ >= kMostLogPages) compact();
    transact([&] { write_all(*writer_, writes); });
    add_runs_of(writes, written_runs_);
  }

  void compact() override {
    transact([&] {
      shrink(*writer_, std::exchange(written_runs_, {}));
      delete_erased(*writer_);
    });
    if (log_pages_ >= kPagesWorthCompaction) write([&] { writer_->checkpoint(); });
  }

 private:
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
      count_commit(*writer_, ++commits_);
      if (std::exchange(needs_new_id_, false)) stamp_->change_id(give_new_id(*writer_));
      writer_->execute("COMMIT");
      mark_->set(commits_);
      stamp_->set(commits_);
    });
  }

  Folder folder_;
  std::unique_ptr<Connection> writer_;
  std::optional<CommitMark> mark_;
  std::optional<FolderStamp> stamp_;
  std::unique_ptr<Archive> readers_;
  std::uint32_t commits_ = 0;
  bool needs_new_id_ = false;
  int log_pages_ = 0;
  Runs written_runs_;
  bool failed_ = false;
};

}  // namespace
}  // namespace store

void create_store(const fs::path& folder, std::span<const Write> first) {
  store::make_synced_folder(folder);
  const store::Folder held(folder);
  held.lock();
  if (store_exists(folder)) throw Error("{} already holds a store", folder.string());

  StampedStore draft{.file = folder / "draft.sqlite"};
  fs::remove(draft.file);
  {
    sqlite::Connection connection(draft.file, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE);
    store::create_entries(connection);
    connection.execute("BEGIN IMMEDIATE");
    store::write_all(connection, first);
    draft.id = store::give_new_id(connection);
    store::count_commit(connection, 0);
    // Done in place, the change of mode could leave a journal after a crash, which no reader can roll back.
    connection.execute("COMMIT; PRAGMA journal_mode = WAL");
  }
  FolderStamp(folder / store::kStampFolder, draft).set(0);  // First, or a crash would leave what looks like a copy.
  fs::rename(draft.file, folder / store::kFile);
  held.sync();
}

std::unique_ptr<Store> open_store(const fs::path& folder, LostWrites lost_writes, Copies copies) {
  return std::make_unique<store::SqliteStore>(folder, lost_writes, copies);
}

}  // namespace driftway
