#include "api/worker.h"

#include <utility>

#include "base/thread_name.h"

namespace driftway {

std::shared_ptr<const Worker::Job> Worker::order(const std::string& name, const std::function<Work()>& plan,
                                                 std::function<void()> wake) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Job> job;
  for (const std::weak_ptr<Job>& each : jobs_) {
    if (std::shared_ptr<Job> held = each.lock(); held && held->name_ == name) job = std::move(held);
  }
  if (!job) {
    job = std::make_shared<Job>(name, plan());
    if (jobs_.empty()) thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
    std::erase_if(jobs_, [](const std::weak_ptr<Job>& each) { return each.expired(); });
    jobs_.emplace_back(job);
  }
  job->wakes_.push_back(std::move(wake));
  return job;
}

Worker::Result Worker::result_of(const Job& done) {
  const std::scoped_lock lock(mutex_);  // The thread has then let go of the job, and of any exception in it.
  return done.result_.get();
}

void Worker::run(const std::stop_token& stop) {
  name_this_thread("http-jobs");
  for (std::unique_lock lock(mutex_); !jobs_.empty() && !stop.stop_requested(); jobs_.pop_front()) {
    const std::shared_ptr<Job> job = jobs_.front().lock();
    if (!job) continue;
    lock.unlock();
    try {
      Result result = std::exchange(job->work_, {})();
      lock.lock();
      job->promise_.set_value(std::move(result));
    } catch (...) {
      lock.lock();
      job->promise_.set_exception(std::current_exception());
    }
    for (const std::function<void()>& wake : job->wakes_) wake();
  }
}

}  // namespace driftway
