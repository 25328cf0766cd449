#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace driftway {

enum class ProbeEvent : std::uint8_t {
  kQuestionSent,
  kQuestionAnswered,
  kQuestionUnanswered,
  kQuestionVoided,  // The clock stepped or the window ended before its answer was due.
  kBurstSkipped,
  kSlowdown,
  kAnswerSent,
  kSendFailed,
  kMalformed,
  kStranger,  // Of another epoch, or not between partners.
  kForged,
  kReplayed,  // Or an answer that came too late.
  kOverAllowance,
  kOverflowed,
  kStall,
  kClockStep,
  kUnstamped,
  kPriorityDenied,
  kLast = kPriorityDenied
};

// One thread adds, and any may read.
class ProbeCounts {
 public:
  void add(ProbeEvent event, std::uint64_t times = 1) {
    counts_[static_cast<std::size_t>(event)].store(of(event) + times, std::memory_order_relaxed);
  }
  std::uint64_t of(ProbeEvent event) const {
    return counts_[static_cast<std::size_t>(event)].load(std::memory_order_relaxed);
  }
  std::map<std::string, std::uint64_t> named() const;

 private:
  std::array<std::atomic<std::uint64_t>, static_cast<std::size_t>(ProbeEvent::kLast) + 1> counts_{};
};

}  // namespace driftway
