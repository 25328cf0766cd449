#pragma once

#include "protocol/sync/level.h"
#include "protocol/sync/restarts.h"
#include "protocol/sync/retention.h"
#include "protocol/sync/state_sync.h"

namespace driftway {

// Brings the node level with the network: skips ahead if it is far behind, and then fetches what it skipped.
// A new node of a network that began on retired rules always skips, to an epoch whose rules it has.
class CatchUp {
 public:
  CatchUp(LocalState& local, Outbox& outbox, Peers& peers, Retention& retention);

  void on_wake();  // After a start or a long pause, what the peers last said is no longer true.
  void on_stall() { level_.on_stall(); }
  void on_new_epoch();
  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.

  void confirm(const OpenEpoch& open);  // Marks the node as caught up, if its peers say so.

  void on_quorum(Restart restart) { restarts_.on_quorum(std::move(restart)); }
  bool is_leaving(const OpenEpoch& open) const;  // A restart has skipped it, and it has not been sealed here.

  // The epoch that the node must now enter in place of `open`, or null.
  std::shared_ptr<const Context> skip_if_far_behind(OpenEpoch& open);

  // Then the open epoch would only take the line from the state that replaces it.
  bool is_downloading_state() const { return state_sync_ && state_sync_->is_downloading() && !local_.settings.archive; }

  // Whether `last_complete` is sure to be the last complete epoch, which it is not while a later one was skipped
  // unseen.
  bool knows_latest() const;

  // Whether the node may call its last verdict the latest. To vote, it need only have been level since it woke.
  bool is_current() const { return local_.caught_up_at && level_.holds() && knows_latest(); }

  void fill_in_old_epochs();  // Only while the node has nothing more urgent to do, or does not know the latest.

 private:
  void fall_behind();
  void begin_state_sync(const Context& open);
  void move_head(OpenEpoch& open, const Context& destination);
  std::uint32_t epochs_worth_replaying(const Context& context) const;
  void seek_other_sources(bool is_behind);
  void look_ahead(const Context& open);
  bool replay_is_stuck() const;
  void check_age_of_trust(const Context& open) const;
  void refuse_retired(const State& found);

  LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  Retention& retention_;
  Level level_{local_, outbox_, peers_};
  Restarts restarts_{local_, outbox_, peers_};
  std::optional<StateSync> state_sync_;
  Epoch syncs_from_;  // The newest restart when that began.
  // An archive node skips no epoch that it can judge. It only learns where the keepers are now, since its own may be
  // gone.
  std::optional<Keepers> keepers_ahead_;
  Peers::Search sources_ahead_;
  std::optional<Backfill> backfill_;
  SteadyTime look_ahead_at_;
  Now entered_at_;                          // The open epoch.
  std::optional<SteadyTime> behind_since_;  // In this epoch.
  std::optional<SteadyTime> seek_at_;
  Peers::Search other_sources_;
  SteadyTime sync_again_at_;
};

}  // namespace driftway
