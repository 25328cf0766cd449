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

// An epoch with over two entries has one more, from which any one of the others can be made again.
Key parity_key_of(Key key) {
  key.slot = UINT32_MAX;
  return key;
}

void add_to_parity(Bytes& parity, ByteView bytes) {
  parity.resize(std::max(parity.size(), bytes.size()));
  std::ranges::transform(bytes, parity, parity.begin(), std::bit_xor<std::uint8_t>());
}

Bytes with_length(ByteView packed) { return encode(Bytes(packed.begin(), packed.end())); }

void put_entry(sqlite::Connection& connection, const Write& write) {
  const Bytes name = encode(write.key);
  sqlite::Query(connection, "DELETE FROM entries WHERE key = ?").bind(name).next_row();
  if (!write.value) return;
  const Bytes packed = pack_value(write.key, *write.value);
  sqlite::Query(connection, "INSERT INTO entries VALUES (?, ?)").bind(name).bind(packed).next_row();
}

// Each entry is checked, so that a damaged one cannot spoil the parity that would mend it.
std::optional<Bytes> parity_of(sqlite::Connection& connection, const Key& parity_key) {
  const Bytes first = encode(Key{parity_key.table, parity_key.epoch});
  const Bytes end = encode(parity_key);
  sqlite::Query entries(connection, "SELECT key, value FROM entries WHERE key >= ? AND key < ?");
  Bytes parity;
  std::size_t count = 0;
  for (entries.bind(first).bind(end); entries.next_row(); ++count) {
    unpack_value(decode<Key>(entries.bytes(0)), entries.bytes(1));
    add_to_parity(parity, with_length(entries.bytes(1)));
  }
  return count > 2 ? std::optional(std::move(parity)) : std::nullopt;
}

// Empty if another of the epoch's entries is lost too, or a release that keeps no parity has changed one.
std::optional<Write> mended_entry(sqlite::Connection& connection, const Key& lost,
                                  const std::map<Key, std::int64_t>& sound_rows, FailedReads failed_reads) {
  std::optional<Write> entry;
  salvage(failed_reads, [&] {
    Bytes parity;
    for (const auto& [key, row] : sound_rows) {
      sqlite::Query query(connection, "SELECT value FROM entries WHERE rowid = ?");
      require(query.bind(row).next_row(), "an entry has gone");
      const ByteView packed = query.bytes(0);
      add_to_parity(parity, key == parity_key_of(key) ? unpack_value(key, packed) : with_length(packed));
    }
    entry = {lost, unpack_value(lost, Reader(parity).get<Bytes>())};
  });
  return entry;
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

void write_indexed(sqlite::Connection& connection, std::span<const Write> writes) try {
  connection.execute("BEGIN IMMEDIATE");
  std::set<Key> parity_keys;
  for (const Write& write : writes) {
    put_entry(connection, write);
    parity_keys.insert(parity_key_of(write.key));
  }
  for (const Key& key : parity_keys) put_entry(connection, {key, parity_of(connection, key)});
  connection.execute("COMMIT");
} catch (const std::exception&) {  // At once, or a rebuild would read the new entries beside the old parity.
  sqlite3_exec(connection.handle(), "ROLLBACK", nullptr, nullptr, nullptr);
  throw;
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
  std::map<Epoch, std::vector<Write>> mended;
  for (const Key& key : lost) {
    if (sound.contains(key) || key == parity_key_of(key) || !by_epoch.contains(key.epoch)) continue;
    std::optional<Write> entry = mended_entry(from, key, by_epoch.at(key.epoch), failed_reads);
    entry ? mended[key.epoch].push_back(std::move(*entry)) : void(by_epoch.erase(key.epoch));
  }
  for (const auto& [epoch, entries] : by_epoch) {
    std::vector<Write> writes;
    for (const auto& [key, row] : entries) {
      if (std::optional<Write> entry = sound_entry(from, row, {key}, failed_reads)) writes.push_back(std::move(*entry));
    }
    if (writes.size() != entries.size()) continue;
    std::ranges::move(mended[epoch], std::back_inserter(writes));
    write_indexed(to, writes);
  }
}

}  // namespace driftway::store
