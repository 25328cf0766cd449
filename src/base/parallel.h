// Loops whose turns do not depend on each other, on several threads. The results never depend on how many.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <future>
#include <system_error>
#include <utility>
#include <vector>

#include "base/widest.h"

namespace driftway {

// While one exists and its flag is set, the loops below throw std::system_error on the thread that made it.
class StoppedBy {
 public:
  explicit StoppedBy(const std::atomic<bool>& flag) : outer_(std::exchange(current_, &flag)) {}
  StoppedBy(const StoppedBy&) = delete;
  StoppedBy& operator=(const StoppedBy&) = delete;
  ~StoppedBy() { current_ = outer_; }

  static const std::atomic<bool>* flag() { return current_; }  // This thread's, or null.

 private:
  static inline thread_local const std::atomic<bool>* current_ = nullptr;
  const std::atomic<bool>* outer_;
};

// Calls work(0) to work(count - 1) on up to `threads` threads, this one among them, and passes on an exception.
// Under a limit on tasks it goes on with the threads that it gets.
template <typename Work>
void in_parallel(std::size_t count, std::size_t threads, const Work& work) {
  std::atomic<std::size_t> next = 0;
  const auto take_turns = [&, unwanted = StoppedBy::flag()] {
    for (std::size_t index = next++; index < count; index = next++) {
      if (unwanted != nullptr && *unwanted) throw std::system_error(make_error_code(std::errc::operation_canceled));
      work(index);
    }
  };
  std::vector<std::future<void>> others;
  constexpr std::launch kOnAThreadIfOneIsLeft = std::launch::async | std::launch::deferred;
  while (others.size() + 1 < std::min(threads, count)) others.push_back(std::async(kOnAThreadIfOneIsLeft, take_turns));
  take_turns();
  for (std::future<void>& other : others) other.get();
}

// How many threads the loops below may use when this thread calls them. Whoever owns the thread sets it.
inline thread_local std::size_t loop_threads = 1;

// Calls work(first, end) for batches that cover 0 to `count`, each long enough to be worth a thread.
template <typename Work>
void in_batches(std::size_t count, const Work& work) {
  constexpr std::size_t kBatch = 256;
  in_parallel((count + kBatch - 1) / kBatch, loop_threads, [&](std::size_t batch) {
    work(static_cast<std::uint32_t>(batch * kBatch), static_cast<std::uint32_t>(std::min(count, (batch + 1) * kBatch)));
  });
}

// In a large unit g++ runs out of room to inline, and would call even the least function for each of the rule's pairs.
template <typename Work>
DRIFTWAY_FLAT void in_turn(std::uint32_t first, std::uint32_t end, const Work& work) {
  for (std::uint32_t index = first; index < end; ++index) work(index);
}

template <typename Work>
void for_each_index(std::size_t count, const Work& work) {
  in_batches(count, [&](std::uint32_t first, std::uint32_t end) { in_turn(first, end, work); });
}

// The values of value_of(0) to value_of(count - 1).
template <typename Work>
auto map_indices(std::size_t count, const Work& value_of) {
  using Value = std::invoke_result_t<Work, std::uint32_t>;
  static_assert(!std::is_same_v<Value, bool>, "the elements of std::vector<bool> share their words");
  std::vector<Value> values(count);
  for_each_index(count, [&](std::uint32_t index) { values[index] = value_of(index); });
  return values;
}

}  // namespace driftway
