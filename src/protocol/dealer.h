#pragma once

#include "protocol/desk.h"

namespace driftway {

// A member's part in the next beacon before the close. A block needs only f+1 dealings, so seats take turns through the
// epoch, and one deals only if the pool is still short at its turn. Dealings are verified as they come, off this
// thread.
class Dealer {
 public:
  explicit Dealer(Desk& desk);

  void on_dealing(Seat seat);
  void advance(bool closed);

  const Bitmap& valid() const { return valid_; }  // Of the pool's dealings.

 private:
  void deal_for(Seat seat);

  Desk& desk_;
  std::multimap<SteadyTime, Seat> turns_;
  Bitmap valid_;
  std::size_t under_way_ = 0;  // Being made or verified.
};

}  // namespace driftway
