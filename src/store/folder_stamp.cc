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

// The device's number is left out, since a reboot may change it.
std::string name_for(const fs::path& file, std::uint64_t store_id, std::uint64_t commits) {
  struct statx found{};
  expect(statx(AT_FDCWD, file.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME, &found) == 0, "look at", file);
  return fmt::format("{}-{}-{}-{}.{}", commits, store_id, found.stx_ino, found.stx_btime.tv_sec,
                     found.stx_btime.tv_nsec);
}

void open_and_sync(const fs::path& path, int flags) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0644);
  expect(descriptor >= 0, "open", path);
  const std::unique_ptr<const int, void (*)(const int*)> closer(&descriptor, [](const int* held) { close(*held); });
  expect(fsync(descriptor) == 0, "sync", path);
}

}  // namespace

FolderStamp::FolderStamp(fs::path subfolder, std::uint64_t store_id, std::uint64_t commits, bool is_expected)
    : subfolder_(std::move(subfolder)), store_id_(store_id) {
  for (const fs::path& file : fs::exists(subfolder_) ? fs::directory_iterator(subfolder_) : fs::directory_iterator()) {
    const std::string name = file.filename();
    std::uint64_t stamped = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), stamped).ec != std::errc{}) continue;
    shows_a_copy_ |= stamped > commits || name != name_for(file, store_id, stamped);
    own_ = file;
  }
  // A store has neither count nor stamp until a release that keeps them has opened it.
  shows_a_copy_ |= !own_ && (commits != 0 || is_expected);
  if (shows_a_copy_) own_.reset();
}

void FolderStamp::set(std::uint64_t commits) {
  const bool is_new = !own_;
  if (is_new) {
    fs::remove_all(subfolder_);
    fs::create_directory(subfolder_);
    open_and_sync(own_.emplace(subfolder_ / kDraft), O_WRONLY | O_CREAT);
  }
  const fs::path renamed = subfolder_ / name_for(*own_, store_id_, commits);
  expect(std::rename(own_->c_str(), renamed.c_str()) == 0, "rename", *own_);
  own_ = renamed;
  if (!is_new) return;
  for (const fs::path& folder : {subfolder_, subfolder_.parent_path()}) open_and_sync(folder, O_RDONLY | O_DIRECTORY);
}

}  // namespace driftway
