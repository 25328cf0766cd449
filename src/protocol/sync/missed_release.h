#pragma once

#include "protocol/epoch/open_epoch.h"
#include "protocol/sync/backfill.h"

namespace driftway {

// A node that skips ahead never seals the block that may hold its nonce or enrolment, and the log may be waiting for
// the seat that it frees. So this fetches that one block, also while the open epoch is stalled.
class MissedRelease {
 public:
  MissedRelease(LocalState& local, Outbox& outbox, Peers& peers);

  void before_skip();  // While the head and the journal are those of the epoch that is left.
  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.
  void advance(OpenEpoch& open, const Keepers& keepers);

 private:
  LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  std::optional<Backfill> fetch_;
};

}  // namespace driftway
