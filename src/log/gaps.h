// The numbers that restarts (restart.h) have left out of a log. Whatever steps from one epoch to the next asks here.
//
// The log's *line* is the epochs that its newest state builds on. A replaced committee may still have sealed the epoch
// in which it seemed to stall. That block is an *orphan*: it is kept and served, but it is not in the line.
#pragma once

#include "log/archive.h"
#include "log/restart.h"

namespace driftway {

struct Gap {
  RestartRecord record;  // The line goes from its base to its first epoch.
  // Its RestartProof is in Table::kRestart under this. That is its first epoch, unless the node learnt of the record
  // only as an attempt in a later one, which the line then did not follow.
  Epoch proven_under;

  bool skips(Epoch epoch) const { return record.base < epoch && epoch < record.first_epoch(); }
};

struct Gaps {
  std::vector<Gap> all;  // Ascending. A node that is catching up may know of some that it has yet to reach.

  static Gaps of(const Archive& archive) { return archive.load<Gaps>(Table::kRestart).value_or(Gaps{}); }
  static Gaps read(Reader& reader);  // Throws Invalid unless they ascend.

  void add(const RestartRecord& valid);  // It begins after `newest_start`.
  Epoch newest_start() const { return all.empty() ? Epoch{} : all.back().record.first_epoch(); }

  const Gap* that_skips(Epoch epoch) const;     // Null if the epoch is in the line, or still to come.
  bool may_be_orphan(Epoch epoch) const;        // It is skipped, but may have been sealed.
  std::vector<Epoch> possible_orphans() const;  // All of those, ascending.

  // In the line. Nothing is before epoch 0.
  Epoch before(Epoch epoch) const;
  Epoch after(Epoch epoch) const;
  Epoch back_from(Epoch epoch, std::uint32_t steps) const;  // It stops at epoch 0.

  // The epoch whose seal opened this one. None opened epoch 0, or a record's first.
  std::optional<Epoch> opened_by(Epoch epoch) const;
};

}  // namespace driftway
