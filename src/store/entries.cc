#include "store/entries.h"

#include <unistd.h>

#include <ranges>

#include "frozen/format1/door.h"
#include "store/folder.h"
#include "store/sqlite_store.h"
#include "store/stored_value.h"
#include "store/whole_page_vfs.h"

namespace driftway::store {
namespace {

namespace fs = std::filesystem;
using sqlite::Connection;
using sqlite::Query;

constexpr std::string_view kApplicationId = "1146243412";  // "DRIT"
constexpr const char* kLostAValue = "its index has lost a value";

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

Query& bind_key(Query& query, const Key& key) {
  return query.bind(static_cast<std::int64_t>(key.table)).bind(key.epoch.value).bind(key.slot);
}

using Name = std::array<std::int64_t, 3>;
Name name_in(const Query& row) { return {row.number(0), row.number(1), row.number(2)}; }

// With their rows, the nearest first. Throws Invalid.
std::vector<std::pair<Key, std::int64_t>> bases_under(Connection& connection, const Key& key, ByteView stored) {
  std::vector<std::pair<Key, std::int64_t>> bases;
  for (std::optional<Epoch> later = base_of(stored); later;) {
    const Key base{key.table, *later};
    Query find(connection, "SELECT rowid FROM entries WHERE (kind, epoch, slot) = (?, ?, ?)");
    require(base > (bases.empty() ? key : bases.back().first) && bind_key(find, base).next_row(),
            "the value that it rests on is missing");
    bases.emplace_back(base, find.number(0));
    later = base_of(connection.first_bytes(find.number(0), kStoredHeadBytes));
  }
  return bases;
}

// The query that found `stored` is still open, so its bases are read from the same snapshot. They may be marked as
// erased.
Bytes checked_value(Connection& connection, const Key& key, ByteView stored, std::uint8_t format) {
  try {
    const auto bases = bases_under(connection, key, stored);
    if (bases.empty()) return unpack_value(key, stored, format);
    Bytes value;
    for (const auto& [base, row] : std::views::reverse(bases)) {
      Query read(connection, "SELECT value FROM entries WHERE rowid = ?");
      read.bind(row).next_row();
      value = unpack_difference(base, read.bytes(0), value);
    }
    return unpack_difference(key, stored, value);
  } catch (const Invalid& cause) {
    throw RottenValue("{}", connection.words_for_damage(fmt::format(
                                "table {}, epoch {}: {}", static_cast<int>(key.table), key.epoch.value, cause.what())));
  }
}

// A comparison would pass over an entry whose damage has made a NULL of it, so this comes first and ends the query.
void are_numbers(sqlite3_context* call, int count, sqlite3_value** values) {
  const auto is_number = [](sqlite3_value* value) { return sqlite3_value_type(value) == SQLITE_INTEGER; };
  std::all_of(values, values + count, is_number) ? sqlite3_result_int(call, 1)
                                                 : sqlite3_result_error(call, kLostAValue, -1);
}

// The index has no checksums, and a search that a damaged entry hides or misleads always ends beside that entry. So a
// key is absent only if the entries on each side of its place are in order, and the nearest have the keys of their
// rows.
void check_absence(Connection& connection, const Key& key) {
  constexpr const char* kEntries = "SELECT kind, epoch, slot, rowid FROM entries WHERE are_numbers(kind, epoch, slot)";
  static const std::string kFirst = fmt::format("{} ORDER BY 1, 2, 3", kEntries);
  static const std::string kBefore =
      fmt::format("{} AND (kind, epoch, slot) < (?, ?, ?) ORDER BY 1 DESC, 2 DESC, 3 DESC", kEntries);
  static const std::string kAfter = fmt::format("{} AND (kind, epoch, slot) > (?, ?, ?) ORDER BY 1, 2, 3", kEntries);
  const auto begins_soundly = [&](Query& entry, auto in_order) {
    const Name name = name_in(entry);
    Query row(connection, "SELECT kind, epoch, slot FROM entries NOT INDEXED WHERE rowid = ?");
    return row.bind(entry.number(3)).next_row() && name_in(row) == name &&
           (!entry.next_row() || in_order(name, name_in(entry)));
  };
  Query first(connection, kFirst.c_str());  // While it is open, the others read the same snapshot.
  if (!first.next_row()) return;
  Query before(connection, kBefore.c_str());
  Query after(connection, kAfter.c_str());
  // A search backward ends at a kind that is NULL, as if the index began there.
  const bool is_sound = (bind_key(before, key).next_row()
                             ? begins_soundly(before, std::greater{})
                             : name_in(first) >= Name{std::to_underlying(key.table), key.epoch.value, key.slot}) &&
                        (!bind_key(after, key).next_row() || begins_soundly(after, std::less{}));
  if (!is_sound) connection.damaged(kLostAValue);
}

// The folder may be a stranger's, and none of its SQL may run.
void turn_off_stored_sql(Connection& connection) {
  for (const int feature : {SQLITE_DBCONFIG_ENABLE_VIEW, SQLITE_DBCONFIG_ENABLE_TRIGGER}) {
    connection.check(sqlite3_db_config(connection.handle(), feature, 0, nullptr));
  }
}

}  // namespace

void create_entries(Connection& empty) {
  turn_off_stored_sql(empty);
  empty.execute(fmt::format("PRAGMA page_size = {}; PRAGMA journal_mode = MEMORY; PRAGMA synchronous = FULL;"
                            "PRAGMA application_id = {}; PRAGMA user_version = {};"
                            "CREATE TABLE entries (kind INTEGER, epoch INTEGER, slot INTEGER, value BLOB,"
                            "                      PRIMARY KEY (kind, epoch, slot))",
                            kPageBytes, kApplicationId, kFormatVersion)
                    .c_str());
}

std::unique_ptr<Connection> connect(const fs::path& folder, int flags, std::uint8_t format) {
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
  turn_off_stored_sql(*connection);
  connection->check(sqlite3_create_function(connection->handle(), "are_numbers", -1, SQLITE_UTF8, nullptr, are_numbers,
                                            nullptr, nullptr));
  if (!connection->has_writable_header()) connection->damaged("its header is not a store's");
  if (connection->ask("PRAGMA application_id") != kApplicationId) connection->damaged("it is not a node's store");
  if (const std::string found = connection->ask("PRAGMA user_version"); found != std::to_string(format)) {
    if (found == std::to_string(format1::kFormat)) {
      throw Error(
          "{} holds a store of format 1, which only `recompute` and `export` read, with its own genesis. "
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

std::optional<Bytes> value_of(Connection& connection, const Key& key, std::uint8_t format) {
  Query find(connection, kGet);
  if (bind_key(find, key).next_row()) return checked_value(connection, key, find.bytes(0), format);
  check_absence(connection, key);
  return std::nullopt;
}

std::size_t count_bases(Connection& connection, const Key& key) try {
  Query find(connection, kGet);
  return bind_key(find, key).next_row() ? bases_under(connection, key, find.bytes(0)).size() : 0;
} catch (const Invalid& cause) {
  connection.damaged(cause.what());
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

void delete_erased(Connection& connection) { connection.execute(kDeleteMarked); }

// It keeps the row's place, by which check_open_epoch_is_indexed goes.
void repack(Connection& connection, const Key& key, ByteView stored) {
  Query update(connection, "UPDATE entries SET value = ?4 WHERE (kind, epoch, slot) = (?1, ?2, ?3)");
  bind_key(update, key).bind(stored).next_row();
}

std::optional<Epoch> epoch_of_newest_state(Connection& connection) {
  Query newest(connection, "SELECT epoch FROM entries WHERE kind = ? ORDER BY epoch DESC LIMIT 1");
  if (!newest.bind(static_cast<std::int64_t>(Table::kState)).next_row()) return std::nullopt;
  return Epoch{static_cast<std::uint32_t>(newest.number(0))};
}

void check_open_epoch_is_indexed(Connection& connection) {
  const auto state = static_cast<std::int64_t>(Table::kState);
  const std::optional<Epoch> open = epoch_of_newest_state(connection);
  for (Query row(connection, "SELECT kind, epoch, slot, rowid FROM entries NOT INDEXED ORDER BY rowid DESC");
       row.next_row();) {
    Query find(connection, "SELECT rowid FROM entries WHERE (kind, epoch, slot) = (?, ?, ?)");
    find.bind(row.number(0)).bind(row.number(1)).bind(row.number(2));
    if (!find.next_row() || find.number(0) != row.number(3)) connection.damaged(kLostAValue);
    if (row.number(0) == state && open && row.number(1) == open->value) return;
  }
}

void check_every_value(Connection& connection) {
  if (connection.ask("PRAGMA integrity_check(1)") != "ok") connection.damaged("its pages are inconsistent");
  for (Query all(connection, "SELECT kind, epoch, slot, value FROM entries WHERE kind >= 0"); all.next_row();) {
    const Key key{static_cast<Table>(all.number(0)),
                  {static_cast<std::uint32_t>(all.number(1))},
                  static_cast<std::uint32_t>(all.number(2))};
    checked_value(connection, key, all.bytes(3), kFormatVersion);
  }
}

}  // namespace driftway::store
