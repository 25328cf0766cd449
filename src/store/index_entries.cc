#include "store/index_entries.h"

#include <functional>
#include <map>

#include "log/store_errors.h"
#include "store/stored_value.h"

namespace driftway::store {
namespace {

// This keeps the write-ahead log's index on the heap. If that were a mapped file, cutting it would crash the node.
constexpr const char* kVfsOfOneProcess = "unix-excl";

constexpr const char* kKeysInTheTable = "SELECT rowid, key FROM entries NOT INDEXED";
constexpr const char* kKeysInTheIndex = "SELECT rowid, key FROM entries INDEXED BY sqlite_autoindex_entries_1";

using KeysByRow = std::map<std::int64_t, std::set<Key>>;

void add_keys(sqlite::Connection& connection, const char* query, KeysByRow& keys) {
  for (sqlite::Query all(connection, query); all.next_row();) keys[all.number(0)].insert(decode<Key>(all.bytes(1)));
}

// False if what it reads is lost.
bool salvage(FailedReads failed_reads, const std::function<void()>& read) try {
  read();
  return true;
} catch (const Damaged&) {
  return false;
} catch (const Invalid&) {
  return false;
} catch (const Error&) {
  if (failed_reads == FailedReads::kThrow) throw;
  return false;
}

// Under the key that its checksum bears out, if any.
std::optional<Write> sound_entry(sqlite::Connection& connection, std::int64_t row, const std::set<Key>& keys,
                                 FailedReads failed_reads) {
  std::optional<Write> entry;
  for (const Key& key : keys) {
    salvage(failed_reads, [&] {
      sqlite::Query query(connection, "SELECT value FROM entries WHERE rowid = ?");
      if (query.bind(row).next_row()) entry = {key, unpack_value(key, query.bytes(0))};
    });
  }
  return entry;
}

}  // namespace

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

std::set<Key> checked_keys(sqlite::Connection& connection) {
  KeysByRow in_table;
  KeysByRow in_index;
  add_keys(connection, kKeysInTheTable, in_table);
  add_keys(connection, kKeysInTheIndex, in_index);
  require(in_table == in_index, "its keys are not those of its index");
  std::set<Key> keys;
  for (auto& [row, key] : in_table) keys.merge(key);
  return keys;
}

void copy_sound_epochs(sqlite::Connection& from, sqlite::Connection& to, FailedReads failed_reads) {
  KeysByRow rows;
  bool has_every_key = false;
  for (const char* query : {kKeysInTheTable, kKeysInTheIndex}) {
    has_every_key |= salvage(failed_reads, [&] { add_keys(from, query, rows); });
  }
  if (!has_every_key) return;
  std::set<Key> lost;
  std::map<Key, std::int64_t> sound;
  for (const auto& [row, keys] : rows) {
    const std::optional<Write> entry = sound_entry(from, row, keys, failed_reads);
    entry ? void(sound.emplace(entry->key, row)) : lost.insert(keys.begin(), keys.end());
  }
  std::map<Epoch, std::map<Key, std::int64_t>> by_epoch;
  for (const auto& entry : sound) by_epoch[entry.first.epoch].insert(entry);
  for (const Key& key : lost) {
    if (!sound.contains(key)) by_epoch.erase(key.epoch);
  }
  for (const auto& [epoch, entries] : by_epoch) {
    std::vector<Write> writes;
    for (const auto& [key, row] : entries) {
      if (std::optional<Write> entry = sound_entry(from, row, {key}, failed_reads)) writes.push_back(std::move(*entry));
    }
    if (writes.size() == entries.size()) write_indexed(to, writes);
  }
}

}  // namespace driftway::store
