#include "store/differences.h"
#include "store/sqlite_store.h"
#include "tests/roster/founders.h"
#include "tests/support/fixtures.h"

namespace driftway::test {
namespace state_differences_test {
namespace {

constexpr std::uint32_t kLast = store::kEpochsInARun - 1;

class StateDifferences : public ::testing::TestWithParam<Table> {
 protected:
  // The verdicts are the states' bytes again: the store does not look into them.
  void fill(RuleVersion rules) {
    create_store(folder, {});
    opened = open_store(folder);
    State state = first_state(testing::small_genesis(500, 4, rules));
    for (; state.epoch.value < kLast + 4; state.epoch = state.epoch + 1) {
      for (Relay& relay : state.roster) relay.last_report = state.epoch;
      values.emplace_back();
      set(state.epoch.value, encode(state));
      opened->compact();
    }
  }

  void set(std::uint32_t epoch, const std::optional<Bytes>& value) {
    values.at(epoch) = value;
    opened->commit(std::array{Write{{Table::kState, {epoch}}, value}, Write{{Table::kVerdict, {epoch}}, value}});
  }

  void expect_all_whole() const {
    for (Epoch epoch; epoch.value < values.size(); epoch = epoch + 1) {
      ASSERT_EQ(opened->get({GetParam(), epoch}), values[epoch.value]) << epoch.value;
    }
  }

  std::size_t stored_bytes(std::uint32_t epoch) const {
    const std::string query = fmt::format("SELECT length(value) FROM entries WHERE kind = {} AND epoch = {}",
                                          std::to_underlying(GetParam()), epoch);
    return std::stoul(store::connect(folder, SQLITE_OPEN_READONLY)->ask(query.c_str()));
  }

  Scratch scratch;
  const std::filesystem::path folder = scratch / "data";
  std::unique_ptr<Store> opened;
  std::vector<std::optional<Bytes>> values;
};

INSTANTIATE_TEST_SUITE_P(Of, StateDifferences, ::testing::Values(Table::kState, Table::kVerdict),
                         [](const auto& each) { return each.param == Table::kState ? "States" : "Verdicts"; });

TEST_P(StateDifferences, AreSmallAndReadWhole) {
  fill(kNewestRules);
  for (std::uint32_t epoch = 0; epoch < kLast; ++epoch) EXPECT_LT(stored_bytes(epoch), stored_bytes(kLast) / 5);
  expect_all_whole();
  EXPECT_NO_THROW(store::check_every_value(*store::connect(folder, SQLITE_OPEN_READONLY)));
}

TEST_P(StateDifferences, TellHowManyOthersTheyRestOn) {
  fill(kNewestRules);
  for (const std::uint32_t epoch : {0U, 9U}) {
    EXPECT_EQ(opened->bases_of({GetParam(), {epoch}}), GetParam() == Table::kState ? kLast - epoch : 1);
  }
  for (const std::uint32_t epoch : {kLast, 1000U}) EXPECT_EQ(opened->bases_of({GetParam(), {epoch}}), 0U);
}

TEST_P(StateDifferences, OutliveWhatTheyRestOnEvenAcrossARestart) {
  fill(kNewestRules);
  for (const std::uint32_t epoch : {2U, 5U, 6U, kLast}) set(epoch, std::nullopt);
  expect_all_whole();
  opened.reset();
  opened = open_store(folder);
  opened->compact();
  expect_all_whole();
}

TEST_P(StateDifferences, StaySmallInAKeepersScatteredShare) {
  fill(kNewestRules);
  const std::optional<Bytes> repaired = values[9];
  for (std::uint32_t epoch = 0; epoch <= kLast; ++epoch) {
    if (epoch % 7 != 0) set(epoch, std::nullopt);
    opened->compact();
  }
  set(9, repaired);
  opened->compact();
  for (const std::uint32_t epoch : {0, 7, 9, 14}) EXPECT_LT(stored_bytes(epoch), stored_bytes(21) / 15);
  expect_all_whole();
}

TEST_P(StateDifferences, AreNotMadeOfEpochsThatTheLastReleaseReads) {
  fill({2});
  for (std::uint32_t epoch = 0; epoch < kLast; ++epoch) EXPECT_GT(stored_bytes(epoch), stored_bytes(kLast) / 2);
}

}  // namespace
}  // namespace state_differences_test
}  // namespace driftway::test
