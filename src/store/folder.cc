#include "store/folder.h"

#include <sys/file.h>

#include "files/system_call.h"
#include "store/folder_stamp.h"
#include "store/sqlite_store.h"

namespace driftway {
namespace fs = std::filesystem;

namespace store {

constexpr const char* kDoubtFile = "doubted";  // Empty, so it fits even a full disk.
constexpr std::array kFiles{kFile, kLogFile, kIndexFile, kMarkFile};

Folder::Folder(fs::path path)
    : path_(std::move(path)), descriptor_(open_path(path_, O_RDONLY | O_DIRECTORY, "open the folder")) {}

void Folder::lock() const {
  const bool locked = flock(descriptor_, LOCK_EX | LOCK_NB) == 0;
  if (!locked && errno == EWOULDBLOCK) throw Error("another node is using {}", path_.string());
  expect(locked, "lock", path_);
}

void Folder::sync() const { expect(fsync(descriptor_) == 0, "sync", path_); }

void make_synced_folder(const fs::path& folder) {
  if (fs::exists(folder)) return;
  const fs::path parent = fs::absolute(folder).parent_path();
  make_synced_folder(parent);
  std::error_code failure;
  fs::create_directory(folder, failure);
  if (failure) {
    throw Error(
        "cannot make the folder {}: {}. Make it for the node's user. With the package, root does that by "
        "`systemd-tmpfiles --create driftway-audit.conf`",
        folder.string(), failure.message());
  }
  Folder(parent).sync();
}

namespace {

fs::path next_place_for_damage(const fs::path& folder) {
  fs::path aside;
  for (int number = 1; aside.empty() || fs::exists(aside); ++number) aside = folder / fmt::format("damaged-{}", number);
  return aside;
}

}  // namespace
}  // namespace store

bool store_exists(const fs::path& folder) {
  // SQLite would apply a lost store's write-ahead log to a new one.
  return std::ranges::any_of(store::kFiles, [&](const char* name) { return fs::exists(folder / name); });
}

void note_doubt(const fs::path& folder) {
  const store::Folder held(folder);
  held.lock();
  if (!has_note_of_doubt(folder)) open_path(folder / store::kDoubtFile, O_WRONLY | O_CREAT);
  held.sync();
}

bool has_note_of_doubt(const fs::path& folder) { return fs::exists(folder / store::kDoubtFile); }

void remove_note_of_doubt(const fs::path& folder) { fs::remove(folder / store::kDoubtFile); }

// Within its folder, since a move to another takes the right to write to it.
std::optional<fs::path> set_unreadable_stamp_aside(const fs::path& folder) {
  const fs::path stamp = folder / store::kStampFolder;
  if (can_list(stamp)) return std::nullopt;
  const store::Folder held(folder);
  held.lock();
  fs::path aside = store::next_place_for_damage(folder);
  expect(std::rename(stamp.c_str(), aside.c_str()) == 0, "rename", stamp);
  return aside;
}

fs::path set_store_aside(const fs::path& folder) {
  const store::Folder held(folder);
  held.lock();
  fs::path aside = store::next_place_for_damage(folder);
  store::make_synced_folder(aside);
  // The main file goes first: without it, what an interruption leaves can never pass for a store.
  for (const char* name : store::kFiles) {
    if (fs::exists(folder / name)) fs::rename(folder / name, aside / name);
  }
  store::Folder(aside).sync();
  held.sync();
  return aside;
}

}  // namespace driftway
