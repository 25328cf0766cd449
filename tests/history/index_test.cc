#include <gmock/gmock.h>
#include <sodium.h>

#include <thread>

#include "audit/pairs.h"
#include "base/random.h"
#include "files/whole_file.h"
#include "store/index_file.h"
#include "tests/history/made_up_log.h"
#include "tests/support/fixtures.h"

namespace driftway::test {
namespace {

using namespace history;  // NOLINT(google-build-using-namespace)
using enum Spell::Before;

Roll roll_in(const Index& index, Epoch epoch) { return index.rolls(std::array{epoch}).front(); }

std::pair<std::uint32_t, Spell::Before> last_spell(const std::string& letters) {
  const MadeUpLog log({{"ada", letters}});
  Index index;
  log.update(index);
  const Spell spell = index.spell("ada", Status::kRejected, log.end() - 1);
  return {spell.since.value, spell.before};
}

TEST(Tallies, LeaveOutThoseWhoClaimAStateInATerritory) {
  MadeUpLog log(MadeUpLog::Letters{{"nuuk", "m"}});
  log.moved = {{{'D', 'K'}}, {642, -517}};
  Index index;
  ASSERT_TRUE(log.update(index));
  const auto verified_without = [&](Country territory) {
    return index.tallies({log.moved.country}, index.notes({{}, log.end()}), {territory}).at(0).verified;
  };
  EXPECT_EQ(verified_without({{'F', 'O'}}), 1U);
  EXPECT_EQ(verified_without({{'G', 'L'}}), 0U);
}

TEST(Tallies, LeaveOutTerritoriesInEpochsThatComeAfterAQuestion) {
  Index index;
  for (const std::string letters : {"m", "mm"}) {
    MadeUpLog log(MadeUpLog::Letters{{"nuuk", letters}});
    log.moved = {{{'D', 'K'}}, {642, -517}};
    ASSERT_TRUE(log.update(index));
    EXPECT_EQ(index.tallies({log.moved.country}, index.notes({{}, log.end()}), {{{'G', 'L'}}}),
              std::vector<Tally>(letters.size()));
  }
}

// Release 0.5.0 filed under the same keys, wherever the point of a claim was.
TEST(Tallies, ThatAnEarlierReleaseFiledLeaveOutTerritoriesToo) {
  MadeUpLog log(MadeUpLog::Letters{{"nuuk", "m"}});
  const auto filed_for = [&](Position point) {
    log.moved = {{{'D', 'K'}}, point};
    auto store = std::make_unique<MemoryArchive>();
    const MemoryArchive& kept = *store;
    Index index(std::move(store));
    EXPECT_TRUE(log.update(index));
    return kept.values;
  };
  const auto in_copenhagen = filed_for({557, 126});
  auto earlier = std::make_unique<MemoryArchive>();
  earlier->values = filed_for({642, -517});
  std::erase_if(earlier->values, [&](const auto& entry) { return !in_copenhagen.contains(entry.first); });
  Index index(std::move(earlier));
  ASSERT_TRUE(log.update(index));
  const Country greenland{{'G', 'L'}};
  EXPECT_EQ(index.tallies({log.moved.country}, index.notes({{}, log.end()})).at(0).verified, 1U);
  EXPECT_EQ(index.tallies({log.moved.country}, index.notes({{}, log.end()}), {greenland}).at(0).verified, 0U);
}

TEST(Spells, GoBackToTheirStartOrSayWhereTheRecordEnds) {
  const std::string long_run(2 * kVolumeEpochs + 9, 'r');
  EXPECT_EQ(last_spell("vv" + long_run), std::pair(3U, kOtherStatus));
  EXPECT_EQ(last_spell("ru" + long_run), std::pair(3U, kOtherStatus));
  EXPECT_EQ(last_spell("r-" + long_run), std::pair(3U, kNotEnrolled));
  EXPECT_EQ(last_spell("r?" + long_run), std::pair(3U, kNotKept));
  EXPECT_EQ(last_spell("ir" + long_run), std::pair(2U, kFirstVerdict));
  EXPECT_EQ(last_spell("virii" + long_run), std::pair(3U, kOtherStatus));
}

TEST(Index, ReadsEachVerdictOnceOutlivesItAndTakesInOneThatComesLate) {
  MadeUpLog log({{"ada", "v??" + std::string(200, 'r')}});
  Index index;
  log.update(index);
  log.update(index);
  EXPECT_EQ(index.spell("ada", Status::kRejected, {200}).before, kNotKept);
  EXPECT_EQ(log.verdicts_read, 201);

  log.letters["ada"] = "?rr" + std::string(200, '?');
  log.update(index);
  const Spell spell = index.spell("ada", Status::kRejected, {200});
  EXPECT_EQ(std::pair(spell.since.value, spell.before), std::pair(2U, kOtherStatus));
  EXPECT_EQ(log.verdicts_read, 203);
}

// So many relays come and go that each shares its shelf with others in ever other ways.
TEST(Index, GivesEachRelayItsOwnScoresAndAddsThemToAFileThatLacksThem) {
  Random random(Digest{}, "letters");
  MadeUpLog::Letters letters;
  for (int relay = 0; relay < 300; ++relay) {
    std::string& own = letters[std::to_string(relay)] = std::string(kVolumeEpochs - 5, relay == 0 ? '?' : 'v');
    while (own.size() < kVolumeEpochs + 5) own += "vr-"[random.below(3)];
  }
  const MadeUpLog log(letters);
  auto store = std::make_unique<MemoryArchive>();
  auto& values = store->values;
  Index index(std::move(store));
  log.update(index);
  for (int round = 0; round < 2; ++round) {
    for (const auto& [id, own] : letters) {
      const std::vector<PastFinding> found = index.findings(id, {{kVolumeEpochs - 4}, log.end()});
      ASSERT_EQ(std::ssize(found), 10 - std::ranges::count(own, '-'));
      for (const PastFinding& past : found) ASSERT_EQ(past.score_percent, MadeUpLog::score_of(id, past.epoch));
    }
    std::erase_if(values, [](const auto& each) { return each.first.slot >> 15 == 1; });  // As release 0.4.0 left it.
    ASSERT_TRUE(index.findings("0", {{1}, log.end()}).empty());
    log.update(index);
  }
}

TEST(SavedTimings, GiveBackTheNewestTwoAndLeaveNoFile) {
  const Scratch folder;
  SavedTimings saved(folder / "");
  const Schedule schedule = schedule_of(3, std::vector<Pair>{{0, 1}, {0, 2}});
  for (const std::uint16_t epoch : {5, 7, 6, 4})
    saved.keep({epoch}, {schedule, Measurements(4, {epoch}), {{1}, {2}, {3}}});
  EXPECT_FALSE(saved.read({4}) || saved.read({5}));
  for (const std::uint16_t epoch : {6, 7, 6}) {
    const Timings timings = saved.read({epoch}).value();
    EXPECT_EQ(encode(timings.schedule, timings.measurements, timings.entered.back()),
              encode(schedule, Measurements(4, {epoch}), Epoch{3}));
  }
  EXPECT_TRUE(std::filesystem::is_empty(folder / ""));

  SavedTimings nowhere(folder / "missing");
  nowhere.keep({1}, {schedule, Measurements(4)});
  EXPECT_FALSE(nowhere.read({1}));
}

TEST(Index, LacksOnlyTheEpochThatIsDamagedInTheLog) {
  const MadeUpLog log(MadeUpLog::Letters{{"ada", "vv!vv"}});
  Index index;
  EXPECT_THROW(log.update(index), Error);
  EXPECT_EQ(index.notes({{}, log.end()}).size(), 4);
}

TEST(Index, GivesBackEveryVerdictWhateverTheOrderAndTheInterruptions) {
  Random random(Digest{}, "letters");
  MadeUpLog::Letters letters;
  for (const char* id : {"ada", "ben", "cy", "dee"}) {
    while (letters[id].size() < kVolumeEpochs + 90) letters[id].append(1 + random.below(4), "vtru-m"[random.below(6)]);
    letters[id].resize(kVolumeEpochs + 90);
  }
  const MadeUpLog whole(letters);
  Index index;
  for (int round = 0; round < 4; ++round) {
    MadeUpLog part(letters);
    std::ranges::replace_if(part.letters["ada"], [&](char /*letter*/) { return random.below(3) != 0; }, '?');
    part.update(index, [&] { return random.below(100) != 0; });
  }
  ASSERT_TRUE(whole.update(index));

  const std::vector<Tally> tallies = index.tallies({Country{{'I', 'S'}}}, index.notes({{}, whole.end()}));
  for (Epoch epoch{1}; epoch < whole.end(); epoch = epoch + 1) {
    ASSERT_EQ(roll_in(index, epoch), roll_of(whole.verdict(epoch))) << epoch.value;
    const auto movers = static_cast<std::uint32_t>(
        std::ranges::count(letters, 'm', [&](const auto& relay) { return relay.second[epoch.value - 1]; }));
    ASSERT_EQ(tallies.at(epoch.value - 1), (Tally{movers, movers})) << epoch.value;
  }
  std::string runs;
  std::ranges::unique_copy(letters["cy"], std::back_inserter(runs));
  EXPECT_EQ(index.stretches("cy", {{1}, whole.end()}).size(), runs.size());
}

TEST(IndexFile, IsMadeAgainIfItIsDeletedDuringACommit) {
  const Scratch folder;
  const std::filesystem::path file = folder / "history";
  const auto store = open_index_file(file);
  store->commit({});
  std::vector<Write> writes;
  for (std::uint32_t epoch = 0; epoch < 200; ++epoch) {
    Bytes value(50'000);
    randombytes_buf(value.data(), value.size());
    writes.push_back({{Table::kVerdict, {epoch}}, std::move(value)});
  }
  {
    const std::jthread deleting([&](const std::stop_token& stop) {
      while (!stop.stop_requested() && std::filesystem::file_size(folder / "history-wal") < 100'000)
        std::this_thread::yield();
      std::filesystem::remove(file);
    });
    store->commit(writes);
  }
  EXPECT_THROW(store->compact(), Error);
  EXPECT_TRUE(exists(file));
  EXPECT_EQ(store->get(writes.back().key), writes.back().value);
}

TEST(IndexFile, IsKeptOverARestartAndMadeAnewIfAnyPartIsDamaged) {
  const MadeUpLog log(MadeUpLog::Letters{{"ada", "vvrru"}});
  const Roll expected = roll_of(log.verdict({3}));
  for (const std::string_view part : {"SQLite format", "ada"}) {
    const Scratch folder;
    const std::filesystem::path file = folder / "history";
    {
      Index index(open_index_file(file));
      log.update(index);
    }
    EXPECT_EQ(roll_in(Index(open_index_file(file)), {3}), expected);

    std::string bytes = read_file(file);
    bytes.at(bytes.find(part)) ^= 1;
    write_file_atomically(file, bytes);
    Index index(open_index_file(file));
    EXPECT_THROW(roll_in(index, {3}), Error) << part;
    EXPECT_THROW(log.update(index), Error);
    EXPECT_TRUE(exists(folder / "history.damaged"));
    log.update(index);
    EXPECT_EQ(roll_in(index, {3}), expected);
  }
}

// How many epochs a crash leaves in a history that had three, which the log has dropped, and then `mishap` and two
// more.
std::size_t epochs_kept_after(const std::function<void(const std::string&)>& mishap) {
  const Scratch folder;
  Index index(open_index_file(folder / "history"));
  MadeUpLog(MadeUpLog::Letters{{"ada", "vvr"}}).update(index);
  mishap(folder / "history");
  const MadeUpLog log(MadeUpLog::Letters{{"ada", "???ru"}});
  EXPECT_THROW(log.update(index), Error);
  log.update(index);
  for (const std::string suffix : {"", "-wal"}) copy_file(folder / ("history" + suffix), folder / ("left" + suffix));
  return Index(open_index_file(folder / "left")).notes({{}, log.end()}).size();
}

TEST(IndexFile, LosesNothingIfItIsDeletedOrReplacedWhileItIsOpen) {
  for (const char* suffix : {"", "-wal"}) {
    EXPECT_EQ(epochs_kept_after([&](const std::string& file) { std::filesystem::remove(file + suffix); }), 5);
    EXPECT_EQ(epochs_kept_after([&](const std::string& file) { write_file_atomically(file + suffix, "other"); }), 5);
  }
  const auto make_folder = [](const std::string& file) {
    std::filesystem::remove(file);
    std::filesystem::create_directory(file);
  };
  EXPECT_EQ(epochs_kept_after(make_folder), 5);
}

TEST(IndexFile, KeepsTheLaterEpochsIfItIsCutWhileItIsOpen) {
  for (const char* suffix : {"", "-wal"}) {
    EXPECT_GE(epochs_kept_after([&](const std::string& file) { std::filesystem::resize_file(file + suffix, 0); }), 2);
  }
}

TEST(IndexFile, LosesOnlyTheVolumeThatIsDamaged) {
  const Scratch folder;
  const std::string volume(kVolumeEpochs - 1, 'v');
  {
    Index index(open_index_file(folder / "history"));
    const std::string late = std::string(volume.size(), '-') + "vv";
    MadeUpLog({{"ada", volume + "--"}, {"newcomer", late}, {"latecomer", late}}).update(index);
  }
  std::string bytes = read_file(folder / "history");
  for (const char* id : {"newcomer", "latecomer"}) bytes.at(bytes.find(id)) ^= 1;  // One alone would be mended.
  write_file_atomically(folder / "history", bytes);
  Index index(open_index_file(folder / "history"));
  EXPECT_THROW(roll_in(index, {kVolumeEpochs}), Error);
  EXPECT_THROW(index.repair(), Error);
  EXPECT_EQ(index.notes({{}, {2 * kVolumeEpochs}}).size(), volume.size());
  EXPECT_EQ(roll_in(index, {1}).size(), 1);
}

}  // namespace
}  // namespace driftway::test
