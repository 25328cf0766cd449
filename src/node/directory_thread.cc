#include "node/directory_thread.h"

#include <condition_variable>

namespace driftway {
namespace {

constexpr Seconds kBetweenPolls{1};
constexpr Seconds kLongestRead{2};
constexpr Seconds kHungAfter{10};

}  // namespace

DirectoryThread::DirectoryThread(DirectoryWatch watch) {
  shared_->reading = {watch.directory(), watch.problem()};
  std::packaged_task<void(const std::stop_token&)> follow(
      [shared = shared_, watch = std::move(watch)](const std::stop_token& stop) mutable {
        std::condition_variable_any sleep;
        while (!stop.stop_requested()) {
          watch.poll();
          std::unique_lock lock(shared->mutex);
          shared->reading = {watch.directory(), watch.problem()};
          shared->polled_at = std::chrono::steady_clock::now();
          sleep.wait_for(lock, stop, kBetweenPolls, [] { return false; });
        }
      });
  ended_ = follow.get_future();
  thread_ = std::jthread(std::move(follow));
}

DirectoryThread::~DirectoryThread() {
  thread_.request_stop();
  if (ended_.wait_for(kLongestRead) != std::future_status::ready) thread_.detach();
}

DirectoryThread::Reading DirectoryThread::latest() const {
  if (ended_.wait_for(Seconds{}) == std::future_status::ready) ended_.get();  // Throws what ended it.
  const std::scoped_lock lock(shared_->mutex);
  if (std::chrono::steady_clock::now() < shared_->polled_at + kHungAfter) return shared_->reading;
  return {shared_->reading.directory, "a read of the file does not return"};
}

}  // namespace driftway
