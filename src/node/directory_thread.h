// Polls one maintainer's directory on a thread of its own, so that a mount or a server that hangs stops nothing else.
#pragma once

#include <future>
#include <thread>

#include "directory/directory_watch.h"

namespace driftway {

class DirectoryThread {
 public:
  static constexpr Seconds kHungAfter{10};

  struct Reading {
    std::shared_ptr<const Directory> directory;  // The same pointer until it changes. Null before the first.
    std::string problem;                         // As DirectoryWatch's.
    std::optional<Edition> edition;
  };

  explicit DirectoryThread(const DirectoryFeed& feed);
  DirectoryThread(const DirectoryThread&) = delete;
  ~DirectoryThread();  // Leaves a thread behind that is stuck in a read.

  // Empty until the first try has ended. A file whose first read hangs counts as bad, and its spare serves.
  std::optional<Reading> first_reading();
  Reading latest() const;

  // It looks for that file only while it is wanted, so a network that runs asks its maintainers for nothing more.
  std::optional<RestartFile> restart_file(bool is_wanted);

 private:
  struct Shared {
    std::mutex mutex;
    Reading reading;
    bool has_tried = false;
    SteadyTime late_at;  // Unless another poll has ended by then.
    SteadyTime asked_at;
    bool wants_restart_file = false;
    std::optional<RestartFile> restart_file;
  };

  static void follow(Shared& shared, const DirectoryFeed& feed, const std::stop_token& stop);

  DirectoryFeed feed_;
  SteadyTime started_at_ = SystemClock().now().steady;
  std::string when_late_;  // The problem.
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  std::shared_future<void> ended_;
  std::jthread thread_;
};

}  // namespace driftway
