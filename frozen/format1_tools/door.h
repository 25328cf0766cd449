// All that today's commands know of format 1: checking, exporting, relaunching and inheriting one of its logs.
#pragma once

#include "frozen/format1/door.h"
#include "protocol/relaunch.h"
#include "protocol/seal_format.h"

namespace driftway::format1 {

// An epoch whose seals, hashes and signatures are right. Its rule is not in this program, so it is not judged again.
struct Audit {
  Epoch epoch;
  bool complete = false;
  Digest block;
  Digest verdict;
  std::optional<Bytes> verdict_bytes;
  bool had_block = false;
  bool had_roster = false;  // If not, the relays' own signatures went unchecked: the committee's cover their parts.
};

using AfterEachEpoch = std::function<void(Epoch)>;

// These throw Invalid at what is not genuine.
Audit audit_log(const Network& network, const Archive& archive, Epoch epoch, const AfterEachEpoch& progress);
Audit audit_export(const Network& network, ByteView file);
std::pair<Bytes, Audit> export_file(const Network& network, const Archive& archive, Epoch epoch,
                                    const AfterEachEpoch& progress);

// A verdict's canonical bytes as "csv", "json" or "geojson", with the fields that it had. Throws Invalid.
std::string verdict_as(std::string_view format, ByteView verdict);

// As driftway::salvage, and by the same argument. A kept block cannot be judged, so its joins and departures count, but
// standing is as the last sealed epoch left it.
Salvage salvage(const Network& network, std::span<const OldFolder> folders, const SalvageOptions& options = {});

SealFormat seal_format();

// The same name, timing, committee size and latency model, with today's rule. It has no founders yet.
driftway::Genesis next_genesis(const Network& network);

// The encoded Ending with that block, if the store has it. `open` is the store's first unsealed epoch.
std::optional<Bytes> ending_in(const Network& network, const Archive& store, Epoch open, const Digest& last_block);

}  // namespace driftway::format1
