#include "store/file_marks.h"

#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <array>

#include "files/system_call.h"

namespace driftway::store {
namespace {

// All zeros if there is no such file.
struct statx look_at(const std::filesystem::path& file) {
  struct statx found{};
  const bool exists = statx(AT_FDCWD, file.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, &found) == 0;
  expect(exists || errno == ENOENT, "look at", file);
  if ((found.stx_mask & STATX_BTIME) == 0) found.stx_btime = {};
  return found;
}

std::string time_text(const statx_timestamp& time) { return fmt::format("{}.{}", time.tv_sec, time.tv_nsec); }

std::optional<std::string> unless_coarse(const statx_timestamp& time) {
  return time.tv_nsec == 0 ? std::nullopt : std::optional(time_text(time));
}

}  // namespace

std::string identity_of(const std::filesystem::path& file) {
  const struct statx found = look_at(file);
  return fmt::format("{}-{}", found.stx_ino, time_text(found.stx_btime));
}

std::string identity_of_constant(const std::filesystem::path& file) {
  const struct statx found = look_at(file);
  if ((found.stx_mask & STATX_BTIME) != 0) return identity_of(file);
  return fmt::format("{}-{}", found.stx_ino, time_text(found.stx_ctime));
}

std::optional<std::string> birth_time_of(const std::filesystem::path& file) {
  return unless_coarse(look_at(file).stx_btime);
}

std::optional<std::string> change_time_of(const std::filesystem::path& file) {
  return unless_coarse(look_at(file).stx_ctime);
}

std::optional<std::string> inode_generation_of(const std::filesystem::path& file) {
  const int opened = open(file.c_str(), O_RDONLY | O_CLOEXEC);
  long generation = 0;
  if (opened < 0 || ioctl(Descriptor(opened), FS_IOC_GETVERSION, &generation) != 0 || generation == 0) {
    return std::nullopt;
  }
  return fmt::format("{}-{}", look_at(file).stx_ino, generation);
}

bool is_backdated(const std::filesystem::path& file) { return look_at(file).stx_mtime.tv_sec == 0; }

void try_to_backdate(const std::filesystem::path& file) {
  const std::array<timespec, 2> read_and_written{timespec{.tv_nsec = UTIME_OMIT}, timespec{}};
  utimensat(AT_FDCWD, file.c_str(), read_and_written.data(), 0);
}

}  // namespace driftway::store
