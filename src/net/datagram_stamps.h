#pragma once

#include <algorithm>

#include "base/fine_time.h"

namespace driftway {

// The kernel stamps packets by the wall clock, which may step. This turns stamps into steady times, and notices steps.
// Slewing moves both clocks alike, so between steps they differ by a constant, which each reading brackets.
class StampConverter {
 public:
  // Takes the wall time as read between two steady times. True if the wall clock has stepped since the last reading.
  bool observe(FineTime before, Nanoseconds wall, FineTime after) {
    const Nanoseconds least = wall - after.time_since_epoch();
    const Nanoseconds most = wall - before.time_since_epoch();
    const bool stepped = least > most_known_ || most < least_known_;
    least_known_ = stepped ? least : std::max(least, least_known_);
    most_known_ = stepped ? most : std::min(most, most_known_);
    least_lead_ = least;
    now_ = after;
    return stepped;
  }

  // For a packet that was read before the last reading. It errs late, even if a step hid in a slow reading.
  // One without a stamp gets the time of that reading.
  FineTime steady(std::optional<Nanoseconds> stamp) const {
    return stamp ? std::min(FineTime{*stamp - least_lead_}, now_) : now_;
  }

 private:
  Nanoseconds least_known_ = Nanoseconds::min();  // Of the wall clock's lead, by all readings since the last step.
  Nanoseconds most_known_ = Nanoseconds::max();
  Nanoseconds least_lead_{};  // By the last reading alone.
  FineTime now_;
};

}  // namespace driftway
