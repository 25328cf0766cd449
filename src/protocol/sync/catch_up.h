#pragma once

#include "protocol/epoch/open_epoch.h"
#include "protocol/sync/missed_release.h"
#include "protocol/sync/retention.h"
#include "protocol/sync/state_sync.h"

namespace driftway {

// Decides whether the node is level with the network, skips ahead if it is far behind, and then fetches what it
// skipped.
class CatchUp {
 public:
  CatchUp(LocalState& local, Outbox& outbox, Peers& peers, Retention& retention);

  void on_wake(SteadyTime now);  // After a start or a long pause, what the peers last said is no longer true.
  void on_stall() { stall_ended_ = outbox_.now; }
  void on_new_epoch() { look_ahead_at_ = {}; }
  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.

  void confirm(const Context& context);  // Marks the node as caught up, if its peers say so.

  // The epoch that the node must now enter in place of `open`, or null.
  std::shared_ptr<const Context> skip_if_far_behind(OpenEpoch& open);

  // Whether `last_complete` is sure to be the last complete epoch, which it is not while a later one was skipped
  // unseen.
  bool knows_latest() const;

  // The node stalled after the close, and has yet to hear what happened meanwhile. It may vote, since it has forgotten
  // nothing, but it cannot say which verdict is the latest.
  bool may_have_missed_a_seal() const { return stall_ended_.has_value(); }

  void fill_in_old_epochs();  // Only while the node has nothing more urgent to do, or does not know the latest.

 private:
  bool is_confirmed() const;
  bool has_outlived_stall(const Context& context) const;
  std::uint32_t epochs_worth_replaying(const Context& context) const;

  LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  Retention& retention_;
  MissedRelease missed_release_;
  std::optional<StateSync> state_sync_;
  // An archive node does not skip. It only learns where the keepers are now, since those of its own epoch may be gone.
  std::optional<Keepers> keepers_ahead_;
  std::optional<Backfill> backfill_;
  SteadyTime awake_since_;
  std::optional<Now> stall_ended_;
  SteadyTime look_ahead_at_;
};

}  // namespace driftway
