// The one table in which SQLite holds a store's values. Every function throws Damaged or Error, naming the file.
#pragma once

#include "log/archive.h"
#include "store/sqlite.h"

namespace driftway::store {

inline constexpr int kPageBytes = 64 << 10;  // The largest there is: a value may take one disk operation for each.

void create_entries(sqlite::Connection& empty);
std::unique_ptr<sqlite::Connection> connect(const std::filesystem::path& folder, int flags,
                                            std::uint8_t format = kFormatVersion);

std::optional<Bytes> value_of(sqlite::Connection& connection, const Key& key, std::uint8_t format = kFormatVersion);
std::size_t count_bases(sqlite::Connection& connection, const Key& key);  // As Archive::bases_of.
std::optional<Epoch> epoch_of_newest_state(sqlite::Connection& connection);

// Inside a transaction. An erased value keeps its space until delete_erased.
void write_all(sqlite::Connection& connection, std::span<const Write> writes);
void delete_erased(sqlite::Connection& connection);  // Only after `shrink`, since others may rest on them.
void repack(sqlite::Connection& connection, const Key& key, ByteView stored);

// A value is found through the index, which has no checksums, and a vote that is not found looks like one that was
// never cast. So this looks up every row since the newest state, which are those of the open epoch.
void check_open_epoch_is_indexed(sqlite::Connection& connection);
void check_every_value(sqlite::Connection& connection);

}  // namespace driftway::store
