// One epoch as a file: the least of an archive from which `recompute` can check it against genesis.
#pragma once

#include "log/memory_archive.h"
#include "log/replay.h"
#include "log/restart_proof.h"

namespace driftway {

inline constexpr std::size_t kLargestExportBytes = 1 << 30;  // The largest network's, with decades of handovers.

struct ProvenGap {
  Gap gap;
  RestartProof proof;
};

struct EpochExport {
  NetworkId network;
  Epoch epoch;
  std::vector<Handover> handovers;  // From the first committee to the epoch's.
  State state;
  Record record;
  std::vector<ProvenGap> restarts;  // On that way.
  std::optional<Genesis> genesis;   // From version 5 on, so that the file can be checked with a checkpoint alone.

  // It begins with its format: 3 if it has the genesis, and otherwise 2, which ends before the restarts.
  void write(Writer& writer) const;
  static EpochExport read(Reader& reader);
  static constexpr Budget kBudget{State::kBudget.extra_bytes + Genesis::kBudget.extra_bytes};
};

using AfterEachEpoch = std::function<void(const Outcome&)>;

// Where the archive no longer holds the epoch's state, it replays earlier epochs to get it. Throws Error if it cannot.
EpochExport export_epoch(const std::shared_ptr<const Network>& network, const Archive& archive, Epoch epoch,
                         const AfterEachEpoch& progress = {});

MemoryArchive archive_of(const EpochExport& exported);  // Unchecked.

// Trusts nothing in the export. Throws Error unless it is a sealed epoch of this network.
Outcome recompute(const std::shared_ptr<const Network>& network, const EpochExport& exported);

}  // namespace driftway
