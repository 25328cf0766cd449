// How a node votes under versions 1 and 2 of the rules, which have no tickets and let leaders pick the roster changes.
// It does nothing once the store has tickets, so this folder can go with the first release that refuses a network that
// has not switched.
#pragma once

#include "protocol/epoch/open_epoch.h"
#include "protocol/sync/backfill.h"

namespace driftway {

// Whether the store may vote for none of its keys, whatever Head::hosted says.
bool has_lost_votes(const Head& head);

// Before a start. The first is committed with the mark of lost votes, and the second takes that mark away.
Write suspend_free_keys(const Archive& archive, const Head& head);
void revive_suspended_keys(const Archive& archive, Head& head);
inline constexpr Key kSuspendedKeys{Table::kQuarantine, {}, 3};

OldEpochParts old_epoch_parts();

class OldGuard {
 public:
  OldGuard(LocalState& local, Outbox& outbox, Peers& peers);

  void on_start(const Context& context);
  void on_skip(const Context& left, const Context& reached);    // In the step that skips, and before the next.
  void on_new_epoch(const Context& context, bool has_skipped);  // At the switch, this gives the store its tickets.
  void on_message(LinkId link, const Message& message);         // Throws Invalid if the peer is at fault.

  // A node that skips ahead never seals the block that may hold its nonce or enrolment, and the log may be waiting for
  // the seat that it frees. So this fetches that one block, also while the open epoch is stalled.
  void advance(OpenEpoch& open, const Keepers& keepers);

 private:
  LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  std::optional<Backfill> fetch_;
};

}  // namespace driftway
