// The directory that a node goes by: what most of its maintainers list.
#pragma once

#include <list>
#include <span>

#include "node/directory_thread.h"

namespace driftway {

class FollowedDirectory {
 public:
  struct Reading {
    std::shared_ptr<const Directory> directory;  // The same pointer until it changes.
    std::string problem;                         // Of every maintainer that has one.
    bool most_are_sound = true;                  // So the problem changes nothing.
    std::optional<Edition> edition;              // Once this is stale, no majority is both sound and fresh.
  };

  // Waits for the directories of a majority, and throws Error if it cannot have them. With no feed it stays empty.
  explicit FollowedDirectory(std::span<const DirectoryFeed> feeds);

  Reading latest();
  std::vector<RestartFile> restart_files(bool are_wanted);  // As DirectoryThread's.

 private:
  std::list<DirectoryThread> maintainers_;
  std::vector<std::shared_ptr<const Directory>> copies_;  // From which the next was made.
  std::shared_ptr<const Directory> directory_ = std::make_shared<const Directory>();
};

}  // namespace driftway
