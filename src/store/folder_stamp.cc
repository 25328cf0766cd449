#include "store/folder_stamp.h"

#include <fmt/ranges.h>

#include <charconv>

#include "base/hash.h"
#include "files/system_call.h"
#include "log/store_errors.h"
#include "store/file_marks.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;
using store::identity_of;
using store::identity_of_constant;

constexpr const char* kDraft = "draft";
constexpr const char* kAnchor = "anchor";
constexpr std::string_view kNote = "note";
constexpr std::size_t kSignDigits = 24;

std::vector<fs::path> files_in(const fs::path& folder) try {
  return fs::exists(folder) ? std::vector<fs::path>(fs::directory_iterator(folder), {}) : std::vector<fs::path>{};
} catch (const fs::filesystem_error& cause) {
  throw Unreadable("cannot list {}: {}. Unless you can mend that, start the node once with --recover", folder.string(),
                   cause.code().message());
}

std::optional<std::uint64_t> count_in_name_of(const fs::path& file) {
  const std::string name = file.filename();
  std::uint64_t count = 0;
  const bool has_one = std::from_chars(name.data(), name.data() + name.size(), count).ec == std::errc{};
  return has_one ? std::optional(count) : std::nullopt;
}

void open_and_sync(const fs::path& path, int flags) { expect(fsync(open_path(path, flags)) == 0, "sync", path); }

}  // namespace

bool has_stamp_ahead_of(const fs::path& subfolder, std::uint64_t commits) {
  return std::ranges::any_of(files_in(subfolder),
                             [&](const fs::path& file) { return count_in_name_of(file) > commits; });
}

bool can_list(const fs::path& subfolder) try {
  files_in(subfolder);
  return true;
} catch (const Unreadable&) {
  return false;
}

void FolderStamp::find(std::uint64_t commits) {
  const std::vector<fs::path> files = files_in(subfolder_);
  for (const fs::path& file : files) {
    if (file.filename().native().starts_with(kNote)) note_ = file;
  }
  for (const fs::path& file : files) {
    const std::string name = file.filename();
    const std::optional<std::uint64_t> stamped = count_in_name_of(file);
    if (!stamped) continue;
    // Release 0.3.0 named more files, before the store and after it.
    const bool fits = name.starts_with(name_for(file, *stamped)) && name.contains(end_of_name());
    if (stamped > commits || !(fits || is_noted(file, *stamped))) return own_.reset();
    own_ = file;
  }
}

void FolderStamp::set(std::uint64_t commits) {
  if (!own_) {
    note_.reset();
    fs::remove_all(subfolder_);
    fs::create_directory(subfolder_);
    open_and_sync(subfolder_ / kAnchor, O_WRONLY | O_CREAT);
    open_and_sync(own_.emplace(subfolder_ / kDraft), O_WRONLY | O_CREAT);
  }
  if (!is_synced_) store::try_to_backdate(*own_);
  const fs::path renamed = subfolder_ / (name_for(*own_, commits) + end_of_name());
  expect(std::rename(own_->c_str(), renamed.c_str()) == 0, "rename", *own_);
  own_ = renamed;
  renew_note();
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

// A remount may change every inode, and a new owner every time of change. Each of these outlasts one of the two.
std::vector<std::string> FolderStamp::signs_of(const fs::path& file) const {
  std::vector<std::string> signs;
  const auto add = [&](const auto&... marks) {
    if ((marks && ...)) signs.push_back(to_hex(hash_of("stamp", *marks...)).substr(0, kSignDigits));
  };
  const fs::path anchor = subfolder_ / kAnchor;
  if (store::is_backdated(file)) {
    add(store::birth_time_of(file), store::birth_time_of(anchor), store::birth_time_of(store_.file));
    if (signs.empty()) add(store::change_time_of(file), store::change_time_of(anchor));
  }
  add(store::inode_generation_of(file), store::inode_generation_of(anchor));
  return signs;
}

bool FolderStamp::is_noted(const fs::path& file, std::uint64_t commits) const {
  const std::string name = file.filename();
  const std::string start = fmt::format("{}-{}-", commits, store_.id);
  const bool is_renumbered = !name.starts_with(start + identity_of(file) + "_");
  if (!note_ || !name.starts_with(start) || !(is_renumbered || name.contains(end_of_name()))) return false;
  return std::ranges::any_of(signs_of(file),
                             [&](const auto& sign) { return note_->filename().native().contains(sign); });
}

void FolderStamp::renew_note() {
  const fs::path note = subfolder_ / fmt::format("{}-{}", kNote, fmt::join(signs_of(*own_), "-"));
  if (note_ == note) return;
  if (note_) {
    expect(std::rename(note_->c_str(), note.c_str()) == 0, "rename", *note_);
  } else {
    open_path(note, O_WRONLY | O_CREAT);
  }
  note_ = note;
}

std::string FolderStamp::end_of_name() const { return fmt::format("_{}_", identity_of(store_.file)); }

}  // namespace driftway
