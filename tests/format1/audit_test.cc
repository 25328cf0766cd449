#include <gmock/gmock.h>

#include "tests/format1/fixtures.h"

namespace driftway::format1 {
namespace audit_test {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class Format1Audit : public ::testing::Test {
 protected:
  const Network network{fixture("genesis.bin")};
  MemoryArchive store = store_of("ada");  // It has erased its older states.
  const Epoch last = last_sealed(store);
};

TEST_F(Format1Audit, EveryEpochComesBackWithItsReportsCheckedAndItsVerdict) {
  ASSERT_FALSE(store.get({Table::kState, {1}}));
  std::size_t reports = 0;
  for (Epoch epoch; epoch <= last; ++epoch.value) {
    const CheckedEpoch checked = check_log(network, store, epoch);
    EXPECT_TRUE(checked.had_roster);
    EXPECT_EQ(decode<Verdict>(checked.stored.verdict.value()).epoch, epoch);
    EXPECT_EQ(checked.stored.contents.value().body[kReports].size(), checked.stored.decision.header.reports);
    reports += checked.stored.decision.header.reports;
  }
  EXPECT_GE(reports, 3 * last.value);
}

TEST_F(Format1Audit, ABlockThatIsKeptAloneRestsOnTheCommitteeAndSaysSo) {
  for (const Table table : {Table::kBlock, Table::kOpenings, Table::kVerdict}) store.values.erase({table, {1}});
  EXPECT_FALSE(check_log(network, store, {1}).stored.contents);
  const CheckedEpoch alone = check_log(network, store, {2});
  EXPECT_TRUE(alone.stored.contents);
  EXPECT_FALSE(alone.had_roster);
  EXPECT_TRUE(check_log(network, store, last).had_roster);
}

TEST_F(Format1Audit, NoByteOfAnExportCanChange) {
  for (const Bytes& genuine : {fixture("exported.epoch"), encode(export_of(network, store, last))}) {
    check_export(network, Export::from_file(genuine));
    for (std::size_t at = 0; at < genuine.size(); ++at) {
      Bytes altered = genuine;
      altered[at] ^= 1U << (at % 8);
      EXPECT_THROW(check_export(network, Export::from_file(altered)), Invalid) << at;
    }
  }
}

TEST_F(Format1Audit, NoStoredValueCanChangeOrStandInForAnother) {
  for (const Table table : {Table::kDecision, Table::kBlock, Table::kOpenings, Table::kSeal, Table::kVerdict}) {
    MemoryArchive altered = store;
    altered.values[{table, {2}}].back() ^= 1;
    EXPECT_THAT([&] { check_log(network, altered, last); }, ThrowsMessage<Invalid>(HasSubstr("epoch 2")));
    altered.values[{table, {2}}] = store.values[{table, {3}}];
    EXPECT_THAT([&] { check_log(network, altered, last); }, ThrowsMessage<Invalid>(HasSubstr("epoch 2")));
  }
}

TEST_F(Format1Audit, AReportSignedByAnotherKeyIsRefusedEvenInABlockThatNamesIt) {
  Roster roster = network.genesis.founders;
  const auto block = store.load<Block>(Table::kBlock, {1}).value();
  network.check(network.first_committee(), block, roster);
  roster[block.body[kReports].at(0).slot].entry.key = SecretKey({}).public_key();
  EXPECT_THAT([&] { network.check(network.first_committee(), block, roster); },
              ThrowsMessage<Invalid>(HasSubstr("wrong signature")));
}

TEST_F(Format1Audit, CommitteesAreDrawnAsTheyWere) {
  store = store_of("ben");
  for (Epoch first{2}; first <= last + 1; first = first + 2) {
    EXPECT_EQ(network.next_committee(store.load<State>(Table::kState, first - 1).value()),
              store.load<CommitteeKeys>(Table::kCommittee, first));
  }
}

TEST_F(Format1Audit, AKeyFileKeepsBothOfItsKeys) {
  const SecretKey key(from_hex<KeySeed>(read_file(kFixtures / "ada/relay.key").substr(0, 64)));
  EXPECT_EQ(key.public_key(), network.genesis.founders.at(0).entry.key);
  EXPECT_EQ(sharing_key_of(key), network.genesis.founders.at(0).entry.sharing_key);
}

TEST(Format1Bounds, AListNamesNoRelayBeyondItsOwnLargestRoster) {
  List list;
  list.reports.add(32'767);
  EXPECT_EQ(decode<List>(encode(list)).reports, list.reports);
  list.reports.add(32'768);
  EXPECT_THROW(decode<List>(encode(list)), Invalid);
}

}  // namespace
}  // namespace audit_test
}  // namespace driftway::format1
