#include "store/continuity.h"

#include "base/random.h"
#include "store/commit_mark.h"
#include "store/entries.h"
#include "store/folder.h"
#include "store/sqlite_store.h"

namespace driftway {
namespace fs = std::filesystem;

namespace store {
namespace {

using sqlite::Connection;

// These sort just before the journal, on pages that a commit writes anyway.
constexpr Key kCommits{Table::kHead, {UINT32_MAX}};
constexpr Key kStoreId{Table::kHead, {UINT32_MAX}, 1};

// A program that voted without counting its commits would leave the stamp as it is in a backup. Release 0.2.0 is one,
// and runs triggers, which `connect` turns off. So this shuts it out.
constexpr const char* kFence =
    "CREATE TRIGGER IF NOT EXISTS fence BEFORE INSERT ON entries"
    " BEGIN SELECT RAISE(ABORT, 'a later release has written this store'); END";

std::uint64_t number_at(Connection& connection, const Key& key) {
  const std::optional<Bytes> number = value_of(connection, key);
  return number ? decode<std::uint64_t>(*number) : 0;
}

}  // namespace

std::uint32_t counted_commits(Connection& connection) {
  return static_cast<std::uint32_t>(number_at(connection, kCommits));
}

void count_commit(Connection& connection, std::uint32_t commits) {
  connection.execute(kFence);
  write_all(connection, std::array{Write{kCommits, encode(std::uint64_t{commits})}});
}

std::uint64_t give_new_id(Connection& connection) {
  const std::uint64_t id = Random(system_entropy(), "store").below(UINT64_MAX);
  write_all(connection, std::array{Write{kStoreId, encode(id)}});
  return id;
}

// A store has no mark until it has been opened by a release that keeps one.
void check_nothing_is_lost(Connection& connection, const fs::path& folder) {
  // In this order a running node can only put the store further ahead.
  const std::optional<std::uint32_t> confirmed = read_commit_mark(folder / kMarkFile);
  const std::uint32_t commits = counted_commits(connection);
  if (commits != 0 && !confirmed && !read_commit_mark(folder / kMarkFile)) {
    connection.damaged(fmt::format("{} is missing or holds no count, so lost writes would not show", kMarkFile));
  }
  if (confirmed && commits < *confirmed) {
    connection.damaged(
        fmt::format("it holds {} of the {} commits that it synced, or was replaced by another", commits, *confirmed));
  }
  check_open_epoch_is_indexed(connection);
}

FolderStamp read_stamp(Connection& connection, const fs::path& folder, std::uint32_t commits) {
  FolderStamp stamp(folder / kStampFolder, {number_at(connection, kStoreId), folder / kFile});
  stamp.find(commits);
  return stamp;
}

}  // namespace store

void check_commits(const fs::path& folder) {
  store::check_nothing_is_lost(*store::connect(folder, SQLITE_OPEN_READONLY), folder);
}

void check_store(const fs::path& folder, LostWrites lost_writes) {
  if (lost_writes == LostWrites::kRefuse) check_commits(folder);
  read_commit_mark(folder / store::kMarkFile);  // Whatever it holds, the store cannot be opened unless it can be read.
  store::check_every_value(*store::connect(folder, SQLITE_OPEN_READONLY));
}

bool was_rolled_back(const fs::path& folder) {
  const auto connection = store::connect(folder, SQLITE_OPEN_READONLY);
  return has_stamp_ahead_of(folder / store::kStampFolder, store::counted_commits(*connection));
}

// A running node renames the stamp just after it sets the mark, so one look can miss it, or find it ahead.
bool may_be_a_copy(const fs::path& folder) {
  constexpr int kLooks = 5;
  const auto connection = store::connect(folder, SQLITE_OPEN_READONLY);
  for (int look = 0; look < kLooks; ++look) {
    const std::uint32_t commits = read_commit_mark(folder / store::kMarkFile).value_or(0);
    if (store::read_stamp(*connection, folder, commits).vouches()) return false;
  }
  return true;
}

}  // namespace driftway
