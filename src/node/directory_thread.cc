#include "node/directory_thread.h"

#include "files/whole_file.h"

#include "node/rest.h"

namespace driftway {
namespace {

constexpr Seconds kBetweenPolls{1};
constexpr Seconds kLongestRead{2};
constexpr Seconds kHungAfter{10};

}  // namespace

DirectoryThread::DirectoryThread(const DirectoryFeed& feed)
    : when_late_(feed.url.empty() ? "a read of the file does not return"
                                  : fmt::format("{} has given no whole answer for an epoch", feed.url)) {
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
        for (bool is_first = true; !stop.stop_requested(); is_first = false) {
          if (!is_first) watch->poll(SystemClock().now(), stop);
          std::unique_lock lock(shared->mutex);
          shared->reading = {watch->directory(), watch->problem(), watch->edition()};
          shared->late_at = SystemClock().now().steady + kHungAfter;
          if (!feed.url.empty()) shared->late_at = std::max(shared->late_at, watch->excused_until());
          if (is_first) has_read->set_value();
          lock.unlock();
          rest(stop, kBetweenPolls);
        }
      });
  ended_ = follow.get_future();
  thread_ = std::jthread(std::move(follow));
  if (!feed.url.empty() || first_read.wait_for(kHungAfter) == std::future_status::ready) {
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
  const SteadyTime now = SystemClock().now().steady;
  // The caller asks every second or so. If it has not, the whole process was paused, and the source has had no chance.
  const SteadyTime last = std::exchange(shared_->asked_at, now);
  if (last != SteadyTime{} && last < shared_->late_at && now > last + kHungAfter / 2)
    shared_->late_at = std::max(shared_->late_at, now + kHungAfter);
  if (now < shared_->late_at) return shared_->reading;
  return {shared_->reading.directory, when_late_, shared_->reading.edition};
}

}  // namespace driftway
