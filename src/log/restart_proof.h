// A restart with all that it takes to check it. Nodes store these bytes, and send them to clients and to each other.
#pragma once

#include "log/aggregate_seal.h"
#include "log/restart.h"

namespace driftway {

struct State;

struct RestartProof {
  Restart restart;
  AggregateSeal base;
  CommitteeKeys base_committee;  // That sealed it.
  // The state after the base: the leaves of its index, and its first run of bytes, which has the electorate's hash. The
  // first state after a switch from version 4 lacks that hash. Then the bytes are all of it, and there is no
  // electorate.
  std::vector<Digest> state_leaves;
  Bytes state_bytes;
  std::optional<Electorate> electorate;

  static RestartProof of(Restart restart, const Seal& base, CommitteeKeys base_committee, const State& after_base);

  // Returns the committee of each attempt, so the last is the new one. Throws Invalid unless the restart is valid, and
  // `trusted` has the committee_hash of `base_committee`.
  //
  // The last seal that the caller holds may be an orphan's (gaps.h). So it must trust the committee before that too.
  std::vector<CommitteeKeys> check(const NetworkId& network, std::uint32_t term_epochs,
                                   std::span<const Digest> trusted) const;
};

}  // namespace driftway
