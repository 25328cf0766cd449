// The little of SQLite that the store needs, with its failures put in an operator's words.
#pragma once

#include <sqlite3.h>

#include <filesystem>
#include <memory>

#include "base/bytes.h"

namespace driftway::sqlite {

inline constexpr const char* kVfsWithoutLocks = "unix-none";

// For one thread at a time. Every method throws Damaged or Error, naming the file.
class Connection {
 public:
  Connection(std::filesystem::path file, int open_flags, const char* vfs = nullptr);

  void execute(const char* script);
  std::string ask(const char* query);                     // The first column of the first row.
  Bytes first_bytes(std::int64_t row, std::size_t most);  // Of an entry's value. A query would read all of it.
  void check(int result) const;
  std::string words_for_damage(std::string_view cause) const;
  [[noreturn]] void damaged(std::string_view cause) const;
  sqlite3* handle() const { return handle_.get(); }

  bool has_writable_header() const;  // SQLite reads a file whose header forbids writing without complaint.

  // Copies to the main file as much of the write-ahead log as readers allow, waiting for none, and syncs it.
  void checkpoint();
  void checkpoint_on_close(bool wanted);
  void rebuild_log_index();  // From the log itself, as after a crash. The next checkpoint then copies every page.

 private:
  sqlite3_file& main_file() const;

  std::filesystem::path file_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> handle_{nullptr, sqlite3_close};
};

// One run of a statement. What is bound must outlive it, and a column's bytes last until the next row.
class Query {
 public:
  Query(Connection& connection, const char* text);

  Query& bind(std::int64_t number);
  Query& bind(ByteView bytes);
  bool next_row();
  std::int64_t number(int column) const;
  ByteView bytes(int column) const;

 private:
  Connection& connection_;
  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_{nullptr, sqlite3_finalize};
  int bound_ = 0;
};

}  // namespace driftway::sqlite
