// The one table of an index file (index_file.h). Only values have checksums. But SQLite holds each key twice, in the
// table and in its own index, so damage to either shows in the other.
#pragma once

#include <set>

#include "log/archive.h"
#include "store/sqlite.h"

namespace driftway::store {

std::unique_ptr<sqlite::Connection> connect_to_index(const std::filesystem::path& file);
std::optional<Bytes> read_indexed(sqlite::Connection& connection, const Key& key);
void write_indexed(sqlite::Connection& connection, std::span<const Write> writes);

std::set<Key> checked_keys(sqlite::Connection& connection);  // Throws Invalid if the two copies differ.

enum class FailedReads : std::uint8_t { kThrow, kCountAsDamage };

// An epoch's entries make sense only together, so it copies all of them or none. A parity mends the loss of one.
void copy_sound_epochs(sqlite::Connection& from, sqlite::Connection& to, FailedReads failed_reads);

}  // namespace driftway::store
