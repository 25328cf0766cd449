// The one thread that waits for the disk.
#pragma once

#include <functional>
#include <future>
#include <thread>

#include "log/archive.h"
#include "node/channel.h"

namespace driftway {

class Committer {
 public:
  // `on_done` is called on that thread once a commit's future is ready, and with the cause if a compaction fails.
  Committer(Store& store, std::function<void(std::exception_ptr)> on_done);

  // One at a time. `writes` must last until the future is ready, or this object is gone. It says how long they took.
  std::future<Milliseconds> commit(std::span<const Write> writes);

  Milliseconds busy_for() const;  // With the present commit or compaction. For any thread.

 private:
  using Time = std::chrono::steady_clock::time_point;
  struct Request {
    std::span<const Write> writes;
    std::promise<Milliseconds> done;
  };

  void work(const std::stop_token& stop);

  Store& store_;
  std::function<void(std::exception_ptr)> on_done_;
  std::atomic<Time> busy_since_ = Time::max();
  Channel<Request> requests_;
  std::jthread thread_;
};

}  // namespace driftway
