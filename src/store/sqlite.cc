#include "store/sqlite.h"

#include <cstring>
#include <system_error>

#include "files/system_call.h"
#include "store/sqlite_store.h"

namespace driftway::sqlite {
namespace {

constexpr int kLongestLockWaitMs = 10'000;
// From SQLite's file formats.
constexpr int kWriteVersionOffset = 18;
constexpr int kNewestWriteVersion = 2;
constexpr int kIndexRegionBytes = 32 << 10;
constexpr int kIndexHeaderBytes = 48;

}  // namespace

Connection::Connection(std::filesystem::path file, int open_flags, const char* vfs) : file_(std::move(file)) {
  sqlite3* opened = nullptr;
  // An absolute path is never taken for a URI.
  const int result =
      sqlite3_open_v2(std::filesystem::absolute(file_).c_str(), &opened, open_flags | SQLITE_OPEN_NOMUTEX, vfs);
  handle_.reset(opened);
  check(result);
  sqlite3_busy_timeout(opened, kLongestLockWaitMs);
}

void Connection::execute(const char* script) {
  errno = 0;
  check(sqlite3_exec(handle(), script, nullptr, nullptr, nullptr));
}

std::string Connection::ask(const char* query) {
  Query asked(*this, query);
  return asked.next_row() ? std::string(text_of(asked.bytes(0))) : "";
}

Bytes Connection::first_bytes(std::int64_t row, std::size_t most) {
  sqlite3_blob* opened = nullptr;
  errno = 0;
  check(sqlite3_blob_open(handle(), "main", "entries", "value", row, 0, &opened));
  const std::unique_ptr<sqlite3_blob, int (*)(sqlite3_blob*)> blob(opened, sqlite3_blob_close);
  Bytes bytes(std::min<std::size_t>(most, sqlite3_blob_bytes(opened)));
  if (!bytes.empty()) check(sqlite3_blob_read(opened, bytes.data(), static_cast<int>(bytes.size()), 0));
  return bytes;
}

sqlite3_file& Connection::main_file() const {
  sqlite3_file* file = nullptr;
  check(sqlite3_file_control(handle(), "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file)));
  return *file;
}

bool Connection::has_writable_header() const {
  sqlite3_file& file = main_file();
  std::uint8_t version = 0;  // If it cannot be read, the first query says why.
  file.pMethods->xRead(&file, &version, 1, kWriteVersionOffset);
  return version <= kNewestWriteVersion;
}

void Connection::checkpoint() {
  int frames = 0;
  int copied = 0;
  const int result = sqlite3_wal_checkpoint_v2(handle(), "main", SQLITE_CHECKPOINT_PASSIVE, &frames, &copied);
  if (result != SQLITE_BUSY) check(result);
  // SQLite syncs only when it has copied the whole log, but reads whatever it has copied from the main file.
  if (copied == frames) return;
  sqlite3_file& file = main_file();
  expect(file.pMethods->xSync(&file, SQLITE_SYNC_NORMAL) == SQLITE_OK, "sync", file_);
}

void Connection::checkpoint_on_close(bool wanted) {
  check(sqlite3_db_config(handle(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, wanted ? 0 : 1, nullptr));
}

// SQLite recovers whenever the two copies of the index's header differ, as when a writer has died between them.
void Connection::rebuild_log_index() {
  constexpr const char* kAnyRead = "PRAGMA schema_version";
  ask(kAnyRead);
  sqlite3_file& file = main_file();
  volatile void* index = nullptr;
  const int result = file.pMethods->xShmMap(&file, 0, kIndexRegionBytes, 0, &index);
  expect(result == SQLITE_OK && index != nullptr, "map the index of", file_);
  std::memset(const_cast<void*>(index), 0, kIndexHeaderBytes);
  ask(kAnyRead);
}

std::string Connection::words_for_damage(std::string_view cause) const {
  return fmt::format(
      "{} is damaged: {}. Start the node once with --recover, which keeps the store only if it is sound, and catches "
      "up",
      file_.string(), cause);
}

void Connection::damaged(std::string_view cause) const { throw Damaged("{}", words_for_damage(cause)); }

void Connection::check(int result) const {
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return;
  const int system_error = errno;  // sqlite3_system_errno misses a failure inside COMMIT.
  const char* message = sqlite3_errmsg(handle());
  const int detail = sqlite3_extended_errcode(handle());
  // SQLite calls a failed read corruption. A bad sector gives one, but so does a disk that has only gone away.
  if (detail == SQLITE_IOERR_CORRUPTFS || detail == SQLITE_IOERR_READ ||
      (result == SQLITE_CORRUPT && (system_error == EIO || system_error == ENXIO))) {
    throw Unreadable("cannot read {}: {}. Check the disk, and start the node again as usual", file_.string(),
                     std::generic_category().message(system_error));
  }
  // Our statements are fixed, so SQLITE_ERROR means that the file no longer has the table that they name.
  if (result == SQLITE_CORRUPT || result == SQLITE_NOTADB || result == SQLITE_ERROR) damaged(message);
  if (result == SQLITE_FULL) {
    throw Error("cannot write {}: the disk is full. Nothing is lost: free some space and start the node again",
                file_.string());
  }
  const bool is_systems = (result == SQLITE_IOERR || result == SQLITE_CANTOPEN) && system_error != 0;
  throw Error("cannot {} {}: {}", detail == SQLITE_IOERR_FSYNC ? "sync" : "use", file_.string(),
              is_systems ? std::generic_category().message(system_error) : message);
}

Query::Query(Connection& connection, const char* text) : connection_(connection) {
  sqlite3_stmt* prepared = nullptr;
  errno = 0;
  connection_.check(sqlite3_prepare_v2(connection_.handle(), text, -1, &prepared, nullptr));
  statement_.reset(prepared);
}

Query& Query::bind(std::int64_t number) {
  connection_.check(sqlite3_bind_int64(statement_.get(), ++bound_, number));
  return *this;
}

Query& Query::bind(ByteView bytes) {
  connection_.check(sqlite3_bind_blob64(statement_.get(), ++bound_, bytes.data(), bytes.size(), SQLITE_STATIC));
  return *this;
}

bool Query::next_row() {
  errno = 0;
  const int result = sqlite3_step(statement_.get());
  connection_.check(result);
  return result == SQLITE_ROW;
}

std::int64_t Query::number(int column) const { return sqlite3_column_int64(statement_.get(), column); }

ByteView Query::bytes(int column) const {
  const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_.get(), column));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

}  // namespace driftway::sqlite
