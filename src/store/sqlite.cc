#include "store/sqlite.h"

#include <system_error>

#include "store/sqlite_store.h"

namespace driftway::sqlite {
namespace {

constexpr int kLongestLockWaitMs = 10'000;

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

void Connection::execute(const char* script) { check(sqlite3_exec(handle(), script, nullptr, nullptr, nullptr)); }

std::string Connection::ask(const char* query) {
  Query asked(*this, query);
  return asked.next_row() ? std::string(text_of(asked.bytes(0))) : "";
}

void Connection::damaged(std::string_view cause) const {
  throw Damaged("{} is damaged: {}. Start the node once with --recover, which sets the file aside and catches up",
                file_.string(), cause);
}

void Connection::check(int result) const {
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return;
  const int system_error = errno;  // sqlite3_system_errno misses a failure inside COMMIT.
  const char* message = sqlite3_errmsg(handle());
  const int detail = sqlite3_extended_errcode(handle());
  // Our statements are fixed, so SQLITE_ERROR means that the file no longer has the table that they name.
  if (result == SQLITE_CORRUPT || result == SQLITE_NOTADB || result == SQLITE_ERROR ||
      detail == SQLITE_IOERR_CORRUPTFS) {
    damaged(message);
  }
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
