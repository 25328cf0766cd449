#include "node/directory_thread.h"

#include <condition_variable>

#include "config/node_files.h"

namespace driftway {
namespace {

constexpr Seconds kBetweenPolls{1};
constexpr Seconds kLongestRead{2};
constexpr Seconds kHungAfter{10};

}  // namespace

DirectoryThread::DirectoryThread(const std::filesystem::path& file, const std::filesystem::path& spare) {
  const auto has_read = std::make_shared<std::promise<void>>();
  std::future<void> first_read = has_read->get_future();
  std::packaged_task<void(const std::stop_token&)> follow(
      [shared = shared_, file, spare, has_read](const std::stop_token& stop) {
        std::optional<DirectoryWatch> watch;
        try {
          watch.emplace(file, spare);
        } catch (const Error&) {
          has_read->set_exception(std::current_exception());
          throw;
        }
        std::condition_variable_any sleep;
        for (bool is_first = true; !stop.stop_requested(); is_first = false) {
          if (!is_first) watch->poll();
          std::unique_lock lock(shared->mutex);
          shared->reading = {watch->directory(), watch->problem()};
          shared->polled_at = std::chrono::steady_clock::now();
          if (is_first) has_read->set_value();
          sleep.wait_for(lock, stop, kBetweenPolls, [] { return false; });
        }
      });
  ended_ = follow.get_future();
  thread_ = std::jthread(std::move(follow));
  if (first_read.wait_for(kHungAfter) == std::future_status::ready) {
    first_read.get();
    return;
  }
  try {
    const auto last_good = std::make_shared<const Directory>(read_directory_file(spare));
    const std::scoped_lock lock(shared_->mutex);
    if (!shared_->reading.directory) shared_->reading.directory = last_good;
  } catch (const Error&) {
    thread_.detach();
    throw Error("a read of {} does not return", file.string());
  }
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
