// A table with its difference from the one before. That is the body of the hourly refresh file, and all that a node
// needs beside the seal in order to serve clients.
#pragma once

#include <memory>

#include "client/refresh_file.h"
#include "roster/entry.h"

namespace driftway::client {

struct TableUpdate {
  Epoch epoch;
  Bytes table;                // Its canonical bytes.
  std::optional<Epoch> base;  // As a RefreshFile's `oldest_base`,
  Bytes packed;               // and its `packed`.
};

// In both, `base` is null if there is no earlier table.
std::shared_ptr<const TableUpdate> update_to(const TableUpdate* base, Bytes table);
// Throws Invalid unless the file leads to the table that its statement names. It does not check the seal. The
// difference is made anew, since many deltas lead to one table, and a sender could choose a long one. A caller that
// knows how many `rows` the table has spends no more on a false one than on such a table.
std::shared_ptr<const TableUpdate> update_by(const TableUpdate* base, const RefreshFile& file,
                                             std::size_t rows = kMostRelays);

struct SealedTable {
  AggregateSeal seal;
  std::shared_ptr<const TableUpdate> update;

  Epoch epoch() const { return seal.statement.epoch; }
  RefreshFile file() const { return {.seal = seal, .oldest_base = update->base, .packed = update->packed}; }
};

}  // namespace driftway::client
