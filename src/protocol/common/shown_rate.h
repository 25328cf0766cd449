#pragma once

#include "protocol/common/timeouts.h"

namespace driftway {

// The most that the node has ever taken in within a second. Peers can raise that, up to the line's rate, and never
// lower it. A small network shows little, so this may only lengthen a wait for something that is making progress.
class ShownRate {
 public:
  void on_received(SteadyTime now, std::size_t bytes) {
    if (now >= second_began_ + Seconds{1}) {
      second_began_ = now;
      in_this_second_ = 0;
    }
    most_in_a_second_ = std::max(most_in_a_second_, in_this_second_ += bytes);
  }

  // Messages arrive in lumps, so only a share of the best second is counted on.
  Milliseconds time_for(std::size_t bytes) const {
    return Milliseconds(most_in_a_second_ == 0 ? 0 : kShare * bytes * std::milli::den / most_in_a_second_);
  }
  Milliseconds earned_by(std::size_t bytes) const { return std::max(Timeouts::earned_by(bytes), time_for(bytes)); }

 private:
  static constexpr std::uint64_t kShare = 4;

  SteadyTime second_began_;
  std::size_t in_this_second_ = 0;
  std::size_t most_in_a_second_ = 0;
};

}  // namespace driftway
