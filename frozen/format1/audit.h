// Checks a copy of a format 1 log against its genesis. Its rule is not in this program, so a verdict and the standing
// that follows from it rest on the committee's seal. Everything here throws Invalid at what is not genuine.
#pragma once

#include <functional>

#include "frozen/format1/network.h"
#include "log/term.h"

namespace driftway::format1 {

struct Contents {
  Body body;
  Openings openings;
};

// All that a store holds of one sealed epoch. Nodes erased old states and their share of old blocks, and stored no
// verdict for an epoch that they fetched late.
struct StoredEpoch {
  Decision decision;
  Seal seal;
  std::optional<State> state;
  std::optional<Contents> contents;
  std::optional<Bytes> verdict;
};

// The file that `export` writes for an epoch of format 1.
struct Export {
  std::uint8_t format = 2;
  NetworkId network;
  Epoch epoch;
  std::vector<Handover> handovers;  // From the first committee to the epoch's.
  StoredEpoch stored;

  static Export from_file(ByteView bytes);  // Also one that 0.1.0 wrote, which holds no verdict.
};

struct CheckedEpoch {
  StoredEpoch stored;
  bool had_roster = false;  // If not, the relays' own signatures went unchecked: the committee's cover their parts.
};

using AfterEachEpoch = std::function<void(Epoch)>;

// Checks `epoch` and the unbroken run of blocks before it.
CheckedEpoch check_log(const Network& network, const Archive& archive, Epoch epoch,
                       const AfterEachEpoch& progress = {});
CheckedEpoch check_export(const Network& network, Export exported);

// By its own committee. It must have its block.
CheckedEpoch check_epoch(const Network& network, const CommitteeKeys& committee, Epoch epoch, StoredEpoch stored);

// Unchecked. Throws Error if the archive has not sealed the epoch.
Export export_of(const Network& network, const Archive& archive, Epoch epoch);
StoredEpoch load_epoch(const Archive& archive, Epoch epoch);

}  // namespace driftway::format1
