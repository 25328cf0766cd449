#include "node/directory_thread.h"

#include "node/rest.h"

namespace driftway {
namespace {

constexpr Seconds kBetweenPolls{1};
constexpr Seconds kLongestRead{2};

}  // namespace

DirectoryThread::DirectoryThread(const DirectoryFeed& feed)
    : feed_(feed),
      when_late_(feed.url.empty() ? fmt::format("a read of {} does not return", feed.file.string())
                                  : fmt::format("{} has given no whole answer for an epoch", feed.url)) {
  std::packaged_task<void(const std::stop_token&)> task(
      [shared = shared_, feed](const std::stop_token& stop) { follow(*shared, feed, stop); });
  ended_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

void DirectoryThread::follow(Shared& shared, const DirectoryFeed& feed, const std::stop_token& stop) {
  const auto publish = [&](Reading reading, SteadyTime excused_until) {
    const std::scoped_lock lock(shared.mutex);
    shared.reading = std::move(reading);
    shared.has_tried = true;
    shared.late_at = std::max(SystemClock().now().steady + kHungAfter, feed.url.empty() ? SteadyTime{} : excused_until);
  };
  SteadyTime look_at;
  const auto look_for_restart = [&] {
    std::unique_lock lock(shared.mutex);
    const SteadyTime now = SystemClock().now().steady;
    if (!shared.wants_restart_file || !feed.trust.signer || now < look_at) return;
    if (!feed.url.empty()) look_at = now + feed.between_downloads;
    lock.unlock();
    RestartFile found = restart_file_beside(feed, stop);
    lock.lock();
    const bool had_one = shared.restart_file && shared.restart_file->failure.empty();
    if (found.failure.empty() || !had_one) shared.restart_file = std::move(found);
  };
  // Whatever fails here, even for lack of memory, is one maintainer's problem. The node goes on with the last copy.
  Reading last;
  for (std::optional<DirectoryWatch> watch;;) {
    try {
      if (watch) {
        look_for_restart();
        watch->poll(SystemClock().now(), stop);
      } else {
        watch.emplace(feed, SystemClock().now(), stop);
      }
      last = {watch->directory(), watch->problem(), watch->edition()};
      publish(last, watch->excused_until());
    } catch (const std::exception& cause) {
      const bool is_worded = dynamic_cast<const Error*>(&cause) != nullptr;
      last.problem = is_worded ? cause.what()
                               : fmt::format("cannot take {}: {}",
                                             feed.url.empty() ? feed.file.string() : feed.url.shown(), cause.what());
      publish(last, SteadyTime::max());
    }
    if (!rest(stop, watch || feed.url.empty() ? kBetweenPolls : feed.between_downloads)) return;
  }
}

std::optional<RestartFile> DirectoryThread::restart_file(bool is_wanted) {
  const std::scoped_lock lock(shared_->mutex);
  shared_->wants_restart_file = is_wanted;
  if (!is_wanted) shared_->restart_file.reset();
  return shared_->restart_file;
}

std::optional<DirectoryThread::Reading> DirectoryThread::first_reading() {
  const std::scoped_lock lock(shared_->mutex);
  if (shared_->has_tried) return shared_->reading;
  if (!feed_.url.empty() || SystemClock().now().steady < started_at_ + kHungAfter) return std::nullopt;
  shared_->has_tried = true;
  try {
    DirectoryCopy spare = parse_directory(read_directory_text(feed_.spare), feed_.spare.string(), feed_.trust);
    shared_->reading = {std::make_shared<const Directory>(std::move(spare.directory)), when_late_, spare.edition};
  } catch (const Error&) {
    shared_->reading = {.problem = when_late_};
  }
  return shared_->reading;
}

DirectoryThread::~DirectoryThread() {
  thread_.request_stop();
  if (ended_.wait_for(kLongestRead) != std::future_status::ready) thread_.detach();
}

DirectoryThread::Reading DirectoryThread::latest() const {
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
