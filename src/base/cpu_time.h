#pragma once

#include <chrono>
#include <ctime>

namespace driftway {

// What the calling thread has used. Work is rationed by this, since time also passes in a pause, or while a disk hangs.
inline std::chrono::nanoseconds thread_cpu_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds{used.tv_sec} + std::chrono::nanoseconds{used.tv_nsec};
}

}  // namespace driftway
