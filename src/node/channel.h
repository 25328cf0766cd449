#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <stop_token>

namespace driftway {

// A queue between threads, first in first out. Each sender bounds what it has in it.
template <typename Item>
class Channel {
 public:
  void send(Item item) {
    {
      const std::lock_guard lock(mutex_);
      items_.push_back(std::move(item));
    }
    arrived_.notify_one();
  }

  // Empty once `stop` is requested, or if nothing has come by `until`.
  std::optional<Item> receive(const std::stop_token& stop, std::chrono::steady_clock::time_point until =
                                                               std::chrono::steady_clock::time_point::max()) {
    std::unique_lock lock(mutex_);
    if (!arrived_.wait_until(lock, stop, until, [this] { return !items_.empty(); }) || stop.stop_requested()) {
      return std::nullopt;
    }
    std::optional<Item> item(std::move(items_.front()));
    items_.pop_front();
    return item;
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any arrived_;
  std::deque<Item> items_;
};

}  // namespace driftway
