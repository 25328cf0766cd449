#include "store/entries.h"
#include "store/sqlite_store.h"
#include "tests/roster/founders.h"
#include "tests/support/fixtures.h"

namespace driftway::test {
namespace {

class StateDifferences : public ::testing::Test {
 protected:
  static constexpr std::uint32_t kEpochs = 2 * store::kStatesInARun;

  void fill(RuleVersion rules) {
    create_store(folder, {});
    opened = open_store(folder);
    State state = first_state(testing::small_genesis(500, 4, rules));
    for (; state.epoch.value < kEpochs; state.epoch = state.epoch + 1) {
      for (Relay& relay : state.roster) relay.last_report = state.epoch;
      states.push_back(encode(state));
      opened->commit(std::array{write_of(Table::kState, state.epoch, state)});
      opened->compact();
    }
  }

  std::size_t stored_bytes(std::uint32_t epoch) const {
    const std::string query = fmt::format("SELECT length(value) FROM entries WHERE kind = {} AND epoch = {}",
                                          std::to_underlying(Table::kState), epoch);
    return std::stoul(store::connect(folder, SQLITE_OPEN_READONLY)->ask(query.c_str()));
  }

  Scratch scratch;
  const std::filesystem::path folder = scratch / "data";
  std::unique_ptr<Store> opened;
  std::vector<Bytes> states;
};

TEST_F(StateDifferences, AreSmallAndReadWhole) {
  fill(kNewestRules);
  for (std::uint32_t epoch = 0; epoch + 1 < store::kStatesInARun; ++epoch) {
    EXPECT_LT(stored_bytes(epoch), stored_bytes(store::kStatesInARun - 1) / 5);
  }
  for (Epoch epoch; epoch.value < kEpochs; epoch = epoch + 1) {
    EXPECT_EQ(open_archive(folder)->get({Table::kState, epoch}), states[epoch.value]);
  }
  EXPECT_NO_THROW(store::check_every_value(*store::connect(folder, SQLITE_OPEN_READONLY)));
}

TEST_F(StateDifferences, OutliveTheStateThatTheyRestOn) {
  fill(kNewestRules);
  const Key base{Table::kState, {store::kStatesInARun - 1}};
  opened->commit(std::array{Write{base}, Write{{Table::kState, {2}}}});
  for (int compactions = 0; compactions < 2; ++compactions) {
    EXPECT_EQ(opened->get({Table::kState, {3}}), states[3]);
    EXPECT_FALSE(opened->get({Table::kState, {2}}) || opened->get(base));
    opened->compact();
  }
}

TEST_F(StateDifferences, AreNotMadeOfStatesThatTheLastReleaseReads) {
  fill({2});
  EXPECT_GT(stored_bytes(3), stored_bytes(store::kStatesInARun - 1) / 2);
}

}  // namespace
}  // namespace driftway::test
