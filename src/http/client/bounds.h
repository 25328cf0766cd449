// When a client gives up on a server, whichever library carries the bytes.
#pragma once

#include <algorithm>
#include <utility>

#include "base/numbers.h"
#include "http/message.h"

namespace driftway {

inline constexpr std::chrono::minutes kLongestDownloadTime{15};
inline constexpr int kMostRedirects = 3;
inline constexpr Seconds kLongestSourcePatience{3600};  // That a user may ask for.
inline constexpr Milliseconds kUsualDirectWait{800};    // Two round trips to another continent, and a turn at its line.
inline constexpr Milliseconds kUsualProxyWait{2000};

// For how long a server that is busy asks for peace. `retry_after_s` is 0 if it names no time.
inline std::optional<Seconds> busy_for(long status, std::int64_t retry_after_s) {
  constexpr std::int64_t kLongestRetryAfterS = 86'400;
  const bool is_busy = status == std::to_underlying(HttpStatus::kTooManyRequests) ||
                       (status == std::to_underlying(HttpStatus::kUnavailable) && retry_after_s > 0);
  if (!is_busy) return std::nullopt;
  return retry_after_s > 0 ? Seconds{std::min(retry_after_s, kLongestRetryAfterS)} : kBusyRetryAfter;
}

// One request's progress. So that a server which drips cannot hold the caller, it is overdue once it has stalled for
// `patience`, or is that much behind a very slow line.
class DownloadPace {
 public:
  using Time = std::chrono::steady_clock::time_point;
  static constexpr Seconds kBetweenLooks{1};

  DownloadPace() = default;
  DownloadPace(Time now, Time deadline, Milliseconds patience)
      : patience_(patience), deadline_(deadline), began_at_(now), moved_at_(now), looked_at_(now) {}

  // Ask at least every kBetweenLooks. Much longer was this process's own pause, for which no server is to blame.
  bool is_overdue(Time now, std::int64_t received, std::int64_t sent = 0) {
    const std::int64_t moved = received + sent;
    if (const auto pause = now - std::exchange(looked_at_, now); pause > 2 * kBetweenLooks) {
      for (Time* time : {&began_at_, &moved_at_, &deadline_}) *time += pause;
    }
    if (std::exchange(bytes_moved_, moved) != moved) moved_at_ = now;
    const Time slow_line = began_at_ + Milliseconds{1000 * moved / kSlowestBytesASecond};
    // Buffers and proxies take a body at once, and hide how far it has got.
    const Time sent_by = began_at_ + Milliseconds{1000 * sent / kSlowestBytesASecond};
    return now > std::min<Time>(std::clamp(moved_at_, sent_by, slow_line) + patience_, deadline_);
  }

 private:
  Milliseconds patience_{};
  Time deadline_;
  Time began_at_;
  Time moved_at_;
  Time looked_at_;
  std::int64_t bytes_moved_ = 0;
};

}  // namespace driftway
