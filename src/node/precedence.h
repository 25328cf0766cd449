// Lets the probe thread run as soon as a packet comes. An answer that waits for a busy core makes its relay look
// farther away, and the partner cannot tell.
#pragma once

#include "base/fine_time.h"

namespace driftway {

// Anyone can send packets, so a thread that always ran first would let a flood take a core from all else on the
// machine. It may do so only while it uses under half of one.
class PrecedenceBudget {
 public:
  static constexpr Nanoseconds kMostSaved = std::chrono::milliseconds{200};

  // Takes the time since the last call and the processor time used in it. Returns whether the thread may run first.
  bool allows(Nanoseconds passed, Nanoseconds used);

 private:
  Nanoseconds saved_ = kMostSaved;
  bool allows_ = true;
};

// Of the thread that makes it. It takes what the process may have: real-time priority (CAP_SYS_NICE, or systemd's
// LimitRTPRIO=1), and for the times without that, niceness -10 (LimitNICE=-10) and short turns on a core.
class Precedence {
 public:
  Precedence();

  bool was_denied() const { return was_denied_; }  // Real-time priority.
  void keep_to_budget(FineTime now);               // For each time that the thread goes round.

 private:
  bool was_given_;  // By the operator, to the whole process. It is then left as it is.
  bool was_denied_ = false;
  PrecedenceBudget budget_;
  bool runs_first_ = true;
  FineTime checked_at_;
  Nanoseconds used_;
};

}  // namespace driftway
