// Does slow work for requests, one job at a time and in order, on a thread that lives while there is any. All who ask
// for the same share a job, and one that nobody holds any longer is not begun. For any threads.
#pragma once

#include <deque>
#include <functional>
#include <future>
#include <string>
#include <thread>
#include <vector>

namespace driftway {

class Worker {
 public:
  using Result = std::shared_ptr<const void>;
  using Work = std::function<Result()>;

  class Job {
   public:
    Job(std::string name, Work work) : name_(std::move(name)), work_(std::move(work)) {}

    const std::string& name() const { return name_; }
    bool is_done() const { return result_.wait_for(std::chrono::seconds{}) == std::future_status::ready; }
    void wait() const { result_.wait(); }

   private:
    friend Worker;
    const std::string name_;
    Work work_;
    std::promise<Result> promise_;
    const std::shared_future<Result> result_ = promise_.get_future();
    std::vector<std::function<void()>> wakes_;
  };

  // `plan` is called only if there is no such job yet, and may throw. `wake` is called once the job is done.
  std::shared_ptr<const Job> order(const std::string& name, const std::function<Work()>& plan,
                                   std::function<void()> wake);
  Result result_of(const Job& done);  // Throws what its work threw.

 private:
  void run(const std::stop_token& stop);

  std::mutex mutex_;
  std::deque<std::weak_ptr<Job>> jobs_;  // The first is being done. The thread ends when it leaves this empty.
  std::jthread thread_;
};

}  // namespace driftway
