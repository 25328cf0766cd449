#pragma once

#include <condition_variable>

namespace driftway {

// Sleeps, and returns false as soon as `stop` is requested.
inline bool rest(const std::stop_token& stop, std::chrono::nanoseconds time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop, time, [&] { return stop.stop_requested(); });
}

}  // namespace driftway
