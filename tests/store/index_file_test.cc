#include "store/index_file.h"

#include <sqlite3.h>
#include <unistd.h>

#include "files/whole_file.h"
#include "tests/support/fixtures.h"
#include "tests/support/known_bug.h"

namespace driftway::test {
namespace index_file_test {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kEpochs = 12;

Key key_of(std::uint32_t epoch) { return {.epoch = {epoch}, .slot = 0x5151'5100 + epoch}; }
Bytes value_of(std::uint32_t epoch) { return Bytes(20, static_cast<std::uint8_t>(epoch)); }

void add_epochs(Store& store, std::uint32_t first, std::uint32_t end) {
  for (std::uint32_t epoch = first; epoch < end; ++epoch)
    store.commit(std::array{Write{key_of(epoch), value_of(epoch)}});
}

class IndexFileTest : public ::testing::Test {
 protected:
  IndexFileTest() { add_epochs(*open_index_file(file), 0, kEpochs); }
  ~IndexFileTest() override { fail_reads(false); }

  // Of the files whose names end so.
  static void fail_reads(bool fails, std::string_view ending = "") {
    static std::string_view failing_ending;
    failing_ending = ending;
    ssize_t (*const failing)(int, void*, size_t, off64_t) = [](int descriptor, void* bytes, size_t size,
                                                               off64_t at) -> ssize_t {
      if (!fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)).string().ends_with(failing_ending))
        return pread64(descriptor, bytes, size, at);
      errno = EIO;
      return -1;
    };
    sqlite3_vfs* system = sqlite3_vfs_find(nullptr);
    system->xSetSystemCall(system, "pread64", fails ? reinterpret_cast<sqlite3_syscall_ptr>(failing) : nullptr);
  }

  static void expect_every_epoch(const Store& store, std::uint32_t end = kEpochs) {
    for (std::uint32_t epoch = 0; epoch < end; ++epoch) EXPECT_EQ(store.get(key_of(epoch)), value_of(epoch));
  }

  void expect_it_is_mended_after_a_flip_of(std::size_t byte) {
    std::string bytes = read_file(file);
    bytes.at(byte) ^= 4;
    write_file_atomically(file, bytes);
    const auto store = open_index_file(file);
    EXPECT_THROW(store->get(key_of(5)), Error);
    EXPECT_THROW(store->compact(), Error);
    add_epochs(*store, kEpochs, kEpochs + 1);
    expect_every_epoch(*store);
  }

  const Scratch scratch;
  const fs::path file = scratch / "history";
};

TEST_F(IndexFileTest, LosesNothingToADiskThatFailsReadsForAWhile) {
  const auto store = open_index_file(file);
  fail_reads(true);
  EXPECT_THROW(store->get(key_of(0)), Error);
  for (int tries = 0; tries < 20; ++tries) EXPECT_THROW(store->compact(), Error);
  fail_reads(false);
  store->compact();
  expect_every_epoch(*store);
  EXPECT_FALSE(fs::exists(scratch / "history.damaged"));
}

TEST_F(IndexFileTest, IsSetAsideIfItAloneGoesOnFailingReads) {
  const auto store = open_index_file(file);
  fail_reads(true, "history");
  EXPECT_THROW(store->get(key_of(0)), Error);
  for (int tries = 0; tries < 9; ++tries) EXPECT_THROW(store->compact(), Error);
  EXPECT_FALSE(fs::exists(scratch / "history.damaged"));
  EXPECT_THROW(store->compact(), Error);
  fail_reads(false);
  EXPECT_TRUE(fs::exists(scratch / "history.damaged"));
  add_epochs(*store, kEpochs, kEpochs + 1);
}

TEST_F(IndexFileTest, LosesNothingToAFlippedBitInEitherCopyOfAKey) {
  const Bytes name = encode(key_of(5));
  expect_it_is_mended_after_a_flip_of(read_file(file).find(text_of(name)) + name.size() - 1);
  expect_it_is_mended_after_a_flip_of(read_file(file).rfind(text_of(name)) + name.size() - 1);
  EXPECT_TRUE(fs::exists(scratch / "history.damaged") && fs::exists(scratch / "history.damaged-2"));
}

TEST_F(IndexFileTest, LosesNothingToAReadThatFailsWhileItIsMadeAgain) {
  std::string bytes = read_file(file);
  bytes.at(18) ^= 4;
  write_file_atomically(file, bytes);
  const auto store = open_index_file(file);
  EXPECT_THROW(store->get(key_of(5)), Error);
  fail_reads(true, "history");
  EXPECT_THROW(store->compact(), Error);
  fail_reads(false);
  EXPECT_THROW(store->compact(), Error);  // To say that it was made again.
  expect_every_epoch(*store);
}

TEST_F(IndexFileTest, LosesNothingToAFlippedBitInOneValueOfAVolume) {
  const auto shelf = [](std::uint32_t slot) {
    return Write{{.epoch = {512}, .slot = slot}, Bytes(30 + slot, 99 + slot)};
  };
  open_index_file(file)->commit(std::array{shelf(0), shelf(1), shelf(2)});
  open_index_file(file)->commit(std::array{shelf(3)});
  for (const std::uint32_t damaged : {0, 3}) {
    std::string bytes = read_file(file);
    bytes.at(bytes.find(text_of(*shelf(damaged).value)) + 9) ^= 4;
    write_file_atomically(file, bytes);
    const auto store = open_index_file(file);
    EXPECT_THROW(store->commit(std::array{Write{shelf(1).key, Bytes{7}}}), Error);
    EXPECT_THROW(store->compact(), Error);
    for (const std::uint32_t slot : {0, 1, 2, 3}) EXPECT_EQ(store->get(shelf(slot).key), shelf(slot).value);
  }
}

TEST_F(IndexFileTest, LosesNothingIfItsCopyCannotBePutInPlaceAtFirst) {
  for (const bool is_killed : {false, true}) {
    std::string bytes = read_file(file);
    bytes.at(18) ^= 4;
    write_file_atomically(file, bytes);
    auto store = open_index_file(file);
    EXPECT_THROW(store->get(key_of(5)), Error);
    const fs::path obstacle = scratch / (is_killed ? "history.damaged-2-wal" : "history.damaged-wal");
    fs::create_directory(obstacle);
    EXPECT_THROW(store->compact(), Error);
    EXPECT_THROW(store->get(key_of(5)), Error);
    fs::remove(obstacle);
    if (is_killed) store = open_index_file(file);
    store->compact();
    expect_every_epoch(*store);
  }
}

TEST_F(IndexFileTest, LosesNothingToAFlippedBitInThePagesOwnHeader) {
  constexpr std::size_t kKindOfTheTablesPage = 4096;
  std::string bytes = read_file(file);
  bytes.at(kKindOfTheTablesPage) ^= 1;
  write_file_atomically(file, bytes);
  const auto store = open_index_file(file);
  EXPECT_THROW(store->get(key_of(5)), Error);
  EXPECT_THROW(store->compact(), Error);
  KNOWN_BUG("one-flipped-bit-in-a-page-loses-history", store->get(key_of(5)) == value_of(5));
}

TEST_F(IndexFileTest, LosesNothingToAHeaderThatForbidsWriting) { expect_it_is_mended_after_a_flip_of(18); }

// As by two runs of rsync, of which the first is beside a running node.
TEST_F(IndexFileTest, LosesNothingIfItsFolderIsCopiedOverAnEarlierCopy) {
  const Scratch copy;
  const auto copy_over = [&] {
    fs::copy(scratch / "", copy / "", fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  };
  {
    const auto store = open_index_file(file);
    add_epochs(*store, kEpochs, kEpochs + 1);
    copy_over();
    add_epochs(*store, kEpochs + 1, 3 * kEpochs);
  }
  copy_over();
  expect_every_epoch(*open_index_file(copy / "history"), 3 * kEpochs);
}

}  // namespace
}  // namespace index_file_test
}  // namespace driftway::test
