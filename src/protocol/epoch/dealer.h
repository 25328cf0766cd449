#pragma once

#include "protocol/common/local_state.h"
#include "protocol/epoch/cutoff.h"
#include "protocol/epoch/publisher.h"

namespace driftway {

// A member's part in the next beacon before the close. A block needs only f+1 dealings, so seats take turns, and one
// deals only if its own pool or another member's is still short at its turn. Dealings are verified as they come, off
// this thread. That is a member's heaviest work, so the turns begin when the probing ends.
class Dealer {
 public:
  Dealer(std::shared_ptr<const Context> context, const Roles& roles, const LocalState& local, Outbox& outbox,
         const Pool& pool, Publisher& publisher, const Cutoff& cutoff);

  void on_dealing(Seat seat);
  void on_member_in_need() { member_in_need_ = true; }
  void advance(bool closed, std::size_t on_their_way);
  bool is_in_need() const;

  const Bitmap& valid() const { return valid_; }  // Of the pool's dealings.

 private:
  bool is_short(std::size_t on_their_way = 0) const {
    return on_their_way + valid_.count() + unverified_.size() + verifying_ + dealing_ < context_->sharing.threshold;
  }
  void verify(Seat seat);
  void deal_for(Seat seat);

  std::shared_ptr<const Context> context_;
  const Roles& roles_;
  const LocalState& local_;
  Outbox& outbox_;
  const Pool& pool_;
  Publisher& publisher_;
  std::multimap<SteadyTime, Seat> turns_;
  Bitmap valid_;
  bool member_in_need_ = false;
  std::set<std::size_t> unverified_;  // By their turns.
  std::size_t verifying_ = 0;
  std::size_t dealing_ = 0;
  Lifetime lifetime_;
};

}  // namespace driftway
