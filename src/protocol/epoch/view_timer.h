#pragma once

#include "protocol/epoch/candidates.h"

namespace driftway {

// When a member gives up on a view's leader.
//
// A view takes a few rounds, each of a sync and a trip through the network. Where those are slow, a view must be
// longer. But a leader can make its own view as slow as it likes, so the timer goes by two times that no leader sets:
// the node's last commit, and how long the last view that it gave up took to end after that.
//
// The second is short unless a quorum is slow, since every member gives up once f + 1 seats have. A leader can trick at
// most f seats into giving up well before that. Their next waits are too long, but the other seats end that view.
class ViewTimer {
 public:
  ViewTimer(const Context& context, const Roles& roles, Outbox& outbox, const Peers& peers, const Pool& pool,
            const Candidates& candidates, const Archive& archive)
      : context_(context),
        roles_(roles),
        outbox_(outbox),
        peers_(peers),
        pool_(pool),
        candidates_(candidates),
        archive_(archive) {}

  void restart();               // For a new view.
  bool has_run_out(View view);  // It also starts the timer, if the view can begin.
  std::optional<SteadyTime> view_began() const {
    return view_began_ <= outbox_.now.steady ? view_began_ : std::nullopt;
  }

 private:
  void note_quorum();
  bool is_overdue(View view);
  bool may_yet_be_final(View view) const;
  Milliseconds length_of(View view) const;
  SteadyTime proposal_deadline(View view) const;
  SteadyTime block_deadline(View view, SteadyTime gained_at) const;

  const Context& context_;
  const Roles& roles_;
  Outbox& outbox_;
  const Peers& peers_;
  const Pool& pool_;
  const Candidates& candidates_;
  const Archive& archive_;
  std::optional<SteadyTime> view_began_;
  std::optional<SteadyTime> gave_up_at_;
  Milliseconds last_round_{};            // From `gave_up_at_` to the end of that view.
  std::optional<SteadyTime> listed_at_;  // When this node's list came into the pool,
  std::optional<SteadyTime> quorum_at_;  // and when a quorum's had.
  std::size_t pooled_when_listed_ = 0;   // In bytes.
  Milliseconds list_lag_{};
};

}  // namespace driftway
