// Every order of what an operator can do to a data folder, with a kill at each sync of each start.
// Whatever the order, a start may let a key vote only on a store that has the key's last vote.
#include <sys/syscall.h>
#include <sys/wait.h>

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "log/tickets.h"
#include "node/data_folder.h"
#include "tests/config/small_network.h"

namespace {

constexpr int kKilledAtASync = 9;
bool skips_syncs = false;
int syncs_before_the_kill = -1;

int sync_unless_killed(int descriptor) {
  if (syncs_before_the_kill == 0) _exit(kKilledAtASync);
  if (syncs_before_the_kill > 0) --syncs_before_the_kill;
  return skips_syncs ? 0 : static_cast<int>(syscall(SYS_fsync, descriptor));
}

}  // namespace

// These replace the C library's, for SQLite too.
extern "C" int fsync(int descriptor) { return sync_unless_killed(descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_unless_killed(descriptor); }

namespace driftway::test {
namespace {

namespace fs = std::filesystem;

constexpr Key kLastVote{Table::kVerdict, {1'000}};

// What only the operator knows of the folder. It decides which flags the manual allows.
enum class Known : std::uint8_t { kNothing, kIsBackup, kIsSnapshot, kWasRestored };

class FolderHistory {
 public:
  // It starts with a backup, and a vote that the backup lacks.
  FolderHistory(const Network& network, bool has_tickets) : network_(network) {
    {
      const auto store = open(Origin::kNew);
      if (has_tickets) store->commit(std::array{write_of(Table::kTickets, {}, HeldTickets{{key_, kBlankTicket}})});
    }
    fs::copy(folder_, backup_, kWhole);
    start({});
  }

  bool has_voted_twice() const { return has_voted_twice_; }
  std::uint32_t votes() const { return votes_; }

  // Each of these returns false if it does not apply.
  bool start(std::optional<Origin> flag) {
    if (!is_allowed(flag)) return false;
    try {
      const auto store = open(flag);
      note_that_the_node_knows();
      if (!may_vote(*store)) return true;
      has_voted_twice_ |= !has_last_vote(*store);
      store->commit(std::array{Write{kLastVote, encode(++votes_)}});
    } catch (const Error& refusal) {
      EXPECT_NE(flag, Origin::kRecovered) << refusal.what();
    }
    return true;
  }

  bool kill_start(std::optional<Origin> flag, int syncs) {
    if (!is_allowed(flag)) return false;
    const pid_t child = fork();
    if (child == 0) {
      syncs_before_the_kill = syncs;
      failure_of([&] { open(flag); });
      _exit(0);
    }
    int status = 0;
    waitpid(child, &status, 0);
    EXPECT_TRUE(WIFEXITED(status));
    if (flag == Origin::kRecovered) note_that_the_node_knows();
    return WEXITSTATUS(status) == kKilledAtASync;
  }

  bool move() {
    fs::copy(folder_, scratch_ / "moved", kWhole);
    fs::remove_all(folder_);
    fs::rename(scratch_ / "moved", folder_);
    return true;
  }

  bool restore() {
    fs::copy(backup_, scratch_ / "restored", kWhole);
    fs::remove_all(folder_);
    fs::rename(scratch_ / "restored", folder_);
    known_ = Known::kIsBackup;
    return true;
  }

  bool restore_in_place() {
    fs::copy(backup_, folder_, kWhole);
    known_ = known_ == Known::kIsSnapshot ? known_ : Known::kIsBackup;
    return true;
  }

  // The node voted, and the whole disk then went back to what it is now.
  bool return_to_snapshot() {
    ++votes_;
    known_ = Known::kIsSnapshot;
    return true;
  }

  void damage() {
    fs::resize_file(folder_ / "log.sqlite", 50);
    fs::remove(folder_ / "log.sqlite-wal");
  }

  void forget() { known_ = Known::kNothing; }

  // Histories with the same summary are taken to have the same futures.
  std::string summary() const {
    std::string text =
        fmt::format("{} {} {} ", std::to_underlying(known_), fs::exists(folder_ / "doubted"), store_exists(folder_));
    failure_of([&] {
      const auto store = open_archive(folder_);
      const Head head = store->load_required<Head>(Table::kHead, {}, "head");
      text += fmt::format("{} {} {} {} ", may_vote(*store), head.quarantine.has_value(), has_last_vote(*store),
                          may_be_a_copy(folder_));
      check_commits(folder_);
      text += "whole";
    });
    return text;
  }

 private:
  static constexpr auto kWhole = fs::copy_options::recursive | fs::copy_options::overwrite_existing;

  std::unique_ptr<Store> open(std::optional<Origin> flag) const {
    return open_data_folder(folder_, network_, flag, {key_});
  }

  // The manual never allows --new here, but the folder can show that.
  bool is_allowed(std::optional<Origin> flag) const {
    if (flag == Origin::kVouched) return known_ == Known::kNothing;
    if (flag == Origin::kMoved) return known_ == Known::kNothing || known_ == Known::kWasRestored;
    return flag || known_ != Known::kIsSnapshot;
  }

  void note_that_the_node_knows() { known_ = known_ == Known::kNothing ? known_ : Known::kWasRestored; }

  static bool may_vote(const Archive& store) {
    const Head head = store.load_required<Head>(Table::kHead, {}, "head");
    return !head.quarantine && (!head.hosted || !head.hosted->empty());
  }

  bool has_last_vote(const Archive& store) const { return votes_ == 0 || store.get(kLastVote) == encode(votes_); }

  const Network& network_;
  PublicKey key_ = network_.genesis.founders.front().entry.key;
  Scratch scratch_;
  fs::path folder_ = scratch_ / "data";
  fs::path backup_ = scratch_ / "backup";
  Known known_ = Known::kNothing;
  std::uint32_t votes_ = 0;
  bool has_voted_twice_ = false;
};

struct FolderStep {
  std::string name;
  std::function<bool(FolderHistory&)> take;
};

class FolderHistories : public testing::TestWithParam<bool> {
 protected:
  using Steps = std::vector<FolderStep>;

  FolderHistories() {
    skips_syncs = true;
    spdlog::set_level(spdlog::level::off);
  }
  ~FolderHistories() override {
    skips_syncs = false;
    spdlog::set_level(spdlog::level::info);
  }

  // No copy of a folder is the same to a node, so each history is played from its beginning.
  bool try_after(Steps steps, const FolderStep& last) {
    FolderHistory history(network, GetParam());
    std::vector<std::string> names;
    steps.push_back(last);
    for (const FolderStep& step : steps) {
      if (!step.take(history)) return false;
      names.push_back(step.name);
    }
    EXPECT_FALSE(history.has_voted_twice()) << fmt::format("{}", fmt::join(names, "; "));
    if (!history.has_voted_twice() && seen.insert(history.summary()).second) unexplored.push_back(steps);
    return true;
  }

  void explore(const Steps& steps) {
    for (const FolderStep& step : Steps{{"move", &FolderHistory::move},
                                        {"restore", &FolderHistory::restore},
                                        {"restore in place", &FolderHistory::restore_in_place},
                                        {"snapshot", &FolderHistory::return_to_snapshot}}) {
      try_after(steps, step);
    }
    const std::map<std::string, std::optional<Origin>> flags{{"no flag", {}},
                                                             {"--new", Origin::kNew},
                                                             {"--recover", Origin::kRecovered},
                                                             {"--moved", Origin::kMoved},
                                                             {"--never-restored", Origin::kVouched}};
    for (const auto& flag : flags) {
      try_after(steps, {flag.first, [=](FolderHistory& each) { return each.start(flag.second); }});
      for (int syncs = 0;; ++syncs) {
        const auto killed = [=](FolderHistory& each) { return each.kill_start(flag.second, syncs); };
        if (!try_after(steps, {fmt::format("{}, killed at sync {}", flag.first, syncs), killed})) break;
      }
    }
  }

  const SmallNetwork small{1};
  const Network network{small.genesis};
  std::set<std::string> seen;
  std::deque<Steps> unexplored{Steps{}};
};

TEST_P(FolderHistories, NoneLetsAKeyVoteTwiceAndRecoveryAlwaysStarts) {
  for (; !unexplored.empty(); unexplored.pop_front()) explore(unexplored.front());
  EXPECT_GT(seen.size(), GetParam() ? 30U : 20U) << "the search has ended too soon";
}

TEST_P(FolderHistories, ABackupThatWasWrittenOverItsFolderVotesOnNobodysWord) {
  for (const Origin false_word : {Origin::kMoved, Origin::kVouched}) {
    FolderHistory history(network, GetParam());
    history.move();
    history.restore_in_place();
    history.forget();
    history.start(false_word);
    history.start(Origin::kVouched);
    EXPECT_FALSE(history.has_voted_twice());
  }
}

TEST_P(FolderHistories, ABackupIsKnownInItsFolderThoughTheStoreHasHadANewIdSince) {
  FolderHistory history(network, GetParam());
  history.move();
  history.start(Origin::kMoved);
  history.restore_in_place();
  history.forget();
  history.start(Origin::kMoved);
  EXPECT_EQ(history.votes(), 2U);
  EXPECT_FALSE(history.has_voted_twice());
}

TEST_P(FolderHistories, AMoveThatIsKilledAtAnySyncCanStillVote) {
  for (int syncs = 0;; ++syncs) {
    FolderHistory history(network, GetParam());
    history.move();
    if (!history.kill_start(Origin::kMoved, syncs)) break;
    history.start(Origin::kMoved);
    EXPECT_EQ(history.votes(), 2U) << syncs;
  }
}

TEST_P(FolderHistories, ARecoveryFromDamageThatIsKilledAtAnySyncLeavesNoWayToVote) {
  for (int syncs = 0;; ++syncs) {
    FolderHistory history(network, GetParam());
    history.damage();
    if (!history.kill_start(Origin::kRecovered, syncs)) break;
    history.forget();
    for (const Origin flag : {Origin::kNew, Origin::kMoved, Origin::kVouched, Origin::kRecovered}) history.start(flag);
    EXPECT_FALSE(history.has_voted_twice()) << syncs;
  }
}

INSTANTIATE_TEST_SUITE_P(WithTickets, FolderHistories, testing::Bool());

}  // namespace
}  // namespace driftway::test
