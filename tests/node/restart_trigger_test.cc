#include "node/restart_trigger.h"

#include <gmock/gmock.h>

#include "tests/roster/founders.h"

namespace driftway::testing {
namespace restart_trigger_test {
namespace {

using std::chrono::minutes;

class RestartTriggerTest : public ::testing::Test {
 protected:
  void SetUp() override {
    RestartNotice notice(network->id, record);
    notice.sign(key_of(0));
    files = {{"directory.csv.restart", notice.text()}};
    view.rules = kNewestRules;
    view.epoch = {701};
    view.closes_at = WallTime{} + minutes{60};
  }
  std::optional<RestartRecord> due_after(Milliseconds time) {
    now = {now.wall + time, now.steady + time};
    trigger.see(view, now);
    return trigger.due(view, files);
  }

  static Genesis hourly() {
    Genesis genesis = small_genesis(4, 4, kNewestRules);
    genesis.epoch_length = minutes{60};
    genesis.term_epochs = 24;
    return genesis;
  }

  std::shared_ptr<const Network> network = std::make_shared<const Network>(hourly());
  RestartTrigger trigger{network, std::array{DirectoryFeed{.trust = {network->id, key_of(0).public_key()}}}};
  RestartRecord record{{700}, {}, {{{720}}}};
  std::vector<RestartFile> files;
  NodeView view;
  Now now{};
};

TEST_F(RestartTriggerTest, ASignedRecordWaitsUntilTheEpochIsTenMinutesOverdue) {
  EXPECT_EQ(due_after(minutes{59}), std::nullopt);
  EXPECT_EQ(due_after(minutes{1}), std::nullopt);
  EXPECT_EQ(due_after(minutes{9}), std::nullopt);
  EXPECT_EQ(due_after(minutes{1}), record);
  view.restart.endorsed = record;
  EXPECT_EQ(due_after(minutes{1}), std::nullopt);
}

TEST_F(RestartTriggerTest, NoStepOfTheWallClockShortensThatWait) {
  now.wall += std::chrono::days{1};
  EXPECT_EQ(due_after({}), std::nullopt);
  now.wall += std::chrono::days{1};
  EXPECT_EQ(due_after(minutes{9}), std::nullopt);
}

TEST_F(RestartTriggerTest, ANodeThatIsCatchingUpBeginsItAgainInEachEpoch) {
  view.epoch = {700};
  due_after(minutes{60});
  due_after(minutes{60});
  view.epoch = {701};
  EXPECT_EQ(due_after(minutes{1}), std::nullopt);
  EXPECT_EQ(due_after(minutes{10}), record);
}

TEST_F(RestartTriggerTest, AStallAloneEndorsesNothing) {
  files = {{"directory.csv.restart", RestartNotice(network->id, record).text()}};
  for (int hour = 0; hour < 100; ++hour) EXPECT_EQ(due_after(minutes{60}), std::nullopt);
  EXPECT_TRUE(trigger.is_stalled(view.epoch));
}

TEST_F(RestartTriggerTest, NoRestartIsAdvisedForAnEpochWhoseSealedTableTheNodeServes) {
  view.peers = 8;
  EXPECT_TRUE(view.waits_with_its_peers());
  auto table = std::make_shared<client::SealedTable>();
  table->seal.statement.epoch = view.epoch;
  view.table = table;
  EXPECT_FALSE(view.waits_with_its_peers());
}

TEST_F(RestartTriggerTest, EachFileThatIsPassedOverSaysWhy) {
  const auto text_of = [&](const RestartRecord& asked, std::uint32_t signer) {
    RestartNotice notice(network->id, asked);
    notice.sign(key_of(signer));
    return notice.text();
  };
  files = {{"by-a-stranger", text_of(record, 1)},
           {"old", text_of({{600}, {}, {{{624}}}}, 0)},
           {"page", "<html>"},
           {"hidden", "", "hidden answered 403"}};
  due_after(minutes{60});
  EXPECT_EQ(due_after(minutes{10}), std::nullopt);
  using ::testing::ContainsRegex;
  EXPECT_THAT(trigger.findings(),
              ::testing::ElementsAre(ContainsRegex("^by-a-stranger .* 0 of this node's 1 .* not in `directory_key`"),
                                     ContainsRegex("^old is for a stall in epoch 601"),
                                     ContainsRegex("^page is no record"), ContainsRegex("answered 403")));
}

TEST_F(RestartTriggerTest, EpochZeroNeverCountsAsStalled) {
  view.epoch = {0};
  for (int hour = 0; hour < 3; ++hour) due_after(minutes{60});
  EXPECT_FALSE(trigger.is_stalled(view.epoch));
}

}  // namespace
}  // namespace restart_trigger_test
}  // namespace driftway::testing
