#pragma once

#include "protocol/epoch/candidates.h"

namespace driftway {

// When a member gives up on a view's leader.
class ViewTimer {
 public:
  ViewTimer(const Context& context, const Roles& roles, Outbox& outbox, const Peers& peers, const Pool& pool,
            const Candidates& candidates)
      : context_(context), roles_(roles), outbox_(outbox), peers_(peers), pool_(pool), candidates_(candidates) {}

  void restart() { view_began_.reset(); }  // For a new view.
  bool has_run_out(View view);             // It also starts the timer, if the view can begin.
  std::optional<SteadyTime> view_began() const {
    return view_began_ <= outbox_.now.steady ? view_began_ : std::nullopt;
  }

 private:
  void note_quorum();
  SteadyTime proposal_deadline(View view) const;
  SteadyTime block_deadline(View view, SteadyTime gained_at) const;

  const Context& context_;
  const Roles& roles_;
  Outbox& outbox_;
  const Peers& peers_;
  const Pool& pool_;
  const Candidates& candidates_;
  std::optional<SteadyTime> view_began_;
  std::optional<SteadyTime> listed_at_;  // When this node's list came into the pool,
  std::optional<SteadyTime> quorum_at_;  // and when a quorum's had.
  std::size_t pooled_when_listed_ = 0;   // In bytes.
  Milliseconds list_lag_{};
};

}  // namespace driftway
