// Keeps a session's verdict fresh on a thread of its own, so that no reader waits for a mirror.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/system/session.h"

namespace driftway::client {

// Any thread may call any method. The lock is never held over a download or a file.
class Follower {
 public:
  // A current verdict that was saved counts as the first refresh. Without one, that starts at once.
  Follower(SessionOptions options, const Clock& clock);

  // The newest verdict. It stays through failed refreshes for as long as it is valid, and none of them has outdated it.
  // After that, or before the first, this throws a Failure, which also says what went wrong with the last refresh.
  std::shared_ptr<const Snapshot> snapshot() const;

  // Throws the Failure of the last refresh, if it failed or found no current verdict.
  void check_last_refresh() const;

  // A number that changes when a refresh ends, when the verdict expires, and when its grace ends. It is 0 until the
  // first of those.
  std::uint64_t changes() const;
  // Returns that number once it is other than `seen`, or after `patience`. Throws Cancelled once stopped.
  std::uint64_t wait(std::uint64_t seen, Milliseconds patience) const;

  // Breaks off any download, and returns when the thread has ended. The destructor does it too.
  void stop();

 private:
  void run(const std::stop_token& stop);
  void await_refresh(const std::stop_token& stop);
  void refresh(const std::stop_token& stop);
  std::uint64_t changes_when_locked() const;

  const Clock& clock_;
  Notice notice_;
  std::vector<std::string> notices_;  // Of the refresh under way. This and the next two are the thread's alone.
  Session session_;
  WallTime refresh_at_;
  Now planned_at_ = clock_.now();  // The one reading of the clocks from which that was drawn.

  mutable std::mutex mutex_;
  mutable std::condition_variable_any changed_;
  std::shared_ptr<const Snapshot> snapshot_;
  std::optional<Failure> failure_;  // Of the last refresh.
  std::uint64_t refreshes_ = 0;

  std::once_flag stopped_;
  std::jthread thread_;
  std::stop_token stop_;
};

}  // namespace driftway::client
