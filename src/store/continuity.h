// Whether a store still has all that its node ever committed. It counts its commits, and the mark (commit_mark.h) and
// the stamp (folder_stamp.h) hold that count outside it.
#pragma once

#include "store/folder_stamp.h"
#include "store/sqlite.h"

namespace driftway::store {

std::uint32_t counted_commits(sqlite::Connection& connection);

// Inside the transaction that it counts.
void count_commit(sqlite::Connection& connection, std::uint32_t commits);

// Inside a transaction, as the store is made, recovered or moved. Its stamp then vouches for no other store, nor for a
// later backup of the one that it was copied from.
std::uint64_t give_new_id(sqlite::Connection& connection);

void check_nothing_is_lost(sqlite::Connection& connection, const std::filesystem::path& folder);  // Throws Damaged.

FolderStamp read_stamp(sqlite::Connection& connection, const std::filesystem::path& folder, std::uint32_t commits);

}  // namespace driftway::store
