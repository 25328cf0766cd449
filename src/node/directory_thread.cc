#include "node/directory_thread.h"

#include <condition_variable>

#include "files/whole_file.h"

namespace driftway {
namespace {

constexpr Seconds kBetweenPolls{1};
constexpr Seconds kLongestRead{2};
constexpr Seconds kHungAfter{10};

}  // namespace

DirectoryThread::DirectoryThread(const DirectoryFeed& feed) : can_hang_(feed.url.empty()) {
  const auto has_read = std::make_shared<std::promise<void>>();
  std::future<void> first_read = has_read->get_future();
  std::packaged_task<void(const std::stop_token&)> follow(
      [shared = shared_, feed, has_read](const std::stop_token& stop) {
        std::optional<DirectoryWatch> watch;
        try {
          watch.emplace(feed, SystemClock().now(), stop);
        } catch (const std::exception&) {
          has_read->set_exception(std::current_exception());
          throw;
        }
        std::condition_variable_any sleep;
        for (bool is_first = true; !stop.stop_requested(); is_first = false) {
          if (!is_first) watch->poll(SystemClock().now(), stop);
          std::unique_lock lock(shared->mutex);
          shared->reading = {watch->directory(), watch->problem(), watch->edition()};
          shared->polled_at = std::chrono::steady_clock::now();
          if (is_first) has_read->set_value();
          sleep.wait_for(lock, stop, kBetweenPolls, [] { return false; });
        }
      });
  ended_ = follow.get_future();
  thread_ = std::jthread(std::move(follow));
  if (!can_hang_ || first_read.wait_for(kHungAfter) == std::future_status::ready) {
    first_read.get();
    return;
  }
  try {
    DirectoryCopy spare = parse_directory(read_file(feed.spare), feed.spare.string(), feed.trust);
    const std::scoped_lock lock(shared_->mutex);
    if (shared_->reading.directory) return;
    shared_->reading = {std::make_shared<const Directory>(std::move(spare.directory)), "", spare.edition};
  } catch (const Error&) {
    thread_.detach();
    throw Error("a read of {} does not return", feed.file.string());
  }
}

DirectoryThread::~DirectoryThread() {
  thread_.request_stop();
  if (ended_.wait_for(kLongestRead) != std::future_status::ready) thread_.detach();
}

DirectoryThread::Reading DirectoryThread::latest() const {
  if (ended_.wait_for(Seconds{}) == std::future_status::ready) ended_.get();  // Throws what ended it.
  const std::scoped_lock lock(shared_->mutex);
  if (!can_hang_ || std::chrono::steady_clock::now() < shared_->polled_at + kHungAfter) return shared_->reading;
  return {shared_->reading.directory, "a read of the file does not return", shared_->reading.edition};
}

}  // namespace driftway
