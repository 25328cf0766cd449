#include "files/whole_file.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>
#include <optional>
#include <random>
#include <system_error>
#include <thread>

#include "files/access.h"

#include "files/system_call.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;

constexpr int kMostLinks = 40;  // As the kernel follows.
constexpr std::chrono::seconds kLongestLockWait{60};
constexpr std::chrono::milliseconds kBetweenLockTries{20};

struct Close {
  void operator()(std::FILE* file) const { std::fclose(file); }
};
using File = std::unique_ptr<std::FILE, Close>;

bool write_all(std::FILE* file, std::string_view content) {
  return std::fwrite(content.data(), 1, content.size(), file) == content.size() && std::fflush(file) == 0;
}

bool is_open_as(std::FILE* file, const fs::path& path) {
  struct stat opened{};
  struct stat named{};
  return fstat(fileno(file), &opened) == 0 && stat(path.c_str(), &named) == 0 && opened.st_dev == named.st_dev &&
         opened.st_ino == named.st_ino;
}

// Whether it is another user's, in a folder such as /tmp, where anybody could have put it.
bool may_be_planted(const fs::path& path) {
  struct stat entry{};
  struct stat folder{};
  return lstat(path.c_str(), &entry) == 0 && stat(path.parent_path().c_str(), &folder) == 0 &&
         (folder.st_mode & S_IWOTH) != 0 && entry.st_uid != geteuid() && entry.st_uid != folder.st_uid;
}

void keep_access(const fs::path& old, std::FILE* file) {
  if (!may_be_planted(old)) copy_access(old, fileno(file));
}

// The plain file, present or not, that `path` leads to. Empty if it leads to a stream.
std::optional<fs::path> plain_file_at(const fs::path& path) {
  fs::path file = fs::absolute(path);
  std::error_code unseen;  // The write will then fail, and say why.
  for (int links = 0; fs::is_symlink(file, unseen); ++links) {
    if (links == kMostLinks) throw Error("cannot write {}: its links go round", path.string());
    if (may_be_planted(file)) throw Error("cannot write {}: it is another user's link", file.string());
    // Such a link, as behind /dev/stdout, stands for a descriptor that is open, whatever file it names.
    if (fs::canonical(file.parent_path()).string().starts_with("/proc/")) return std::nullopt;
    file = file.parent_path() / fs::read_symlink(file);
  }
  const fs::file_status status = fs::status(file, unseen);
  if (fs::is_fifo(status) || fs::is_character_file(status)) return std::nullopt;
  if (fs::exists(status) && !fs::is_regular_file(status)) throw Error("cannot write {}: it is no file", path.string());
  return file;
}

}  // namespace

std::string read_file(const std::filesystem::path& path, std::size_t most_bytes) {
  const auto allow = [&](std::size_t bytes) {
    if (bytes > most_bytes) throw Error("{} is longer than {} bytes", path.string(), most_bytes);
    return bytes;
  };
  const File file(std::fopen(path.c_str(), "rbe"));
  expect(file != nullptr, "read", path);
  std::string content;
  std::error_code no_size;  // As of a pipe.
  if (const auto size = std::filesystem::file_size(path, no_size); !no_size) content.reserve(allow(size));
  std::array<char, 1 << 16> buffer{};
  while (const std::size_t size = std::fread(buffer.data(), 1, buffer.size(), file.get())) {
    allow(content.size() + size);
    content.append(buffer.data(), size);
  }
  expect(std::ferror(file.get()) == 0, "read", path);
  return content;
}

void write_file_atomically(const std::filesystem::path& path, std::string_view content) {
  const std::optional<fs::path> target = plain_file_at(path);
  if (!target) {
    const File stream(std::fopen(path.c_str(), "abe"));
    return expect(stream && write_all(stream.get(), content), "write", path);
  }
  const fs::path draft = fmt::format("{}.{:x}.draft", target->string(), std::random_device{}());
  const File file(std::fopen(draft.c_str(), "wbxe"));
  expect(file != nullptr, "write", path);
  try {
    keep_access(*target, file.get());
    expect(write_all(file.get(), content) && fsync(fileno(file.get())) == 0 &&
               std::rename(draft.c_str(), target->c_str()) == 0,
           "write", path);
  } catch (const Error&) {
    std::remove(draft.c_str());
    throw;
  }
  sync_folder_of(*target);
}

// On a file of its own: `path` is replaced, and others may lock its folder. The holder removes it, so a lock that was
// taken on a removed file counts for nothing.
UpdateLock::UpdateLock(const std::filesystem::path& path, const std::stop_token& stop, const char* suffix) {
  const std::optional<fs::path> target = plain_file_at(path);
  if (!target) return;
  path_ = target->string() + suffix;
  for (auto waited = std::chrono::milliseconds{0}; waited < kLongestLockWait; waited += kBetweenLockTries) {
    File file(std::fopen(path_.c_str(), "wxe"));
    if (!file && errno == ENOENT) {
      throw NoSuchFolder("cannot write {}: {}", path.string(), std::generic_category().message(ENOENT));
    }
    expect(file || errno == EEXIST, "write", path);
    if (file) {
      // Whoever may replace `path` must be able to open what a killed run leaves, and its owner to remove it.
      keep_access(*target, file.get());
      open_to_all(fileno(file.get()));
    } else {
      file.reset(std::fopen(path_.c_str(), "r+e"));  // It may be gone, or not yet open to all.
    }
    const bool is_locked = file && flock(fileno(file.get()), LOCK_EX | LOCK_NB) == 0;
    expect(!file || is_locked || errno == EWOULDBLOCK, "lock", path_);
    if (is_locked && is_open_as(file.get(), path_)) {
      file_ = file.release();
      return;
    }
    if (stop.stop_requested()) throw LockIsHeld("it was stopped while another run held {}", path_.string());
    std::this_thread::sleep_for(kBetweenLockTries);
  }
  throw Error("another run has held {} for {} s. It may be stopped. If there is none, delete that file", path_.string(),
              kLongestLockWait.count());
}

UpdateLock::~UpdateLock() {
  if (file_ == nullptr) return;
  std::remove(path_.c_str());
  std::fclose(file_);
}

std::vector<fs::path> entries_of(const fs::path& folder) try {
  if (!fs::is_directory(folder)) return {};
  std::vector<fs::path> entries{fs::directory_iterator(folder), {}};
  std::erase(entries, folder / "lost+found");
  return entries;
} catch (const fs::filesystem_error& failure) {
  throw Error("cannot list {}: {}", folder.string(), failure.code().message());
}

void make_folder(const fs::path& folder) {
  std::error_code failure;
  fs::create_directories(folder, failure);
  if (failure) throw Error("cannot make the folder {}: {}", folder.string(), failure.message());
}

void sync_folder_of(const std::filesystem::path& path) {
  const File folder(std::fopen(std::filesystem::absolute(path).parent_path().c_str(), "re"));
  expect(folder && fsync(fileno(folder.get())) == 0, "sync the folder of", path);
}

void write_output(std::string_view content) { expect(write_all(stdout, content), "write", "standard output"); }

void write_notice(std::string_view content) { write_all(stderr, content); }

void write_summary_of(const std::filesystem::path& written, std::string_view content) {
  is_open_as(stdout, written) ? write_notice(content) : write_output(content);
}

}  // namespace driftway
