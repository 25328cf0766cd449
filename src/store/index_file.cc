#include "store/index_file.h"

#include <sys/stat.h>

#include <atomic>
#include <map>
#include <mutex>

#include "store/sqlite.h"
#include "store/sqlite_store.h"
#include "store/stored_value.h"

namespace driftway {
namespace {

// This keeps the write-ahead log's index on the heap. If that were a mapped file, cutting it would crash the node.
constexpr const char* kVfsOfOneProcess = "unix-excl";

std::unique_ptr<sqlite::Connection> connect_to_index(const std::filesystem::path& file) {
  auto connection =
      std::make_unique<sqlite::Connection>(file, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, kVfsOfOneProcess);
  connection->execute(
      "PRAGMA busy_timeout = 1000; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;"
      "PRAGMA journal_size_limit = 8388608;"
      "CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL)");
  return connection;
}

std::optional<Bytes> read_indexed(sqlite::Connection& connection, const Key& key) {
  const Bytes name = encode(key);
  sqlite::Query query(connection, "SELECT value FROM entries WHERE key = ?");
  return query.bind(name).next_row() ? std::optional(unpack_value(key, query.bytes(0))) : std::nullopt;
}

void write_indexed(sqlite::Connection& connection, std::span<const Write> writes) {
  if (sqlite3_get_autocommit(connection.handle()) == 0) connection.execute("ROLLBACK");  // The last one failed.
  connection.execute("BEGIN IMMEDIATE");
  for (const auto& [key, value] : writes) {
    const Bytes name = encode(key);
    sqlite::Query(connection, "DELETE FROM entries WHERE key = ?").bind(name).next_row();
    if (!value) continue;
    const Bytes packed = pack_value(key, *value);
    sqlite::Query(connection, "INSERT INTO entries VALUES (?, ?)").bind(name).bind(packed).next_row();
  }
  connection.execute("COMMIT");
}

// An epoch's entries make sense only together, so it copies all of them or none.
void copy_sound_epochs(sqlite::Connection& from, sqlite::Connection& to) {
  std::map<Epoch, std::vector<Key>> by_epoch;
  try {
    for (sqlite::Query all(from, "SELECT key FROM entries"); all.next_row();) {
      const auto key = decode<Key>(all.bytes(0));
      by_epoch[key.epoch].push_back(key);
    }
  } catch (const Error&) {
    return;
  }
  for (const auto& [epoch, keys] : by_epoch) {
    std::vector<Write> writes;
    try {
      for (const Key& key : keys) {
        writes.push_back({key, read_indexed(from, key)});
        require(writes.back().value.has_value(), "an entry is missing");
      }
    } catch (const Error&) {
      continue;
    }
    write_indexed(to, writes);
  }
}

class IndexFile final : public Store {
 public:
  explicit IndexFile(const std::filesystem::path& file) : name_(file) {}

  std::optional<Bytes> get(const Key& key) const override {
    std::optional<Bytes> value;
    use(reader_, [&](sqlite::Connection& connection) { value = read_indexed(connection, key); });
    return value;
  }

  void commit(std::span<const Write> writes) override {
    use(writer_, [&](sqlite::Connection& connection) {
      if (stamps() != stamps_) throw Damaged("something else has changed it");
      try {
        write_indexed(connection, writes);
      } catch (const Error&) {
        note_sizes();
        throw;
      }
      note_sizes();
    });
  }

  void compact() override {
    if (!is_damaged_ && (!is_open_ || stamps() == stamps_)) return;
    const std::string fresh = name_ + ".new";
    for (const char* suffix : {"", "-wal"}) std::filesystem::remove(fresh + suffix);
    if (const auto copy = connect_to_index(fresh); is_open_) {
      copy_sound_epochs(*writer_.connection, *copy);  // A file that was deleted is still open.
      copy->checkpoint();
    }
    const std::scoped_lock lock(reader_.mutex, writer_.mutex);
    is_open_ = false;
    reader_.connection.reset();
    writer_.connection.reset();
    if (std::filesystem::exists(name_)) {
      std::filesystem::remove(name_ + ".damaged");
      std::filesystem::rename(name_, name_ + ".damaged");
    }
    std::filesystem::remove(name_ + "-wal");
    std::filesystem::rename(fresh, name_);
    is_damaged_ = false;
    throw Error("{} was deleted or damaged, and is made again from what is left of it and from the log", name_);
  }

 private:
  // Readers have a connection of their own, so that none waits for the disk to take a commit.
  struct Line {
    std::mutex mutex;
    std::unique_ptr<sqlite::Connection> connection;
  };
  using Stamps = std::array<std::pair<ino_t, off_t>, 2>;

  // SQLite would go on writing to a file that has lost its name, or its contents.
  Stamps stamps() const {
    const auto stamp_of = [](const std::string& file) {
      struct stat found{};
      stat(file.c_str(), &found);
      return std::pair(found.st_ino, found.st_size);
    };
    return {stamp_of(name_), stamp_of(name_ + "-wal")};
  }

  // Not the inodes, since a file may have lost its name during the write.
  void note_sizes() {
    const Stamps now = stamps();
    for (std::size_t file = 0; file < now.size(); ++file) stamps_.at(file).second = now.at(file).second;
  }

  void open() const {
    const std::scoped_lock lock(reader_.mutex, writer_.mutex);
    if (is_open_) return;
    if (std::filesystem::is_directory(name_)) throw Damaged("it is a folder");
    writer_.connection = connect_to_index(name_);
    reader_.connection = connect_to_index(name_);
    stamps_ = stamps();
    is_open_ = true;
  }

  void use(Line& line, const std::function<void(sqlite::Connection&)>& action) const try {
    std::unique_lock lock(line.mutex);
    while (!is_open_) {
      lock.unlock();
      open();
      lock.lock();
    }
    action(*line.connection);
  } catch (const Damaged&) {
    fail_as_damaged();
  } catch (const Unreadable&) {
    fail_as_damaged();
  } catch (const Invalid&) {
    fail_as_damaged();
  }

  [[noreturn]] void fail_as_damaged() const {
    is_damaged_ = true;
    throw Error("{} is damaged, and will be made again", name_);
  }

  std::string name_;
  mutable Line reader_;
  mutable Line writer_;
  mutable std::atomic<bool> is_open_ = false;  // Changed under both lines' locks.
  mutable std::atomic<bool> is_damaged_ = false;
  mutable Stamps stamps_;  // As this process last left the files. Only the writer's once they are open.
};

}  // namespace

std::unique_ptr<Store> open_index_file(const std::filesystem::path& file) { return std::make_unique<IndexFile>(file); }

}  // namespace driftway
