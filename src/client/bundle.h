#pragma once

#include "log/aggregate_seal.h"
#include "log/archive.h"

namespace driftway::client {

std::optional<Verdict> load_table(const Archive& archive, Epoch epoch);  // Empty unless it keeps the state and verdict.

// Any epoch's table (log/table.h) with its certificate. For the latest, a RefreshFile is smaller.
struct Bundle {
  std::uint8_t format = kFormatVersion;
  AggregateSeal seal;
  std::optional<Digest> base;  // The hash of an earlier table that `packed` refers to, and that the reader must hold.
  Bytes packed;                // One zstd frame of the table's delta.

  // Without `base_table` the bundle stands alone.
  static Bundle pack(AggregateSeal seal, const Verdict& table, const std::optional<Verdict>& base_table = {});

  // Empty unless the archive keeps the epoch's seal, state and verdict. It stands alone unless it keeps the base's too.
  static std::optional<Bundle> load(const Archive& archive, Epoch epoch, std::optional<Epoch> base_epoch = {});

  // The table's canonical bytes. Throws Invalid unless they are those that the statement names. It does not check the
  // seal.
  Bytes unpack(ByteView base_table) &&;  // It lets go of each form of the table once it has the next.
  Bytes unpack(ByteView base_table) const& { return Bundle(*this).unpack(base_table); }
};

}  // namespace driftway::client
