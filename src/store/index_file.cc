#include "store/index_file.h"

#include <sys/stat.h>

#include <atomic>
#include <mutex>

#include "store/index_entries.h"
#include "store/sqlite_store.h"

namespace driftway {
namespace store {
namespace {

// With the historian's waits between them, they take over four minutes. A disk that was only away is back by then.
constexpr int kTriesToRead = 10;
constexpr const char* kFinishedCopy = ".mended";

// An earlier copy may be all that is left of older epochs.
std::string unused_name(const std::string& wanted) {
  std::string name = wanted;
  for (int copy = 2; std::filesystem::exists(name); ++copy) name = fmt::format("{}-{}", wanted, copy);
  return name;
}

class IndexFile final : public Store {
 public:
  explicit IndexFile(const std::filesystem::path& file) : name_(file) {}

  std::optional<Bytes> get(const Key& key) const override {
    std::optional<Bytes> value;
    use(reader_, [&](sqlite::Connection& connection) {
      const bool was_written = is_known(key);
      value = read_indexed(connection, key);
      if (!value && was_written && is_known(key)) throw Damaged("it has lost an entry");
    });
    return value;
  }

  void commit(std::span<const Write> writes) override {
    use(writer_, [&](sqlite::Connection& connection) {
      if (stamps() != stamps_) throw Damaged("something else has changed it");
      note_keys(writes, /*is_committed=*/false);
      try {
        write_indexed(connection, writes);
      } catch (const Error&) {
        note_sizes();
        throw;
      }
      note_sizes();
      note_keys(writes, /*is_committed=*/true);
    });
  }

  void compact() override {
    if (has_failed_a_read_ && !is_damaged_) read_again();
    if (!is_damaged_ && failed_tries_ < kTriesToRead && (!is_open_ || stamps() == stamps_)) return;
    const std::string fresh = name_ + ".new";
    for (const char* suffix : {"", "-wal"}) std::filesystem::remove(fresh + suffix);
    {
      const std::scoped_lock lock(writer_.mutex);
      const auto copy = connect_to_index(fresh);
      if (writer_.connection) copy_to(*copy);  // A file that was deleted is still open.
      copy->checkpoint();
    }
    const std::scoped_lock lock(reader_.mutex, writer_.mutex);
    std::filesystem::rename(fresh, name_ + kFinishedCopy);
    is_open_ = false;
    reader_.connection.reset();
    writer_.connection.reset();
    is_damaged_ = has_failed_a_read_ = false;
    failed_tries_ = 0;
    put_any_copy_in_place();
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

  bool is_known(const Key& key) const {
    const std::scoped_lock lock(keys_mutex_);
    return keys_.contains(key);
  }

  // A key is known only while the file certainly has it.
  void note_keys(std::span<const Write> writes, bool is_committed) {
    const std::scoped_lock lock(keys_mutex_);
    for (const Write& write : writes) {
      if (!write.value) keys_.erase(write.key);
      if (write.value && is_committed) keys_.insert(write.key);
    }
  }

  // The file holds what the log has dropped, so it is given up only for a failure that lasts, as a bad sector's does.
  void read_again() try {
    use(writer_, [](sqlite::Connection& connection) {
      for (const Key& key : checked_keys(connection)) read_indexed(connection, key);
    });
    has_failed_a_read_ = false;
    failed_tries_ = 0;
  } catch (const Unreadable&) {
    if (++failed_tries_ < kTriesToRead) throw;
  }

  void copy_to(sqlite::Connection& copy) try {
    copy_sound_epochs(*writer_.connection, copy,
                      failed_tries_ < kTriesToRead ? FailedReads::kThrow : FailedReads::kCountAsDamage);
  } catch (const Error&) {
    ++failed_tries_;
    throw;
  }

  // A finished copy may be all that is left, so whoever next opens the file completes what a failure or a kill cut
  // short.
  void put_any_copy_in_place() const try {
    if (!std::filesystem::exists(name_ + kFinishedCopy)) return;
    const std::string aside = unused_name(name_ + ".damaged");
    for (const char* suffix : {"-wal", ""}) {
      if (std::filesystem::exists(name_ + suffix)) std::filesystem::rename(name_ + suffix, aside + suffix);
    }
    std::filesystem::rename(name_ + kFinishedCopy, name_);
  } catch (const std::filesystem::filesystem_error& failure) {
    throw Error("cannot replace {}: {}. The node tries again by itself", name_, failure.code().message());
  }

  void open() const {
    const std::scoped_lock lock(reader_.mutex, writer_.mutex);
    if (is_open_) return;
    put_any_copy_in_place();
    if (std::filesystem::is_directory(name_)) throw Damaged("it is a folder");
    writer_.connection = connect_to_index(name_);
    reader_.connection = connect_to_index(name_);
    // An old log that a copy has left beside a newer file would be played over it. An empty one replaces it there.
    int keep = 1;
    for (const Line* line : {&reader_, &writer_})
      line->connection->check(
          sqlite3_file_control(line->connection->handle(), "main", SQLITE_FCNTL_PERSIST_WAL, &keep));
    if (!writer_.connection->has_writable_header()) throw Damaged("its header forbids writing");
    const std::scoped_lock keys_lock(keys_mutex_);
    keys_ = checked_keys(*writer_.connection);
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
    has_failed_a_read_ = true;
    throw Unreadable("cannot read {}. Check the disk. The node tries again by itself", name_);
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
  mutable std::atomic<bool> has_failed_a_read_ = false;
  int failed_tries_ = 0;
  mutable std::mutex keys_mutex_;
  mutable std::set<Key> keys_;
  mutable Stamps stamps_;  // As this process last left the files. Only the writer's once they are open.
};

}  // namespace
}  // namespace store

std::unique_ptr<Store> open_index_file(const std::filesystem::path& file) {
  return std::make_unique<store::IndexFile>(file);
}

}  // namespace driftway
