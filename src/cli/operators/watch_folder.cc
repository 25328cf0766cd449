#include "cli/operators/watch_folder.h"

#include <sys/file.h>

#include <thread>

#include "cli/operators/commands.h"
#include "client/system/client_files.h"
#include "files/system_call.h"

namespace driftway {
namespace {

constexpr Seconds kLongestWaitForWrite{20};

}  // namespace

WatchFolder::WatchFolder(const std::filesystem::path& chosen) {
  if (chosen.empty() && client::state_folder().empty()) throw Error("HOME is not set, so give --state");
  path_ = chosen.empty() ? client::state_folder() / "watch" : std::filesystem::absolute(chosen);
  make_folder(path_);
}

// A second run would tell everything again, and could undo the first one's record.
void WatchFolder::lock() {
  const bool is_locked = flock(lock_.emplace(open_path(path_, O_RDONLY | O_DIRECTORY)), LOCK_EX | LOCK_NB) == 0;
  if (!is_locked && errno == EWOULDBLOCK) {
    throw Error("another watch is using {}: give this one a --state of its own", path_.string());
  }
  expect(is_locked, "lock", path_);
}

bool WatchFolder::write(std::string_view name, std::string content) try {
  const auto await = [&](Seconds patience) {
    if (writing_.wait_for(patience) != std::future_status::ready) throw Error("a write to {} hangs", path_.string());
  };
  if (writing_.valid()) await({});
  std::packaged_task<void()> task(std::bind_front(write_file_atomically, path_ / name, std::move(content)));
  writing_ = task.get_future();
  std::thread(std::move(task)).detach();
  await(kLongestWaitForWrite);
  writing_.get();
  return true;
} catch (const std::runtime_error& cause) {
  tell("{}. Messages are still sent, but a restart may repeat them", cause.what());
  return false;
}

}  // namespace driftway
