#include <fcntl.h>
#include <sqlite3.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>
#include <map>
#include <ranges>
#include <set>
#include <sstream>
#include <thread>

#include "store/commit_mark.h"
#include "store/file_marks.h"
#include "store/sqlite.h"
#include "store/sqlite_store.h"
#include "store/stored_value.h"
#include "tests/support/fixtures.h"

namespace {

std::function<bool(const std::string& path)> on_sync;  // Returns false to fail it.
// Then there are no birth times, and each new file gets the inode of the one whose place it takes.
bool is_old_file_system = false;
std::function<void(struct statx&)> on_look;
std::atomic<off_t> bad_sector = -1;  // Of every file that the store reads by itself, and not through SQLite.

int observed_sync(int descriptor) {
  if (on_sync && !on_sync(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)))) {
    errno = EIO;
    return -1;
  }
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

}  // namespace

// These replace the C library's, for SQLite too.
extern "C" int fsync(int descriptor) { return observed_sync(descriptor); }
extern "C" int fdatasync(int descriptor) { return observed_sync(descriptor); }
extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t at) {
  if (at > bad_sector || at + static_cast<off_t>(size) <= bad_sector)
    return syscall(SYS_pread64, descriptor, bytes, size, at);
  errno = EIO;
  return -1;
}
extern "C" int statx(int folder, const char* path, int flags, unsigned mask, struct statx* found) {
  const auto result = static_cast<int>(syscall(SYS_statx, folder, path, flags, mask, found));
  if (result == 0 && is_old_file_system) {
    found->stx_ino = 1;
    found->stx_mask &= ~STATX_BTIME;
    found->stx_btime = {};
  }
  if (result == 0 && on_look) on_look(*found);
  return result;
}

namespace driftway::test {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

constexpr Key kFirst{Table::kSeal, {1}};
constexpr Key kSecond{Table::kJournal, {UINT32_MAX}, UINT32_MAX};

Bytes noise(std::size_t size) {
  Bytes bytes(size);
  Random(Digest{}, "noise").fill(bytes);
  return bytes;
}

std::string identity_of(const fs::path& file) {
  struct statx found{};
  statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &found);
  return fmt::format("_{}-{}.{}", found.stx_ino, found.stx_btime.tv_sec, found.stx_btime.tv_nsec);
}

fs::path stamp_in(const fs::path& folder) {
  for (const fs::path& each : fs::directory_iterator(folder / "stamp")) {
    if (std::isdigit(each.filename().string().front()) != 0) return each;
  }
  return {};
}

// File times move in ticks of up to 10 ms.
void let_time_pass() { std::this_thread::sleep_for(std::chrono::milliseconds(25)); }

