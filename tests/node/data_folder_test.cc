#include "node/data_folder.h"
#include "store/sqlite_store.h"
#include "tests/config/small_network.h"

namespace driftway::test {
namespace data_folder_test {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;

bool votes_for_none(const std::unique_ptr<Store>& store) {
  const Head head = store->load<Head>(Table::kHead).value();
  return head.quarantine || head.hosted.value().empty();
}

TEST(DataFolder, IsMadeOnlyOnRequestAndRecoversWithAFreshNonce) {
  const SmallNetwork small(1);
  const Network network(small.genesis);
  const fs::path& folder = small.config.data;
  const auto quarantine_after = [&](std::optional<Origin> origin) {
    return open_data_folder(folder, network, origin)->load<Head>(Table::kHead)->quarantine;
  };
  EXPECT_THAT(failure_of([&] { quarantine_after({}); }), AllOf(HasSubstr("--new"), HasSubstr("--recover")));
  EXPECT_FALSE(fs::exists(folder));
  EXPECT_FALSE(quarantine_after(Origin::kNew));
  EXPECT_THAT(failure_of([&] { quarantine_after(Origin::kNew); }), HasSubstr("without --new"));
  EXPECT_FALSE(quarantine_after({}));

  const Digest nonce = quarantine_after(Origin::kRecovered).value().nonce;
  EXPECT_EQ(quarantine_after({}).value().nonce, nonce);
  EXPECT_FALSE(fs::exists(folder / "damaged-1"));

  fs::resize_file(folder / "log.sqlite", 5'000);
  EXPECT_THROW(quarantine_after({}), Damaged);
  EXPECT_NE(quarantine_after(Origin::kRecovered).value().nonce, nonce);
  EXPECT_EQ(fs::file_size(folder / "damaged-1/log.sqlite"), 5'000);

  const Network other(SmallNetwork(1).genesis);
  EXPECT_THAT(failure_of([&] { open_data_folder(folder, other, Origin::kRecovered); }),
              HasSubstr("the log of network"));
}

TEST(DataFolder, ABackupThatIsOnlyBehindItsMarkIsKeptAndQuarantined) {
  const SmallNetwork small(1);
  const Network network(small.genesis);
  const fs::path& folder = small.config.data;
  const fs::path backup = folder.parent_path() / "backup.sqlite";
  const Write old{{Table::kVerdict, {7}}, Bytes{7}};
  open_data_folder(folder, network, Origin::kNew)->commit(std::array{old});
  fs::copy(folder / "log.sqlite", backup);
  open_data_folder(folder, network, {})->commit(std::array{Write{{Table::kVerdict, {8}}, Bytes{8}}});
  for (const bool keeps_mark : {true, false}) {
    fs::copy(backup, folder / "log.sqlite", fs::copy_options::overwrite_existing);
    if (!keeps_mark) fs::remove(folder / "log.sqlite-synced");
    open_store(folder, LostWrites::kAccept);  // As a recovery that was interrupted.
    EXPECT_THROW(open_data_folder(folder, network, {}), Damaged);
    open_data_folder(folder, network, Origin::kRecovered);
    const auto store = open_data_folder(folder, network, {});
    EXPECT_EQ(store->get(old.key), old.value);
    EXPECT_TRUE(store->load<Head>(Table::kHead)->quarantine);
  }
}

TEST(DataFolder, ACopyStartsButVotesOnlyOnItsOperatorsWord) {
  const SmallNetwork small(1);
  const Network network(small.genesis);
  const fs::path copy = small.config.data.parent_path() / "copy";
  const std::set keys{small.genesis.founders.front().entry.key};
  EXPECT_THAT(failure_of([&] { open_data_folder(copy, network, Origin::kMoved, keys); }), HasSubstr("holds no store"));
  open_data_folder(small.config.data, network, Origin::kNew, keys);
  const auto is_quarantined_after = [&](std::optional<Origin> origin, const std::set<PublicKey>& hosted) {
    fs::remove_all(copy);
    fs::copy(small.config.data, copy, fs::copy_options::recursive);
    open_data_folder(copy, network, origin, hosted);
    return votes_for_none(open_data_folder(copy, network, {}, keys));
  };
  EXPECT_TRUE(is_quarantined_after({}, {}));
  EXPECT_TRUE(is_quarantined_after(Origin::kRecovered, keys));
  EXPECT_TRUE(votes_for_none(open_data_folder(copy, network, Origin::kMoved, keys)));
  EXPECT_FALSE(is_quarantined_after(Origin::kMoved, keys));

  EXPECT_TRUE(is_quarantined_after({}, keys));
  EXPECT_TRUE(votes_for_none(open_data_folder(copy, network, Origin::kMoved, keys)));
  const Head revived = open_data_folder(copy, network, Origin::kVouched, keys)->load<Head>(Table::kHead).value();
  EXPECT_FALSE(revived.quarantine);
  EXPECT_THAT(revived.hosted.value(), testing::ElementsAreArray(keys));
}

TEST(DataFolder, ADoubtOutlastsAStartThatFailsAndAMove) {
  const SmallNetwork small(1);
  const Network network(small.genesis);
  const std::set keys{small.genesis.founders.front().entry.key};
  const fs::path restored = small.config.data.parent_path() / "restored";
  const fs::path moved = small.config.data.parent_path() / "moved";
  open_data_folder(small.config.data, network, Origin::kNew, keys);
  fs::copy(small.config.data, restored, fs::copy_options::recursive);
  Genesis other = small.genesis;
  other.name = "other";
  EXPECT_THROW(open_data_folder(restored, Network(other), {}, keys), Error);
  fs::copy(restored, moved, fs::copy_options::recursive);
  EXPECT_TRUE(votes_for_none(open_data_folder(moved, network, Origin::kMoved, keys)));
  open_data_folder(moved, network, Origin::kVouched, keys);
  EXPECT_FALSE(votes_for_none(open_data_folder(moved, network, {}, keys)));
}

TEST(DataFolder, AYoungStoreThatIsMovedWithoutItsOtherFilesIsDamaged) {
  const SmallNetwork small(1);
  const Network network(small.genesis);
  const fs::path copy = small.config.data.parent_path() / "copy";
  const auto running = open_data_folder(small.config.data, network, Origin::kNew);
  running->commit(std::array{Write{{Table::kVerdict, {7}}, Bytes{7}}});
  fs::create_directory(copy);
  fs::copy(small.config.data / "log.sqlite", copy);
  EXPECT_THROW(open_data_folder(copy, network, Origin::kMoved), Damaged);
}

TEST(DataFolder, ARecoveryThatFailsSaysThatItIsStillOwed) {
  const SmallNetwork small(1);
  const Network network(small.genesis);
  const std::set keys{small.genesis.founders.front().entry.key};
  const auto held = open_data_folder(small.config.data, network, Origin::kNew, keys);
  EXPECT_THAT(failure_of([&] { open_data_folder(small.config.data, network, Origin::kRecovered, keys); }),
              AllOf(HasSubstr("another node is using"), HasSubstr("needs --recover too")));
}

TEST(DataFolder, AStoreThatContradictsItselfIsDamaged) {
  const SmallNetwork small(1);
  const Network network(small.genesis);
  const fs::path& folder = small.config.data;
  State other = first_state(small.genesis);
  other.roster.clear();
  for (const Write& write :
       {Write{{Table::kState}}, write_of(Table::kState, {}, other), write_of(Table::kDecision, {}, Decision{}),
        Write{{Table::kJournal, {}, 1}, Bytes{}},
        write_of(Table::kHead, {}, Head{.network = network.id, .skipped = EpochRange{{1}, {5}}})}) {
    open_data_folder(folder, network, Origin::kRecovered)->commit(std::array{write});
    EXPECT_THROW(open_data_folder(folder, network, {}), Damaged);
  }
}

TEST(DataFolder, RecoversFromAStoreThatCannotBeRead) {
  const SmallNetwork small(1);
  const Network network(small.genesis);
  const fs::path& folder = small.config.data;
  open_data_folder(folder, network, Origin::kNew);
  fs::remove(folder / "log.sqlite-synced");
  fs::create_directory(folder / "log.sqlite-synced");
  EXPECT_THROW(open_data_folder(folder, network, {}), Unreadable);
  EXPECT_TRUE(open_data_folder(folder, network, Origin::kRecovered)->load<Head>(Table::kHead)->quarantine);
}

TEST(DataFolder, RecoversFromAStampThatCannotBeListedAndKeepsTheStore) {
  const SmallNetwork small(1);
  const Network network(small.genesis);
  const fs::path& folder = small.config.data;
  open_data_folder(folder, network, Origin::kNew)->commit(std::array{Write{{Table::kSealedAt}, Bytes{7}}});
  fs::remove_all(folder / "stamp");
  std::ofstream(folder / "stamp") << "no folder";
  EXPECT_THAT(failure_of([&] { open_data_folder(folder, network, {}); }),
              AllOf(HasSubstr("cannot list"), HasSubstr("--recover")));
  EXPECT_TRUE(open_data_folder(folder, network, Origin::kRecovered)->load<Head>(Table::kHead)->quarantine);
  EXPECT_EQ(open_data_folder(folder, network, {})->get({Table::kSealedAt}), Bytes{7});
  EXPECT_FALSE(may_be_a_copy(folder));
}

TEST(DataFolder, RecoversFromDamageToTheHeader) {
  const SmallNetwork small(1);
  const Network network(small.genesis);
  const fs::path& folder = small.config.data;
  open_data_folder(folder, network, Origin::kNew);
  for (const std::streamoff byte : {18, 60, 61, 62, 63}) {  // Who may write, and the format.
    std::fstream(folder / "log.sqlite", std::ios::in | std::ios::out | std::ios::binary).seekp(byte) << '\x12';
    EXPECT_THROW(check_store(folder), Damaged);
    EXPECT_THAT(failure_of([&] { open_data_folder(folder, network, {}); }), HasSubstr("--recover"));
    EXPECT_TRUE(open_data_folder(folder, network, Origin::kRecovered)->load<Head>(Table::kHead)->quarantine);
  }
  EXPECT_TRUE(fs::exists(folder / "damaged-5"));
}

}  // namespace
}  // namespace data_folder_test
}  // namespace driftway::test
