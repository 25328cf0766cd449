#include "node/historian.h"

#include "history/indexing.h"
#include "store/index_file.h"
#include "tests/api/served_log.h"
#include "tests/support/fixtures.h"

namespace driftway::test {
namespace historian_test {
namespace {

class HistorianTest : public ::testing::Test {
 protected:
  HistorianTest() {
    for (int epoch = 0; epoch < 3; ++epoch) log.seal(false);
  }

  Historian start(const std::filesystem::path& data) {
    return {data, log.network, log.archive, [this] {
              ++looks;
              return std::make_shared<const NodeView>(log.view);
            }};
  }
  bool catches_up(const Historian& historian) const {
    return eventually([&] { return historian.index()->note(log.view.epoch - 1).has_value(); });
  }

  Scratch folder;
  ServedLog log{3};
  std::atomic<int> looks = 0;
};

TEST_F(HistorianTest, MakesADeletedFileAgainWithoutWaitingForAnEpoch) {
  const std::filesystem::path file = history_file(folder / "", log.network->id);
  {
    history::Index earlier(open_index_file(file));  // So that the historian has nothing to write.
    update_index(earlier, log.network, log.archive, log.view.epoch);
  }
  const Historian historian = start(folder / "");
  ASSERT_TRUE(catches_up(historian));
  ASSERT_TRUE(eventually([&] { return looks > 12; }));  // Its first sweep, which repairs too, is then over.
  ASSERT_TRUE(std::filesystem::remove(file));
  EXPECT_TRUE(eventually([&] { return std::filesystem::exists(file); }));
  EXPECT_TRUE(catches_up(historian));
}

TEST_F(HistorianTest, AFailureThatLastsIsAProblemUntilItEnds) {
  const Historian historian = start(folder / "absent");
  ASSERT_TRUE(eventually([&] { return !historian.index()->problem().empty(); }));
  std::filesystem::create_directory(folder / "absent");
  EXPECT_TRUE(eventually([&] { return historian.index()->problem().empty(); }));
  EXPECT_TRUE(catches_up(historian));
}

}  // namespace
}  // namespace historian_test
}  // namespace driftway::test
