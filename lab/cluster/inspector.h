// Checks what one node serves against its seals, its disk and the truth. A check that fails throws Error.
#pragma once

#include "lab/cluster/node_folder.h"
#include "lab/cluster/record.h"

namespace driftway::lab {

class Inspector {
 public:
  // The arguments must outlive it.
  Inspector(const Layout& layout, const Network& network, const NodePaths& paths);

  // Checks that a quorum of the committee that descends from genesis sealed these bytes, and scores them.
  EpochRecord examine(Epoch epoch, std::string_view verdict, WallTime served_at);

  // Checks that the disk still holds these epochs' blocks, report for report, and that `driftway-audit recompute`
  // arrives at the last verdict from them.
  void check_disk(std::span<const EpochRecord> epochs) const;

 private:
  const Layout& layout_;
  const Network& network_;
  const NodePaths& paths_;
  Epoch term_;               // Its first epoch.
  CommitteeKeys committee_;  // Of `term_`.
};

std::string verdict_name(std::string_view canonical_bytes);  // Its hash, as in an EpochRecord.

}  // namespace driftway::lab
