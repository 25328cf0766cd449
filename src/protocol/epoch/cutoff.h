#pragma once

#include "protocol/common/local_state.h"
#include "protocol/common/pool.h"
#include "protocol/peers/peers.h"

namespace driftway {

// When the open epoch closes, on a node whose wall clock may be wrong.
//
// Senders go by the close in the log, so it must be kept. But wrong clocks can log one that is a year away, so it
// cannot always be. The line between the two is drawn from the present, never from when this node opened the epoch, so
// that all whose clocks are right draw the same one, senders included. A close within reach is waited for. One out of
// reach is given up as soon as a quorum says so, before anybody has measured for it: the epoch ends empty, as after a
// stall. But clocks that step back only seem to put a sound close out of reach, so that epoch runs its planned length.
//
// A step forward shortens no epoch that the node opened in step with the committee's clocks, though it restarts. If
// those were all slow, and the step has put them right, that epoch is sealed late but whole. Its lists state
// the new time if a quorum has it, so that the next epoch is whole too.
class Cutoff {
 public:
  Cutoff(const Context& context, const Roles& roles, Outbox& outbox, const Peers& peers, const Pool& pool,
         const LocalState& local);

  void advance();
  void on_sleep();  // The steady clock stood still.

  SteadyTime opened_at() const { return opened_at_; }

  // By the wall clock as it now stands, unless that makes the epoch longer than was planned.
  SteadyTime expected_close() const;

  // Whether the node would give up the logged close at once, since by its wall clock no epoch lasts that long.
  bool is_out_of_reach() const;

  bool is_long_past() const;  // By the wall clock alone.

  // By this node's clock, by the lists of others, or because the close is given up.
  bool has_closed() const;

  // Whether more than this node's wall clock says so. A list that comes early can cost others their reports.
  bool is_confirmed() const;

  // Whether this node had the epoch's schedule only after its close, as all do after a stall.
  bool opened_too_late() const;

  // For the node's list. With f false ones beside it, one wrong time would set the next close.
  WallTime time_to_state() const;

 private:
  SteadyTime close_by_wall_clock() const { return outbox_.steady_time_of(context_.state.closes_at); }
  SteadyTime announced_close() const {
    const SteadyTime close = doubts_until_ ? believed_close_ : close_by_wall_clock();
    return std::max(close, earliest_close_.value_or(close));
  }
  void follow_wall_clock();
  Milliseconds reach() const;
  bool is_too_far() const;
  bool is_given_up() const;
  bool is_due_by_other_clocks() const;
  bool others_have_listed() const;
  bool quorum_would_close() const;

  const Context& context_;
  const Roles& roles_;
  Outbox& outbox_;
  const Peers& peers_;
  const Pool& pool_;
  SteadyTime opened_at_;
  // The time from the last cutoff to this close, counted from `opened_at_`. It goes by no wall clock, and is late by as
  // long as this node took to open the epoch.
  SteadyTime latest_close_;
  std::optional<SteadyTime> earliest_close_;  // By the wall clock at `opened_at_`, if it bore `latest_close_` out.
  const bool follows_a_punctual_epoch_;
  const std::optional<WallTime> last_sealed_at_;
  SteadyTime believed_close_ = close_by_wall_clock();  // As of the last step in which that clock was not in doubt.
  std::optional<SteadyTime> doubts_until_;
  bool was_within_reach_ = false;
  std::optional<SteadyTime> overdue_since_;
  bool clock_is_fast_ = false;  // A quorum kept the epoch open long after this node's clock had closed it.
  bool clocks_agree_ = false;   // So did a quorum whose own clocks had closed it too.
};

}  // namespace driftway
