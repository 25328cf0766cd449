// Bounds the bytes that a listener sends in any 31 days, across restarts and crashes. For one thread.
//
// The bytes come at an even rate, and a day's worth can be saved up. So the bound holds whichever day a provider bills
// from, and capped mirrors do not all fall silent together at the end of a month.
//
// A source that has had much lately may use only the first half of what is saved. So however it asks, it gets only what
// the others leave, and the rest is there for their hourly peak. journal/fleets.md has the figures.
#pragma once

#include <functional>

#include "base/clock.h"
#include "http/server/recent_use.h"

namespace driftway {

class MonthlyCap {
 public:
  // All that has been sent is paid for once the clock reaches some time. `save` must put that time on the disk, and
  // return whether it did. It is told of bytes before they are sent, about once for each hour's worth.
  // `saved` is WallTime::max() if the record is lost.
  using Save = std::function<bool(WallTime paid_at)>;
  MonthlyCap(std::uint64_t bytes_a_month, const Clock& clock, WallTime saved, Save save);

  // Whether an answer may begin. Some bytes are kept for refusals, and for answers that have begun.
  bool admits(const IpAddress& source, std::size_t bytes);

  // Each counts the packets' headers too. The first returns false, and counts nothing, if the bytes may not be sent.
  bool spend(const IpAddress& source, std::size_t bytes);
  void count_connection(const IpAddress& source);

 private:
  using Duration = std::chrono::nanoseconds;

  Duration cost_of(std::size_t bytes) const;
  Duration debt();
  Duration most_debt_for(const IpAddress& source, std::size_t more_bytes) const;
  void charge(const IpAddress& source, std::size_t bytes);

  std::uint64_t bytes_a_month_;
  const Clock& clock_;
  Save save_;
  Now read_at_;
  SteadyTime started_at_;
  Duration charged_{};         // Since then.
  Duration debt_;              // As of `read_at_`.
  Duration unspent_at_start_;  // Of the heavy sources' half.
  WallTime saved_;             // It never goes back, so a slow clock cannot write off a debt.
  RecentUse use_;
  RecentUse providers_use_;  // Divided by the addresses that a provider counts as.
};

}  // namespace driftway