class StoreTest : public ::testing::Test {
 protected:
  StoreTest() { create_store(folder, std::array{Write{kFirst, noise(20'000)}}); }
  ~StoreTest() override {
    on_sync = nullptr;
    on_look = nullptr;
    is_old_file_system = false;
    replace_call<void>(nullptr, nullptr);
  }

  // Of SQLite's system calls. With no name, all are restored.
  template <typename Call>
  static void replace_call(const char* name, Call* call) {
    sqlite3_vfs* system = sqlite3_vfs_find(nullptr);
    ASSERT_EQ(system->xSetSystemCall(system, name, reinterpret_cast<sqlite3_syscall_ptr>(call)), SQLITE_OK);
  }

  static void put(Store& store, const Key& key, std::optional<Bytes> value) {
    store.commit(std::array{Write{key, std::move(value)}});
  }
  static std::unique_ptr<Store> open_copy(const fs::path& copy) {
    return open_store(copy, LostWrites::kRefuse, Copies::kAccept);
  }
  void overwrite(std::streamoff offset, std::string_view bytes) const {
    std::fstream(file, std::ios::in | std::ios::out | std::ios::binary).seekp(offset) << bytes;
  }

  // The files as they are now, without the index in shared memory, which a crash makes void. A crash keeps inodes. So
  // the stamp's files are linked, and where its name has that of the store, it gets its copy's.
  fs::path crashed_copy() const {
    fs::remove_all(scratch / "crashed");
    fs::copy(folder, scratch / "crashed");
    fs::remove(scratch / "crashed/log.sqlite-shm");
    if (!fs::exists(folder / "stamp")) return scratch / "crashed";
    fs::create_directory(scratch / "crashed/stamp");
    for (const fs::path& each : fs::directory_iterator(folder / "stamp")) {
      std::string name = each.filename();
      if (const std::size_t at = name.rfind(identity_of(file)); at != std::string::npos) {
        name.replace(at, identity_of(file).size(), identity_of(scratch / "crashed/log.sqlite"));
      }
      fs::create_hard_link(each, scratch / "crashed/stamp" / name);
    }
    return scratch / "crashed";
  }

  Scratch scratch;
  fs::path folder = scratch / "deep/data";
  fs::path file = folder / "log.sqlite";
};

TEST_F(StoreTest, KeepsWritesAndErasuresInOrderAcrossARestart) {
  open_store(folder)->commit(std::array{Write{kSecond, Bytes{1}}, Write{kFirst}, Write{kSecond, Bytes{}}});
  const auto store = open_store(folder);
  EXPECT_EQ(store->get(kFirst), std::nullopt);
  EXPECT_EQ(store->get(kSecond), Bytes{});
}

TEST_F(StoreTest, IsNeverMadeImplicitlyOrOverAnother) {
  fs::create_directory(scratch / "empty");
  EXPECT_THAT(failure_of([&] { open_store(scratch / "empty"); }), HasSubstr("holds no store"));
  EXPECT_TRUE(fs::is_empty(scratch / "empty"));
  EXPECT_THAT(failure_of([&] { create_store(folder, {}); }), HasSubstr("already holds a store"));
}

TEST_F(StoreTest, HasOneWriterAndAnyNumberOfReaders) {
  const auto store = open_store(folder);
  EXPECT_THAT(failure_of([&] { open_store(folder); }), HasSubstr("another node is using"));
  EXPECT_THAT(failure_of([&] { set_store_aside(folder); }), HasSubstr("another node is using"));
  const auto reader = open_archive(folder);
  put(*store, kSecond, Bytes{7});
  EXPECT_EQ(reader->get(kSecond), Bytes{7});
  fs::copy(folder, scratch / "copy");
  EXPECT_EQ(open_archive(scratch / "copy")->get(kSecond), Bytes{7});
}

TEST_F(StoreTest, OpensWhileAReaderHoldsASnapshot) {
  put(*open_store(folder), kSecond, Bytes{1});
  sqlite::Connection reader(file, SQLITE_OPEN_READONLY);
  sqlite::Query snapshot(reader, "SELECT kind FROM entries");
  {
    const auto store = open_store(folder);
    put(*store, kSecond, Bytes{2});
    ASSERT_TRUE(snapshot.next_row());
    put(*store, kSecond, Bytes{3});
  }
  const auto store = open_store(folder);
  EXPECT_EQ(store->get(kSecond), Bytes{3});
  put(*store, kSecond, Bytes{4});
  EXPECT_EQ(store->get(kSecond), Bytes{4});
}

TEST_F(StoreTest, SyncsANewStoreAndEachFolderThatLeadsToIt) {
  std::vector<std::string> synced;
  on_sync = [&](const std::string& path) {
    synced.push_back(fs::path(path).filename());
    return true;
  };
  create_store(scratch / "deep/a/b", {});
  EXPECT_THAT(synced, ::testing::IsSupersetOf({"deep", "a", "draft.sqlite"}));
  EXPECT_EQ(synced.back(), "b");
}

TEST_F(StoreTest, ShowsACommitOnlyAfterItsSync) {
  const auto store = open_store(folder);
  put(*store, kFirst, Bytes{1});
  std::vector<std::optional<Bytes>> seen_during_sync;
  on_sync = [&](const std::string& path) {
    if (path.ends_with("-wal")) seen_during_sync.push_back(store->get(kFirst));
    return true;
  };
  put(*store, kFirst, Bytes{2});
  EXPECT_THAT(seen_during_sync, ::testing::ElementsAre(Bytes{1}));
  EXPECT_EQ(store->get(kFirst), Bytes{2});
  on_sync = nullptr;
}

TEST_F(StoreTest, ACommitSyncsTheLogAndThenItsMarkAndLeavesTheCompactionForLater) {
  const auto store = open_store(folder);
  put(*store, kFirst, Bytes{1});
  std::vector<std::string> synced;
  on_sync = [&](const std::string& path) {
    synced.push_back(fs::path(path).filename());
    EXPECT_EQ(store->get(kFirst), Bytes{1});
    return true;
  };
  store->compact();
  put(*store, kSecond, noise(6'000'000));
  EXPECT_THAT(synced, ::testing::ElementsAre("log.sqlite-wal", "log.sqlite-synced"));
  store->compact();
  EXPECT_EQ(synced.back(), "log.sqlite");
  on_sync = nullptr;

  const auto log_bytes = fs::file_size(folder / "log.sqlite-wal");
  put(*store, kFirst, noise(1'000'000));
  EXPECT_EQ(fs::file_size(folder / "log.sqlite-wal"), log_bytes);
}

TEST_F(StoreTest, ACommitOverwritesTheLogInWholePagesButForItsEnds) {
  constexpr off64_t kPageBytes = 4096;
  static std::map<off64_t, bool> was_first_written_whole;
  const auto store = open_store(folder);
  put(*store, kSecond, noise(6'000'000));
  store->compact();
  put(*store, kFirst, Bytes{1});
  was_first_written_whole.clear();
  replace_call(
      "pwrite64", +[](int descriptor, const void* bytes, size_t size, off64_t offset) {
        const off64_t end = offset + static_cast<off64_t>(size);
        for (off64_t page = offset - offset % kPageBytes; page < end; page += kPageBytes) {
          was_first_written_whole.emplace(page, page >= offset && page + kPageBytes <= end);
        }
        return pwrite64(descriptor, bytes, size, offset);
      });
  put(*store, kFirst, noise(3'000'000));
  EXPECT_GT(was_first_written_whole.size(), 3'000'000 / kPageBytes);
  EXPECT_LE(std::ranges::count(was_first_written_whole | std::views::values, false), 2);
}

TEST_F(StoreTest, FewCommitsLengthenTheLog) {
  const auto store = open_store(folder);
  std::set<std::uintmax_t> lengths;
  for (std::uint32_t slot = 0; slot < 50; ++slot) {
    put(*store, {Table::kJournal, {}, slot}, Bytes{1});
    lengths.insert(fs::file_size(folder / "log.sqlite-wal"));
  }
  EXPECT_LE(lengths.size(), 7);
  EXPECT_LT(*lengths.rbegin(), 16 << 20);
}

TEST_F(StoreTest, ErasesAValueWithoutReadingIt) {
  static std::size_t bytes_read;
  const auto store = open_store(folder);
  put(*store, kSecond, noise(3'000'000));
  bytes_read = 0;
  replace_call(
      "pread64", +[](int descriptor, void* bytes, size_t size, off64_t offset) {
        bytes_read += size;
        return pread64(descriptor, bytes, size, offset);
      });
  put(*store, kSecond, std::nullopt);
  EXPECT_LT(bytes_read, 200'000);
  EXPECT_EQ(store->get(kSecond), std::nullopt);
  check_store(folder);
  store->compact();
  EXPECT_GT(bytes_read, 2'500'000);
}

// Most commits are larger than SQLite's cache, which then writes some frames early, reads them back and rewrites them.
TEST_F(StoreTest, EverythingIsInTheFilesAtEachSyncWhateverIsWrittenErasedAndCompacted) {
  const auto store = open_store(folder);
  Random random(Digest{}, "mixed");
  std::map<Key, std::optional<Bytes>> expected;
  for (int round = 0; round < 30; ++round) {
    std::vector<Write> writes(1 + random.below(30));
    for (auto& [key, value] : writes) {
      key = {random.below(2) == 0 ? Table::kHead : Table::kJournal, {}, static_cast<std::uint32_t>(random.below(10))};
      if (random.below(3) != 0) random.fill(value.emplace(random.below(random.below(2) == 0 ? 30'000 : 300'000)));
      expected[key] = value;
    }
    on_sync = [&](const std::string& /*path*/) {
      fs::remove_all(scratch / "crashed");
      fs::create_directory(scratch / "crashed");
      for (const char* name : {"log.sqlite", "log.sqlite-wal"}) fs::copy(folder / name, scratch / "crashed");
      return true;
    };
    store->commit(writes);
    on_sync = nullptr;
    if (random.below(3) == 0) store->compact();
    const auto crashed = open_archive(scratch / "crashed");
    for (const auto& [key, value] : expected) {
      ASSERT_EQ(store->get(key), value);
      ASSERT_EQ(crashed->get(key), value);
    }
  }
}

TEST_F(StoreTest, AFailedCompactionEndsAllWritingAndLosesNothing) {
  auto store = open_store(folder);
  put(*store, kSecond, noise(6'000'000));
  on_sync = [](const std::string& path) { return path.ends_with("-wal"); };
  EXPECT_THAT(failure_of([&] { store->compact(); }), HasSubstr("cannot sync"));
  EXPECT_THAT(failure_of([&] { put(*store, kFirst, Bytes{1}); }), HasSubstr("no more writes"));
  store.reset();
  on_sync = nullptr;
  EXPECT_EQ(open_store(folder)->get(kSecond), noise(6'000'000));
}

// As on Linux: the sync fails once, and what was written since the last good one is gone.
class FailedSyncTest : public StoreTest, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(WhetherTheReaderStays, FailedSyncTest, ::testing::Bool());

TEST_P(FailedSyncTest, LosesNothingThatACompactionCopiedBesideAReader) {
  auto store = open_store(folder);
  const std::string synced = (std::ostringstream() << std::ifstream(file).rdbuf()).str();
  put(*store, kSecond, noise(6'000'000));
  auto reader = std::make_unique<sqlite::Connection>(file, SQLITE_OPEN_READONLY);
  reader->execute("BEGIN; SELECT count(*) FROM entries");
  put(*store, kFirst, Bytes{1});

  bool has_failed = false;
  on_sync = [&](const std::string& path) { return !path.ends_with("log.sqlite") || std::exchange(has_failed, true); };
  try {
    store->compact();
    reader->execute("COMMIT");
    store->compact();
  } catch (const Error&) {
    // Through SQLite's descriptor, since closing another would release its locks.
    sqlite::Connection disk(file, SQLITE_OPEN_READWRITE);
    sqlite3_file* main = nullptr;
    sqlite3_file_control(disk.handle(), "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&main));
    const std::string zeros(1 << 16, '\0');
    for (std::size_t at = 0; at < fs::file_size(file); at += zeros.size()) {
      const char* before = at < synced.size() ? &synced[at] : zeros.data();
      main->pMethods->xWrite(main, before, static_cast<int>(zeros.size()), static_cast<sqlite3_int64>(at));
    }
  }
  ASSERT_TRUE(has_failed);
  if (!GetParam()) reader.reset();
  store.reset();
  store = open_store(folder);
  EXPECT_EQ(store->get(kSecond), noise(6'000'000));
  reader.reset();
  put(*store, kFirst, Bytes{2});
  store->compact();
  EXPECT_EQ(store->get(kSecond), noise(6'000'000));
}

TEST_F(StoreTest, ACompactionThatAReaderCutsShortSyncsWhatItCopied) {
  const auto store = open_store(folder);
  put(*store, kSecond, noise(6'000'000));
  sqlite::Connection reader(file, SQLITE_OPEN_READONLY);
  reader.execute("BEGIN; SELECT count(*) FROM entries");
  put(*store, kFirst, Bytes{1});
  std::uintmax_t synced_bytes = 0;
  on_sync = [&](const std::string& path) {
    if (path.ends_with("log.sqlite")) synced_bytes = fs::file_size(path);
    return true;
  };
  store->compact();
  on_sync = nullptr;
  EXPECT_GT(synced_bytes, 6'000'000);
}

TEST_F(StoreTest, DamageToAnyFrameOfTheLogIsNoticedAndNeverARollback) {
  constexpr std::streamoff kFrameBytes = 24 + (64 << 10);
  const auto store = open_store(folder);
  for (std::uint8_t vote = 1; vote <= 3; ++vote) put(*store, kSecond, Bytes{vote});
  int noticed = 0;
  for (std::streamoff at = 16; std::cmp_less(at, fs::file_size(folder / "log.sqlite-wal")); at += kFrameBytes) {
    const fs::path copy = crashed_copy();
    std::fstream(copy / "log.sqlite-wal", std::ios::in | std::ios::out | std::ios::binary).seekp(at) << "flipped";
    try {
      EXPECT_EQ(open_store(copy)->get(kSecond), Bytes{3});  // The damage was beyond the last commit.
    } catch (const Damaged&) {
      ++noticed;
      EXPECT_THROW(open_store(copy), Damaged);
      EXPECT_THROW(check_store(copy), Damaged);
    }
  }
  EXPECT_GE(noticed, 3);
}

TEST_F(StoreTest, ACopyWithoutTheLogOrTheMarkIsDamaged) {
  put(*open_store(folder), kSecond, Bytes{1});
  const auto store = open_store(folder);
  put(*store, kSecond, Bytes{2});
  for (const char* name : {"log.sqlite-wal", "log.sqlite-synced"}) {
    const fs::path copy = crashed_copy();
    fs::remove(copy / name);
    EXPECT_THROW(open_store(copy), Damaged);
  }
}

TEST_F(StoreTest, APowerCutAtAnySyncIsNoDamageEvenIfItTearsTheMark) {
  std::vector<fs::path> copies;
  const auto cut = [&] { fs::rename(crashed_copy(), copies.emplace_back(scratch / std::to_string(copies.size()))); };
  on_sync = [&](const std::string& path) {
    cut();
    if (!path.ends_with("-synced")) return true;
    cut();
    const auto page = static_cast<std::streamoff>(read_commit_mark(path).value() % 2);
    std::fstream(copies.back() / "log.sqlite-synced", std::ios::in | std::ios::out).seekp(4096 * page) << "torn";
    return true;
  };
  const auto store = open_store(folder);
  for (std::uint8_t vote = 1; vote <= 3; ++vote) put(*store, kSecond, Bytes{vote});
  on_sync = nullptr;
  EXPECT_GE(copies.size(), 12);
  for (const fs::path& copy : copies) EXPECT_NO_THROW(put(*open_store(copy), kSecond, Bytes{9})) << copy;
}

TEST_F(StoreTest, NoFlippedBitInTheIndexHidesAVote) {
  constexpr std::streamoff kEndOfIndexPage = 3 << 16;
  const std::array votes{Write{{Table::kJournal, {2}, 0}, Bytes{1}}, Write{{Table::kJournal, {2}, 1}, Bytes{2}}};
  put(*open_store(folder), {Table::kState, {2}}, Bytes{});
  open_store(folder)->commit(votes);
  const std::string sound = (std::ostringstream() << std::ifstream(file).rdbuf()).str();
  int noticed = 0;
  for (std::streamoff at = kEndOfIndexPage - 64; at < kEndOfIndexPage; ++at) {
    overwrite(at, std::string{static_cast<char>(sound[at] ^ 0x10)});
    try {
      check_commits(folder);
      for (const Write& vote : votes) EXPECT_EQ(open_archive(folder)->get(vote.key), vote.value) << at;
    } catch (const Damaged&) {
      ++noticed;
    }
    overwrite(at, sound.substr(at, 1));
  }
  EXPECT_GT(noticed, 10);
}

// These are older than the open epoch, so no start looks them up.
TEST_F(StoreTest, NoFlippedBitInAnEntryOfTheIndexMakesAValueAbsent) {
  constexpr std::streamoff kIndexPage = 2 << 16;
  std::vector<Write> old{{{Table::kTickets}, Bytes{1}}, {{Table::kRestart, {}, 1}, Bytes{2}}};
  for (const std::uint32_t epoch : {0, 2, 3, 200, 70'000}) old.push_back({{Table::kDecision, {epoch}}, encode(epoch)});
  open_store(folder)->commit(old);
  const std::string sound = (std::ostringstream() << std::ifstream(file).rdbuf()).str();
  int noticed = 0;
  const auto flip_each_bit = [&](std::streamoff first, std::streamoff end) {
    for (std::streamoff bit = 8 * first; bit < 8 * end; ++bit) {
      overwrite(bit / 8, std::string{static_cast<char>(sound[bit / 8] ^ 1 << bit % 8)});
      const auto archive = open_archive(folder);
      for (const Write& write : old) {
        try {
          EXPECT_EQ(archive->get(write.key), write.value) << "byte " << bit / 8 - kIndexPage << ", bit " << bit % 8;
        } catch (const Damaged&) {
          ++noticed;
        }
      }
      overwrite(bit / 8, sound.substr(bit / 8, 1));
    }
  };
  flip_each_bit(kIndexPage + 8, kIndexPage + 32);  // The pointers to the entries.
  flip_each_bit(kIndexPage + (1 << 16) - 112, kIndexPage + (1 << 16));
  EXPECT_GT(noticed, 100);
}

TEST_F(StoreTest, ARollbackOfTheWholeFolderIsNoticed) {
  const auto whole = fs::copy_options::recursive | fs::copy_options::overwrite_existing;
  const fs::path backup = scratch / "backup";
  const std::vector<std::function<void()>> ways_to_restore{
      [&] { fs::remove_all(folder), fs::rename(backup, folder); }, [&] { fs::copy(backup, folder, whole); },
      [&] { fs::remove_all(folder / "stamp"), fs::copy(backup, folder, whole); },
      [&] { fs::remove_all(backup / "stamp"), fs::copy(backup, folder, whole); },
      [&] { fs::remove_all(folder), fs::remove_all(backup / "stamp"), fs::copy(backup, folder, whole); }};
  for (const auto& restore : ways_to_restore) {
    {
      const auto store = open_copy(folder);
      put(*store, kSecond, Bytes{1});
      fs::remove_all(backup);
      fs::copy(folder, backup, whole);
      put(*store, kSecond, Bytes{2});
    }
    restore();
    EXPECT_EQ(open_copy(folder)->get(kSecond), Bytes{1});  // As a recovery that is interrupted before it commits.
    EXPECT_THROW(open_store(folder), Copied);
  }
}

TEST_F(StoreTest, ARestoreIsNoticedWithoutBirthTimes) {
  is_old_file_system = true;
  put(*open_copy(folder), kSecond, Bytes{1});
  fs::copy(folder, scratch / "backup", fs::copy_options::recursive | fs::copy_options::copy_symlinks);
  let_time_pass();
  put(*open_store(folder), kSecond, Bytes{2});
  fs::remove_all(folder);
  fs::rename(scratch / "backup", folder);
  EXPECT_THROW(open_store(folder), Copied);
}

enum class Times : std::uint8_t { kAll, kNoBirths, kOnlyOfWrites };

class RenumberedStore : public StoreTest, public ::testing::WithParamInterface<Times> {
 protected:
  RenumberedStore() {
    on_look = [this](struct statx& found) {
      found.stx_ino += mounts;
      if (GetParam() == Times::kNoBirths) found.stx_mask &= ~STATX_BTIME;
      if (GetParam() == Times::kOnlyOfWrites) found.stx_btime = found.stx_ctime = found.stx_mtime;
    };
    put(*open_copy(folder), kSecond, Bytes{1});
    let_time_pass();
  }

  // As `rsync -a --inplace --delete`, which leaves a file alone if it looks the same.
  static void mirror(const fs::path& from, const fs::path& to) {
    fs::create_directories(to / "stamp");
    for (const fs::path& each : fs::directory_iterator(to / "stamp")) {
      if (!fs::exists(from / "stamp" / each.filename())) fs::remove(each);
    }
    for (const fs::directory_entry& each : fs::recursive_directory_iterator(from)) {
      const fs::path copy = to / each.path().lexically_relative(from);
      if (each.is_directory() || (fs::exists(copy) && fs::last_write_time(copy) == each.last_write_time())) continue;
      fs::copy_file(each, copy, fs::copy_options::overwrite_existing);
      fs::last_write_time(copy, each.last_write_time());
    }
  }

  std::uint64_t mounts = 0;
};

TEST_P(RenumberedStore, IsNoCopyIfItsFileSystemKeepsTimesOfItsOwn) {
  for (mounts = 1; mounts < 4; ++mounts) {
    EXPECT_EQ(may_be_a_copy(folder), GetParam() == Times::kOnlyOfWrites);
    put(*open_copy(folder), kSecond, Bytes{2});
  }
}

TEST_P(RenumberedStore, HidesNoCopyAndNoRestore) {
  mirror(folder, scratch / "backup");
  EXPECT_THROW(open_store(scratch / "backup"), Copied);
  put(*open_copy(folder), kSecond, Bytes{2});
  mirror(scratch / "backup", folder);
  mounts = 1 << 30;
  EXPECT_THROW(open_store(folder), Copied);
}

INSTANTIATE_TEST_SUITE_P(, RenumberedStore, ::testing::Values(Times::kAll, Times::kNoBirths, Times::kOnlyOfWrites));

TEST_F(StoreTest, NewPermissionsMakeNoCopyWithoutBirthTimes) {
  if (!store::inode_generation_of(stamp_in(folder))) GTEST_SKIP() << "this file system counts no generations";
  is_old_file_system = true;
  put(*open_copy(folder), kSecond, Bytes{1});
  let_time_pass();
  for (const fs::path& each : fs::recursive_directory_iterator(folder)) fs::permissions(each, fs::perms::owner_all);
  EXPECT_FALSE(may_be_a_copy(folder));
}

// A power cut may leave the stamp as far behind as the backup.
TEST_F(StoreTest, AReplacedStoreIsNoticedThoughTheStampIsNotAhead) {
  put(*open_store(folder), kSecond, Bytes{1});
  let_time_pass();
  fs::copy(file, scratch / "backup");
  fs::rename(scratch / "backup", file);
  EXPECT_TRUE(may_be_a_copy(folder));
  for (int start = 0; start < 2; ++start) EXPECT_THROW(open_store(folder), Copied);
}

TEST_F(StoreTest, ALogThatAnotherProgramDeletedMakesNoCopy) {
  put(*open_store(folder), kSecond, Bytes{1});
  sqlite::Connection(file, SQLITE_OPEN_READWRITE).ask("PRAGMA integrity_check");
  ASSERT_FALSE(fs::exists(folder / "log.sqlite-wal"));
  let_time_pass();
  EXPECT_FALSE(may_be_a_copy(folder));
  const auto store = open_store(folder);
  put(*store, kSecond, Bytes{2});
  EXPECT_EQ(open_store(crashed_copy())->get(kSecond), Bytes{2});
}

class StoreOfRelease3 : public StoreTest {
 protected:
  // With no fence, and a stamp that also names a link and the write-ahead log.
  void leave_under(RuleVersion rules) {
    put(*open_store(folder), {Table::kState, {5}}, encode(State{.rules = rules}));
    sqlite::Connection(file, SQLITE_OPEN_READWRITE).execute("DROP TRIGGER fence");
    std::string name = stamp_in(folder).filename();
    name.insert(name.find("__") + 1, "7-8.9");
    fs::rename(stamp_in(folder), folder / "stamp" / (name + "10-11.12"));
  }
};

TEST_F(StoreOfRelease3, IsNoCopy) {
  leave_under({2});
  for (int start = 0; start < 2; ++start) put(*open_store(folder), kSecond, Bytes{1});
}

TEST_F(StoreTest, TakesNoValueFromAProgramThatCountsNoCommits) {
  sqlite::Connection other(file, SQLITE_OPEN_READWRITE);
  EXPECT_THAT(failure_of([&] { other.execute("INSERT OR REPLACE INTO entries VALUES (1, 2, 3, NULL)"); }),
              HasSubstr("a later release"));
}

TEST_F(StoreTest, ANewStoreHasItsStampSyncedBeforeItTakesItsName) {
  const fs::path fresh = scratch / "fresh";
  bool is_stamped = false;
  on_sync = [&](const std::string& path) {
    is_stamped |= path.ends_with("fresh/stamp") && !fs::exists(fresh / "log.sqlite");
    return true;
  };
  create_store(fresh, {});
  on_sync = nullptr;
  EXPECT_TRUE(is_stamped);
}

TEST_F(StoreTest, ANewStoreIsNoCopyThoughItWasNeverOpened) { EXPECT_NO_THROW(open_store(folder)); }

TEST_F(StoreTest, AStoreWithoutAStampIsInDoubtUntilItsNextCommit) {
  fs::remove_all(folder / "stamp");
  open_copy(folder);  // As a start that is interrupted.
  EXPECT_THROW(open_store(folder), Copied);
  put(*open_copy(folder), kSecond, Bytes{2});
  EXPECT_EQ(open_store(folder)->get(kSecond), Bytes{2});
}

TEST_F(StoreTest, TheStampOfAFreshStoreDoesNotVouchForABackup) {
  put(*open_store(folder), kSecond, Bytes{1});
  const fs::path backup = crashed_copy();
  fs::remove_all(folder);
  create_store(folder, {});
  open_store(folder);
  fs::remove_all(backup / "stamp");
  fs::copy(backup, folder, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  EXPECT_TRUE(may_be_a_copy(folder));
  EXPECT_THROW(open_store(folder), Copied);
}

TEST_F(StoreTest, TheStampOfARecoveredOrMovedStoreDoesNotVouchForALaterBackup) {
  const fs::path older = scratch / "older";
  for (const LostWrites lost_writes : {LostWrites::kAccept, LostWrites::kRefuse}) {
    put(*open_store(folder), kSecond, Bytes{1});
    fs::remove_all(older);
    fs::copy(folder, older, fs::copy_options::recursive);
    for (std::uint8_t vote = 2; vote <= 4; ++vote) put(*open_store(folder), kSecond, Bytes{vote});
    put(*open_store(older, lost_writes, Copies::kAccept), kSecond, Bytes{5});
    EXPECT_EQ(open_store(older)->get(kSecond), Bytes{5});
    for (const char* name : {"log.sqlite", "log.sqlite-wal", "log.sqlite-synced"}) {
      fs::copy(folder / name, older / name, fs::copy_options::overwrite_existing);
    }
    EXPECT_TRUE(may_be_a_copy(older));
    EXPECT_THROW(open_store(older), Copied);
  }
}

TEST_F(StoreTest, NewNamesAndPermissionsMakeNoCopyAndNorDoesAPowerCut) {
  put(*open_store(folder), kSecond, Bytes{1});
  const fs::path synced = stamp_in(folder);
  put(*open_store(folder), kSecond, Bytes{2});
  fs::rename(stamp_in(folder), synced);
  for (const fs::path& each : fs::recursive_directory_iterator(folder)) fs::permissions(each, fs::perms::owner_all);
  fs::rename(folder, scratch / "renamed");
  EXPECT_EQ(open_store(scratch / "renamed")->get(kSecond), Bytes{2});
}

TEST_F(StoreTest, AFailedReadIsNotCalledDamage) {
  const auto archive = open_archive(folder);
  replace_call(
      "pread64", +[](int, void*, size_t, off64_t) -> ssize_t {
        errno = EIO;
        return -1;
      });
  EXPECT_THAT(failure_of([&] { archive->get(kFirst); }),
              ::testing::AllOf(HasSubstr("cannot read"), Not(HasSubstr("damaged")), Not(HasSubstr("--recover"))));
}

TEST_F(StoreTest, AReadThatFailsForAnyReasonIsUnreadable) {
  const auto archive = open_archive(folder);
  replace_call(
      "pread64", +[](int, void*, size_t, off64_t) -> ssize_t {
        errno = EUCLEAN;
        return -1;
      });
  EXPECT_THROW(archive->get(kFirst), Unreadable);
}

TEST_F(StoreTest, OpensWithABadSectorInTheUnusedEndOfItsLog) {
  put(*open_store(folder), kSecond, Bytes{2});
  fs::resize_file(folder / "log.sqlite-wal", 4 << 20);
  bad_sector = 3 << 20;
  std::unique_ptr<Store> store;
  EXPECT_NO_THROW(store = open_store(folder));
  bad_sector = -1;
  ASSERT_TRUE(store);
  EXPECT_EQ(store->get(kSecond), Bytes{2});
}

TEST_F(StoreTest, AThreadThatCannotOpenAReaderWaitsForOne) {
  static std::atomic<int> refused;
  const auto archive = open_archive(folder);
  replace_call(
      "open", +[](const char*, int, int) {
        ++refused;
        errno = EMFILE;
        return -1;
      });
  const auto read = [&] {
    while (refused == 0) ASSERT_NO_THROW(archive->get(kFirst));
  };
  const std::array readers{std::jthread(read), std::jthread(read)};
}

TEST_F(StoreTest, RunsNoViewOfAStrangersStore) {
  sqlite::Connection(file, SQLITE_OPEN_READWRITE)
      .execute("ALTER TABLE entries RENAME TO hidden; CREATE VIEW entries AS SELECT * FROM hidden");
  EXPECT_THROW(open_archive(folder)->get(kFirst), Damaged);
}

TEST_F(StoreTest, SyncsWhatACrashLeftInTheLogBeforeUsingIt) {
  const auto store = open_store(folder);
  put(*store, kSecond, Bytes{1});
  const fs::path copy = crashed_copy();
  fs::copy(folder / "log.sqlite-shm", copy);
  bool synced = false;
  on_sync = [&](const std::string& path) {
    synced |= path.ends_with("crashed/log.sqlite-wal");
    return true;
  };
  const auto reopened = open_store(copy);
  EXPECT_TRUE(synced);
  EXPECT_EQ(reopened->get(kSecond), Bytes{1});
}

TEST_F(StoreTest, AFailedSyncShowsNothingAndEndsAllWriting) {
  const auto store = open_store(folder);
  on_sync = [](const std::string&) { return false; };
  EXPECT_THAT(failure_of([&] { put(*store, kSecond, Bytes{1}); }), HasSubstr("cannot sync"));
  on_sync = nullptr;
  EXPECT_EQ(store->get(kSecond), std::nullopt);
  EXPECT_THAT(failure_of([&] { put(*store, kSecond, Bytes{1}); }), HasSubstr("no more writes"));
}

TEST_F(StoreTest, AFullDiskFailsTheWholeCommitAndLosesNothing) {
  static std::atomic<std::size_t> room_bytes;
  room_bytes = 100'000;
  ssize_t (*const write_or_fail)(int, const void*, size_t, off64_t) = [](int descriptor, const void* bytes, size_t size,
                                                                         off64_t offset) -> ssize_t {
    if (size > room_bytes) {
      errno = ENOSPC;
      return -1;
    }
    room_bytes -= size;
    return pwrite64(descriptor, bytes, size, offset);
  };
  auto store = open_store(folder);
  replace_call("pwrite64", write_or_fail);
  EXPECT_THAT(failure_of([&] { store->commit(std::array{Write{kFirst}, Write{kSecond, noise(1 << 20)}}); }),
              HasSubstr("the disk is full"));
  store.reset();
  replace_call<void>("pwrite64", nullptr);

  store = open_store(folder);
  EXPECT_EQ(store->get(kFirst), noise(20'000));
  EXPECT_EQ(store->get(kSecond), std::nullopt);
}

TEST_F(StoreTest, NoticesAFlippedByteAndSaysHowToRecover) {
  constexpr std::streamoff kEndOfTablesPage = 2 << 16;
  overwrite(kEndOfTablesPage - 2'000, "flipped");
  EXPECT_THAT(failure_of([&] { open_store(folder)->get(kFirst); }),
              ::testing::AllOf(HasSubstr("checksum"), HasSubstr("--recover")));
  EXPECT_THROW(check_store(folder), Damaged);

  const auto size = fs::file_size(file);
  EXPECT_EQ(fs::file_size(set_store_aside(folder) / "log.sqlite"), size);
  EXPECT_FALSE(store_exists(folder));
  create_store(folder, {});
  EXPECT_EQ(set_store_aside(folder).filename(), "damaged-2");
}

TEST_F(StoreTest, TakesATruncatedOrForeignFileForDamage) {
  fs::resize_file(file, 9'000);
  EXPECT_THROW(check_store(folder), Damaged);
  overwrite(0, "not a database at all");
  EXPECT_THROW(open_store(folder), Damaged);
  fs::resize_file(file, 0);
  EXPECT_THROW(open_store(folder), Damaged);
}

TEST_F(StoreTest, ALogWithoutItsMainFileIsDamageAndNotAnEmptyFolder) {
  put(*open_store(folder), kSecond, Bytes{1});
  fs::remove(file);
  EXPECT_TRUE(store_exists(folder));
  EXPECT_THROW(open_store(folder), Damaged);
}

TEST_F(StoreTest, RefusesANewerFormatWithoutCallingItDamage) {
  constexpr int kLastByteOfUserVersion = 63;
  overwrite(kLastByteOfUserVersion, "\x03");
  EXPECT_THAT(failure_of([&] { open_store(folder); }), ::testing::EndsWith("has format 3, and not format 2"));
}

TEST_F(StoreTest, ReusesTheSpaceOfErasedValues) {
  {
    const auto store = open_store(folder);
    for (std::uint32_t epoch = 0; epoch < 40; ++epoch) {
      store->commit(std::array{Write{{Table::kBlock, {epoch + 2}}, noise(1'000'000)}, Write{{Table::kBlock, {epoch}}}});
      store->compact();
    }
  }
  EXPECT_LT(fs::file_size(file), 5'000'000);
}

TEST_F(StoreTest, ReadersNeverSeeHalfACommit) {
  const auto store = open_store(folder);
  const auto commit = [&](std::uint32_t count) {
    store->commit(std::array{write_of(Table::kHead, {}, count), write_of(Table::kState, {count}, noise(5'000))});
  };
  commit(0);
  const auto read = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ASSERT_TRUE(store->get({Table::kState, {*store->load<std::uint32_t>(Table::kHead)}}));
    }
  };
  const std::array readers{std::jthread(read), std::jthread(read)};
  for (std::uint32_t count = 1; count < 50; ++count) commit(count);
}

TEST(StoredValue, CompressesOnlyWhatShrinksAndIsTiedToItsKey) {
  for (const Bytes& value : {Bytes(50'000, 7), noise(50'000), Bytes{}}) {
    EXPECT_EQ(unpack_value(kFirst, pack_value(kFirst, value)), value);
    EXPECT_THROW(unpack_value(kSecond, pack_value(kFirst, value)), Invalid);
  }
  EXPECT_LT(pack_value(kFirst, Bytes(50'000, 7)).size(), 200);
  EXPECT_EQ(pack_value(kFirst, noise(50'000)).size(), 50'033);
  EXPECT_THROW(unpack_value(kFirst, Bytes(32)), Invalid);
}

Bytes block_of_noisy_reports() {
  Random random({}, "reports");
  Block block;
  for (std::uint32_t relay = 0; relay < 2'000; ++relay) {
    Signed<Report> report{{{7}, {relay}, {1}, std::vector<RoundTrip>(random.below(kMostPartners + 1))}};
    for (RoundTrip& round_trip : report.body.round_trips)
      round_trip.units = static_cast<std::uint16_t>(random.below(4'000));
    random.fill(report.signature.bytes);
    block.body[Section::kReports].push_back({relay, encode(report)});
  }
  block.body[Section::kDealings].push_back({3, noise(8'000)});
  return encode(block);
}

TEST(StoredValue, ABlockIsSmallerInColumnsAndComesBackByteForByte) {
  const Key key{Table::kBlock, {7}};
  const Bytes block = block_of_noisy_reports();
  EXPECT_EQ(unpack_value(key, pack_value(key, block)), block);
  EXPECT_LT(pack_value(key, block).size(), pack_value(kFirst, block).size() * 96 / 100);
  const Bytes no_block(50'000, 7);
  EXPECT_EQ(unpack_value(key, pack_value(key, no_block)), no_block);
}

TEST(StoredValue, ABlockOfVersion3TakesLittleMoreThanItsSignaturesAndTimes) {
  auto block = decode<Block>(block_of_noisy_reports());
  block.header.has_parts_tree = true;
  for (Part& part : block.body[Section::kReports]) {
    auto report = decode<Signed<Report>>(part.bytes);
    report.body.is_short = true;
    part.bytes = encode(report);
  }
  std::erase_if(block.body[Section::kReports], [](const Part& part) { return part.slot % 30 == 7; });
  const Key key{Table::kBlock, {7}};
  const Bytes stored = pack_value(key, encode(block));
  EXPECT_EQ(unpack_value(key, stored), encode(block));
  EXPECT_LT(stored.size(), pack_value(kFirst, encode(block)).size() * 91 / 100);
}

}  // namespace
}  // namespace driftway::test
