#include "store/folder_stamp.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>

#include "store/system_call.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDraft = "draft";
constexpr const char* kAnchor = "anchor";
constexpr const char* kLink = "link";

// All zeros if there is no such file.
struct statx look_at(const fs::path& file) {
  struct statx found{};
  const bool exists = statx(AT_FDCWD, file.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, &found) == 0;
  expect(exists || errno == ENOENT, "look at", file);
  if ((found.stx_mask & STATX_BTIME) == 0) found.stx_btime = {};
  return found;
}

// The device's number is left out, since a reboot may change it.
std::string identity_of(const fs::path& file) {
  const struct statx found = look_at(file);
  return fmt::format("{}-{}.{}", found.stx_ino, found.stx_btime.tv_sec, found.stx_btime.tv_nsec);
}

// A new file may get a deleted one's inode. Without birth times, only the time of the last change tells them apart.
std::string identity_of_constant(const fs::path& file) {
  const struct statx found = look_at(file);
  if ((found.stx_mask & STATX_BTIME) != 0) return identity_of(file);
  return fmt::format("{}-{}.{}", found.stx_ino, found.stx_ctime.tv_sec, found.stx_ctime.tv_nsec);
}

// Any SQLite program may delete a log that it has emptied, and the next makes one. A restored log has an older date.
bool is_unused(const fs::path& log) {
  const struct statx found = look_at(log);
  const auto time = [](const statx_timestamp& stamp) { return std::pair(stamp.tv_sec, stamp.tv_nsec); };
  return found.stx_size == 0 && time(found.stx_mtime) >= time(found.stx_btime);
}

void open_and_sync(const fs::path& path, int flags) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0644);
  expect(descriptor >= 0, "open", path);
  const std::unique_ptr<const int, void (*)(const int*)> closer(&descriptor, [](const int* held) { close(*held); });
  expect(fsync(descriptor) == 0, "sync", path);
}

}  // namespace

FolderStamp::FolderStamp(fs::path subfolder, StampedStore store, std::uint64_t commits, bool is_expected)
    : subfolder_(std::move(subfolder)), store_(std::move(store)) {
  for (const fs::path& file : fs::exists(subfolder_) ? fs::directory_iterator(subfolder_) : fs::directory_iterator()) {
    const std::string name = file.filename();
    std::uint64_t stamped = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), stamped).ec != std::errc{}) continue;
    const std::string own = name_for(file, stamped);
    const std::string but_for_log = own + lasting_files();
    const bool fits = name == but_for_log + identity_of(store_.log) ||
                      (name.starts_with(but_for_log) && is_unused(store_.log)) ||
                      name == own;  // The first stamps named no other file.
    shows_a_copy_ |= stamped > commits || !fits;
    own_ = file;
  }
  // A store has neither count nor stamp until a release that keeps them has opened it.
  shows_a_copy_ |= !own_ && (commits != 0 || is_expected);
  if (shows_a_copy_) own_.reset();
}

void FolderStamp::set(std::uint64_t commits) {
  if (!own_) {
    fs::remove_all(subfolder_);
    fs::create_directory(subfolder_);
    open_and_sync(own_.emplace(subfolder_ / kDraft), O_WRONLY | O_CREAT);
  }
  const bool is_first = other_files_.empty();
  if (is_first) {
    open_and_sync(subfolder_ / kAnchor, O_RDONLY | O_CREAT);
    std::error_code there_or_unsupported;
    fs::create_symlink(kAnchor, subfolder_ / kLink, there_or_unsupported);
    sync_folders();
    other_files_ = lasting_files() + identity_of(store_.log);
  }
  const fs::path renamed = subfolder_ / (name_for(*own_, commits) + other_files_);
  expect(std::rename(own_->c_str(), renamed.c_str()) == 0, "rename", *own_);
  own_ = renamed;
  if (is_first) sync_folders();
}

void FolderStamp::change_id(std::uint64_t store_id) {
  store_.id = store_id;
  other_files_.clear();
}

std::string FolderStamp::name_for(const fs::path& file, std::uint64_t commits) const {
  return fmt::format("{}-{}-{}", commits, store_.id, identity_of(file));
}

std::string FolderStamp::lasting_files() const {
  return fmt::format("_{}_{}_{}_", identity_of_constant(subfolder_ / kAnchor), identity_of_constant(subfolder_ / kLink),
                     identity_of(store_.file));
}

void FolderStamp::sync_folders() const {
  for (const fs::path& folder : {subfolder_, subfolder_.parent_path()}) open_and_sync(folder, O_RDONLY | O_DIRECTORY);
}

}  // namespace driftway
