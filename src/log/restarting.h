// What a restart (restart.h) does to a stored log.
#pragma once

#include "log/gaps.h"
#include "log/restart_proof.h"

namespace driftway {

// The state in which the record's first epoch opens. `state` follows its base, or is that of an earlier attempt.
State state_after(const RestartRecord& record, State state);

// What a record must continue to replace the committee of `open`: the base, and any attempts that have followed it.
// Empty if the archive lacks that seal, as after a skip. Its hash is such a record's parent_hash.
std::optional<RestartRecord> head_record(const Archive& archive, const Gaps& gaps, Epoch open);

// An honest proposer's, for a node's store. `alive` are places in the open epoch's electorate, and `floor` is the
// highest among those who are to endorse. Throws Error if that epoch cannot be restarted.
RestartRecord propose_restart(const Archive& archive, const Genesis& genesis, const Bitmap& alive, Epoch floor);

// The way from a committee to a later epoch, if that leads through a restart.
struct Crossing {
  RestartRecord record;  // Up to the attempt that the epoch follows.
  CommitteeKeys committee;
};

// Of a restart whose base is among `bases`, toward `epoch`. Empty if the archive has none that begins by then. Throws
// Invalid unless it is valid, and `committee` sealed its base.
std::optional<Crossing> checked_crossing(const Network& network, const Archive& archive, const Gaps& gaps,
                                         EpochRange bases, const CommitteeKeys& committee, Epoch epoch);

}  // namespace driftway
