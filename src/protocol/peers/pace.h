#pragma once

#include "protocol/common/timeouts.h"

namespace driftway {

// How much to ask for at once, and how long to wait for it, learnt from the answers so far. So a download fills a fast
// line, and does not drown a thin one in repeats.
class Pace {
 public:
  explicit Pace(Milliseconds hedge) : hedge_(hedge) {}

  std::size_t window_bytes() const { return window_bytes_; }
  Milliseconds patience() const { return std::max(hedge_, 2 * usual_) * (1 << backoffs_); }

  void on_answer(Milliseconds took, std::size_t bytes) {
    // One slow peer must not make a node patient with all others.
    const Milliseconds believed = std::min(took, 2 * patience());
    usual_ = usual_ == Milliseconds{} ? believed : (3 * usual_ + believed) / 4;
    backoffs_ = 0;
    if (took <= 2 * hedge_) window_bytes_ = std::min(window_bytes_ + bytes, kMostBytes);
    if (took > 4 * hedge_) window_bytes_ = std::max(window_bytes_ - std::min(bytes, window_bytes_), kLeastBytes);
  }
  void on_silence() { backoffs_ = std::min(backoffs_ + 1, kMostBackoffs); }  // Nothing came for all of `patience`.

 private:
  static constexpr std::size_t kLeastBytes = 16'000;
  static constexpr std::size_t kMostBytes = 4'000'000;
  static constexpr int kMostBackoffs = 2;

  Milliseconds hedge_;
  Milliseconds usual_{};
  int backoffs_ = 0;
  std::size_t window_bytes_ = 256'000;
};

}  // namespace driftway
