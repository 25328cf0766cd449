#include "store/folder_stamp.h"

#include <sys/stat.h>

#include <charconv>

#include "files/system_call.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDraft = "draft";
constexpr const char* kAnchor = "anchor";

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

void open_and_sync(const fs::path& path, int flags) { expect(fsync(open_path(path, flags)) == 0, "sync", path); }

}  // namespace

void FolderStamp::find(std::uint64_t commits) {
  for (const fs::path& file : fs::exists(subfolder_) ? fs::directory_iterator(subfolder_) : fs::directory_iterator()) {
    const std::string name = file.filename();
    std::uint64_t stamped = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), stamped).ec != std::errc{}) continue;
    // Release 0.3.0 named more files, before the store and after it.
    const bool fits = name.starts_with(name_for(file, stamped)) && name.contains(end_of_name());
    if (stamped > commits || !fits) return own_.reset();
    own_ = file;
  }
}

void FolderStamp::set(std::uint64_t commits) {
  if (!own_) {
    fs::remove_all(subfolder_);
    fs::create_directory(subfolder_);
    open_and_sync(subfolder_ / kAnchor, O_WRONLY | O_CREAT);
    open_and_sync(own_.emplace(subfolder_ / kDraft), O_WRONLY | O_CREAT);
  }
  const fs::path renamed = subfolder_ / (name_for(*own_, commits) + end_of_name());
  expect(std::rename(own_->c_str(), renamed.c_str()) == 0, "rename", *own_);
  own_ = renamed;
  if (std::exchange(is_synced_, true)) return;
  for (const fs::path& folder : {subfolder_, subfolder_.parent_path()}) open_and_sync(folder, O_RDONLY | O_DIRECTORY);
}

void FolderStamp::change_id(std::uint64_t store_id) {
  store_.id = store_id;
  is_synced_ = false;
}

std::string FolderStamp::name_for(const fs::path& file, std::uint64_t commits) const {
  return fmt::format("{}-{}-{}_{}_", commits, store_.id, identity_of(file), identity_of_constant(subfolder_ / kAnchor));
}

std::string FolderStamp::end_of_name() const { return fmt::format("_{}_", identity_of(store_.file)); }

}  // namespace driftway
