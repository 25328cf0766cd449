// How long a member's commits take, at 9,000 relays, when the kernel has dropped the store from its cache. That is
// what an idle hour does on a small or shared machine. Give it a new folder on the disk in question.
#include <fcntl.h>
#include <unistd.h>

#include "base/random.h"
#include "store/sqlite_store.h"

namespace driftway {
namespace {

constexpr std::uint32_t kEpochs = 6;
constexpr std::uint32_t kKeptEpochs = 2;
constexpr std::uint32_t kPooledPieces = 8;
constexpr std::uint32_t kVotes = 4;
constexpr std::size_t kBlockBytes = 2'600'000;
constexpr std::size_t kStateBytes = 700'000;
constexpr std::size_t kVerdictBytes = 170'000;
constexpr std::size_t kVoteBytes = 200;

Write noise(const Key& key, std::size_t size) {
  Bytes bytes(size);
  Random(Digest{}, "noise").fill(bytes);
  return {key, std::move(bytes)};
}

// The descriptors stay open, since closing one would release SQLite's locks.
void drop_from_cache(std::span<const int> files) {
  for (const int file : files) posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
}

template <typename Work>
void timed(Work work) {
  const auto began = std::chrono::steady_clock::now();
  work();
  fmt::print("{:12.2f}", std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
  std::fflush(stdout);
}

std::vector<Write> seal_of(Epoch epoch) {
  std::vector writes{noise({Table::kBlock, epoch}, kBlockBytes), noise({Table::kVerdict, epoch}, kVerdictBytes),
                     noise({Table::kState, epoch}, kStateBytes), noise({Table::kHead}, kVoteBytes)};
  for (std::uint32_t slot = kPooledPieces + kVotes; slot > 0;) writes.push_back({{Table::kJournal, epoch, --slot}});
  if (epoch.value < kKeptEpochs) return writes;
  for (const Table table : {Table::kState, Table::kBlock, Table::kVerdict}) {
    writes.push_back({{table, epoch - kKeptEpochs}});
  }
  return writes;
}

void time_epochs(const std::filesystem::path& folder) {
  create_store(folder, {});
  const std::unique_ptr<Store> store = open_store(folder);
  const std::array files{open((folder / "log.sqlite").c_str(), O_RDONLY | O_CLOEXEC),
                         open((folder / "log.sqlite-wal").c_str(), O_RDONLY | O_CLOEXEC)};
  fmt::print("epoch  reports, s    votes, s     seal, s   upkeep, s\n");
  for (Epoch epoch; epoch.value < kEpochs; epoch = epoch + 1) {
    std::vector<Write> reports;
    reports.reserve(kPooledPieces);
    for (std::uint32_t slot = 0; slot < kPooledPieces; ++slot) {
      reports.push_back(noise({Table::kJournal, epoch, slot}, kBlockBytes / kPooledPieces));
    }
    const std::vector<Write> seal = seal_of(epoch);
    fmt::print("{:5}", epoch.value);
    drop_from_cache(files);
    timed([&] { store->commit(reports); });
    drop_from_cache(files);
    timed([&] {
      for (std::uint32_t vote = 0; vote < kVotes; ++vote) {
        store->commit(std::array{noise({Table::kJournal, epoch, kPooledPieces + vote}, kVoteBytes)});
      }
    });
    timed([&] { store->commit(seal); });
    timed([&] { store->compact(); });
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace driftway

int main(int count, char** arguments) try {
  if (count != 2) throw driftway::Error("usage: cold_commits NEW_FOLDER");
  driftway::time_epochs(arguments[1]);
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
