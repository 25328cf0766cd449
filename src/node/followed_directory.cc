#include "node/followed_directory.h"

#include "directory/majority.h"

namespace driftway {

FollowedDirectory::FollowedDirectory(std::span<const DirectoryFeed> feeds) {
  if (feeds.empty()) return;
  for (const DirectoryFeed& feed : feeds) maintainers_.emplace_back(feed);

  // A bare majority may hold a hostile one, who could then unlist anybody. So the rest get some time too.
  const SteadyTime enough_at = SystemClock().now().steady + DirectoryThread::kHungAfter;
  const std::size_t needed = majority_of(feeds.size());
  for (;; std::this_thread::sleep_for(Milliseconds{2})) {
    std::size_t held = 0;
    std::vector<std::string> failures;
    for (DirectoryThread& maintainer : maintainers_) {
      const std::optional<DirectoryThread::Reading> first = maintainer.first_reading();
      if (first && first->directory) ++held;
      if (first && !first->directory) failures.push_back(first->problem);
    }
    if (failures.size() > feeds.size() - needed) throw Error("{}", fmt::join(failures, "; "));
    if (held + failures.size() == feeds.size() || (held >= needed && SystemClock().now().steady >= enough_at)) return;
  }
}

std::vector<RestartFile> FollowedDirectory::restart_files(bool are_wanted) {
  std::vector<RestartFile> files;
  for (DirectoryThread& maintainer : maintainers_) {
    if (std::optional<RestartFile> file = maintainer.restart_file(are_wanted)) files.push_back(std::move(*file));
  }
  return files;
}

FollowedDirectory::Reading FollowedDirectory::latest() {
  if (maintainers_.empty()) return {directory_};
  const std::size_t needed = majority_of(maintainers_.size());
  std::vector<DirectoryThread::Reading> readings;
  std::vector<std::shared_ptr<const Directory>> copies;
  std::vector<std::string> problems;
  for (const DirectoryThread& maintainer : maintainers_) {
    const DirectoryThread::Reading& reading = readings.emplace_back(maintainer.latest());
    copies.push_back(reading.directory);
    if (!reading.problem.empty()) problems.push_back(reading.problem);
  }
  if (std::exchange(copies_, copies) != copies) {
    const auto fresh = copies.size() == 1 ? copies.front() : std::make_shared<const Directory>(listed_by_most(copies));
    if (copies.size() == 1 || *fresh != *directory_) directory_ = fresh;
  }
  const auto worth = [](const DirectoryThread::Reading& reading) {
    return std::tuple(reading.edition.has_value(), reading.problem.empty(),
                      reading.edition ? reading.edition->valid_until : WallTime{});
  };
  std::ranges::sort(readings, std::greater{}, worth);
  return {directory_, fmt::format("{}", fmt::join(problems, "; ")), readings.size() - problems.size() >= needed,
          readings[needed - 1].edition};
}

}  // namespace driftway
