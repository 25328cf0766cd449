#include "store/index_file.h"

#include <mutex>

#include "store/sqlite.h"
#include "store/sqlite_store.h"
#include "store/stored_value.h"

namespace driftway {
namespace {

class IndexFile final : public Store {
 public:
  explicit IndexFile(std::filesystem::path file) : file_(std::move(file)) {}

  std::optional<Bytes> get(const Key& key) const override {
    std::optional<Bytes> value;
    use(reader_, [&](sqlite::Connection& connection) {
      const Bytes name = encode(key);
      sqlite::Query query(connection, "SELECT value FROM entries WHERE key = ?");
      if (query.bind(name).next_row()) value = unpack_value(key, query.bytes(0));
    });
    return value;
  }

  void commit(std::span<const Write> writes) override {
    use(writer_, [&](sqlite::Connection& connection) {
      if (std::exchange(replacements_known_, replacements_) != replacements_) {
        throw Error("{} has just been replaced", file_.string());
      }
      connection.execute("BEGIN IMMEDIATE");
      for (const auto& [key, value] : writes) {
        const Bytes name = encode(key);
        sqlite::Query(connection, "DELETE FROM entries WHERE key = ?").bind(name).next_row();
        if (!value) continue;
        const Bytes packed = pack_value(key, *value);
        sqlite::Query(connection, "INSERT INTO entries VALUES (?, ?)").bind(name).bind(packed).next_row();
      }
      connection.execute("COMMIT");
    });
  }

 private:
  // Readers have a connection of their own, so that none waits for the disk to take a commit.
  struct Line {
    std::mutex mutex;
    std::unique_ptr<sqlite::Connection> connection;
  };

  std::unique_ptr<sqlite::Connection> connected() const {
    const std::lock_guard lock(connecting_);
    auto connection = std::make_unique<sqlite::Connection>(file_, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE);
    connection->execute(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA journal_size_limit = 8388608;"
        "CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL)");
    return connection;
  }

  void use(Line& line, const std::function<void(sqlite::Connection&)>& action) const {
    int replacements_before = 0;
    try {
      const std::lock_guard lock(line.mutex);
      replacements_before = replacements_;
      // A failure closes the connection, which ends any transaction.
      std::unique_ptr<sqlite::Connection> connection = line.connection ? std::move(line.connection) : connected();
      action(*connection);
      line.connection = std::move(connection);
    } catch (const Damaged&) {
      replace(replacements_before);
    } catch (const Invalid&) {
      replace(replacements_before);
    }
  }

  [[noreturn]] void replace(int replacements_before) const {
    const std::scoped_lock lock(reader_.mutex, writer_.mutex);
    const std::string name = file_.string();
    if (replacements_ == replacements_before) {  // Or another thread has seen to it.
      ++replacements_;
      reader_.connection.reset();
      writer_.connection.reset();
      for (const char* suffix : {"-wal", "-shm"}) std::filesystem::remove(name + suffix);
      std::filesystem::rename(name, name + ".damaged");
    }
    throw Error("{} was damaged, and is set aside. A new one is made from the epochs that this node keeps", name);
  }

  std::filesystem::path file_;
  mutable Line reader_;
  mutable Line writer_;
  mutable std::mutex connecting_;
  mutable int replacements_ = 0;  // Changed under both lines' locks.
  int replacements_known_ = 0;    // To the writer.
};

}  // namespace

std::unique_ptr<Store> open_index_file(std::filesystem::path file) {
  return std::make_unique<IndexFile>(std::move(file));
}

}  // namespace driftway
