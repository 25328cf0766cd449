// What comes over links without a place waits here, so that strangers, who are free to make, cannot keep votes and
// jobs waiting. Each link's events stay in order. For the protocol's thread.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/link.h"

namespace driftway {

class GuestLane {
 public:
  using Task = std::function<void()>;

  void set_place(LinkId link, bool has_place) {
    if (has_place) {
      placed_.insert(link);
    } else {
      placed_.erase(link);
    }
  }

  void run_or_queue(LinkId link, Task task) {
    if (placed_.contains(link) && !queued_.contains(link)) return task();
    ++queued_[link];
    tasks_.emplace_back(link, std::move(task));
  }

  bool empty() const { return tasks_.empty(); }

  // Runs one task if the thread had nothing else to do, and now and then if it had.
  void take_turn(bool is_idle) {
    if (tasks_.empty() || (!is_idle && ++turns_passed_ < kMostTurnsPassed)) return;
    turns_passed_ = 0;
    const auto [link, task] = std::move(tasks_.front());
    tasks_.pop_front();
    if (--queued_.at(link) == 0) queued_.erase(link);
    task();
  }

 private:
  static constexpr int kMostTurnsPassed = 8;

  std::set<LinkId> placed_;
  std::map<LinkId, std::size_t> queued_;
  std::deque<std::pair<LinkId, Task>> tasks_;
  int turns_passed_ = 0;
};

}  // namespace driftway
