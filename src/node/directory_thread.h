// Polls the directory on a thread of its own, so that a mount or a server that hangs stops nothing else.
#pragma once

#include <future>
#include <thread>

#include "directory/directory_watch.h"

namespace driftway {

class DirectoryThread {
 public:
  struct Reading {
    std::shared_ptr<const Directory> directory;  // The same pointer until it changes.
    std::string problem;                         // As DirectoryWatch's.
    std::optional<Edition> edition;
  };

  // As DirectoryWatch. A file whose first read hangs counts as bad.
  explicit DirectoryThread(const DirectoryFeed& feed);
  DirectoryThread(const DirectoryThread&) = delete;
  ~DirectoryThread();  // Leaves a thread behind that is stuck in a read.

  Reading latest() const;

 private:
  struct Shared {
    std::mutex mutex;
    Reading reading;
    SteadyTime late_at;  // Unless another poll has ended by then.
    SteadyTime asked_at;
  };

  std::string when_late_;  // The problem.
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  std::shared_future<void> ended_;
  std::jthread thread_;
};

}  // namespace driftway
