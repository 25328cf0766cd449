#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/fine_time.h"

namespace driftway::bench {

// One core, which the node's busy threads share evenly.
class Core {
 public:
  enum Thread : std::uint8_t { kSteps, kJobs, kJudging };
  static constexpr std::array kThreads{kSteps, kJobs, kJudging};

  void run_until(FineTime now) {  // Which is not after `next_finish`.
    const Nanoseconds each = (now - std::exchange(now_, now)) / std::max(1, busy());
    for (std::optional<Nanoseconds>& left : left_) {
      if (left) *left -= std::min(*left, each);
    }
  }
  bool is_idle(Thread thread) const { return !left_.at(thread); }
  void begin(Thread thread, Nanoseconds work) { left_.at(thread) = work; }
  bool finishes(Thread thread) { return left_.at(thread) == Nanoseconds{} && std::exchange(left_.at(thread), {}); }
  FineTime next_finish() const {
    FineTime first = FineTime::max();
    for (const std::optional<Nanoseconds>& left : left_) {
      if (left) first = std::min(first, now_ + *left * busy());
    }
    return first;
  }

 private:
  int busy() const {
    return static_cast<int>(std::ssize(left_) - std::ranges::count(left_, std::optional<Nanoseconds>()));
  }

  FineTime now_;
  std::array<std::optional<Nanoseconds>, kThreads.size()> left_;
};

}  // namespace driftway::bench
