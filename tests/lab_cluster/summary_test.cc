#include "lab/cluster/summary.h"

#include <gmock/gmock.h>

#include "lab/cluster/summary_output.h"

namespace driftway::lab {
namespace summary_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Records : public testing::Test {
 protected:
  Records() {
    const EpochRecord good{.verdict = "v",
                           .block = "b",
                           .complete = true,
                           .accuracy = {.honest_verified = {95, 100}, .false_accepted = {1, 100}}};
    for (NodeIndex node = 0; node < 2; ++node)
      records.push_back({.node = node, .finished = true, .epochs = {{}, good}});
  }

  std::vector<std::string> broken(const Excuses& excuses = {}) const {
    return summarize(layout, records, excuses).broken;
  }

  const Layout layout{{.relays = 10, .epochs = 1, .addresses = {"127.0.0.1", "127.0.0.2"}}};
  const Excuses partition{.partitioned_epochs = {1}};
  std::vector<NodeRecord> records;
};

TEST_F(Records, HoldAtTheVeryBounds) { EXPECT_THAT(broken(), IsEmpty()); }

TEST_F(Records, APassSaysWhenItsBarWasBelowThePromise) {
  Summary summary = summarize(layout, records);
  Plan plan = layout.plan();
  EXPECT_THAT(outcome_text(plan, summary), testing::ContainsRegex("^Passed: .* was MET"));
  plan.least_verified = 0.85;
  summary.epochs[0].accuracy.honest_verified = {93, 100};
  EXPECT_THAT(outcome_text(plan, summary), testing::ContainsRegex("^Passed a LOWER BAR.*95% and 1%.* MISSED.* 93.00%"));
}

TEST(Attack, IsNamedWithWhatWasSet) {
  EXPECT_THAT(attack_text({.colluders = 0.15, .family = "flood", .settings = {{"hosts", "any"}}}),
              testing::ContainsRegex("\"flood\".* 15% .*small countries.* hosts=any"));
}

TEST_F(Records, NothingExcusesAnotherVerdict) {
  records[1].epochs[1].verdict = "w";
  EXPECT_THAT(broken(partition), ElementsAre("epoch 1: the nodes disagree"));
}

TEST_F(Records, NothingExcusesAnotherBlock) {
  records[1].epochs[0].block = "c";
  EXPECT_THAT(broken(partition), ElementsAre("epoch 0: the nodes disagree"));
}

TEST_F(Records, NothingExcusesFalseClaims) {
  records[0].epochs[1].accuracy.false_accepted.some = 2;
  EXPECT_THAT(broken(partition), ElementsAre("epoch 1: 2 of 100 false claims were accepted"));
}

TEST_F(Records, NothingExcusesADeadAddress) {
  records[0].epochs[1].dead_addresses = 3;
  EXPECT_THAT(broken(partition), ElementsAre("epoch 1: 3 addresses at which nothing answers were offered"));
}

TEST_F(Records, OnlyAPartitionExcusesALateOrPoorEpoch) {
  records[0].epochs[1].accuracy.honest_verified.some = 94;
  records[1].epochs[1].wait_seconds = 601;
  EXPECT_THAT(broken(), ElementsAre("epoch 1: a node served it 601.0 s after the close",
                                    "epoch 1: only 94 of 100 honest relays were verified"));
  EXPECT_THAT(broken(partition), IsEmpty());
}

TEST_F(Records, AnIncompleteEpochFails) {
  records[0].epochs[1].complete = false;
  EXPECT_THAT(broken(), ElementsAre("epoch 1: it is incomplete"));
}

TEST_F(Records, EveryNodeMustBeAccountedFor) {
  records.pop_back();
  EXPECT_THAT(broken(), ElementsAre("unfinished nodes: 1"));
  EXPECT_THAT(broken({.lost_nodes = {1}}), IsEmpty());
  records[0].faults = {"it crashed"};
  EXPECT_THAT(broken({.lost_nodes = {0, 1}}), ElementsAre("node 0: it crashed"));
}

// Epoch 2 stalls, and the command comes 80 s after the loss.
class RecordsOfARestart : public Records {
 protected:
  RecordsOfARestart() {
    for (NodeRecord& record : records) {
      EpochRecord verdict = record.epochs[1];
      verdict.since_loss_seconds = 279;
      record.epochs.insert(record.epochs.end(), {{.wait_seconds = 700}, verdict});
    }
  }

  std::vector<std::string> broken() const { return summarize(restarted, records).broken; }

  const Layout restarted{{.relays = 10,
                          .epochs = 3,
                          .epoch_seconds = 100,
                          .term_epochs = 24,
                          .addresses = {"127.0.0.1", "127.0.0.2"},
                          .loss = {.at = 1.5, .restart_at = 2.3}}};
};

TEST_F(RecordsOfARestart, OnlyItsFirstEpochMayBeEmptyAndLate) {
  EXPECT_THAT(broken(), IsEmpty());
  records[0].epochs[3].complete = false;
  records[1].epochs[2].block = "c";
  EXPECT_THAT(broken(), ElementsAre("epoch 24: the nodes disagree", "epoch 25: it is incomplete"));
}

TEST_F(RecordsOfARestart, EveryNodeNeedsAVerdictWithinTwoEpochs) {
  records[1].epochs[3].since_loss_seconds = 281;
  EXPECT_THAT(broken(), ElementsAre("a node had a verdict only 201 s after the restart's command"));
}

TEST(Histogram, KeepsTwoDigitsThroughAMerge) {
  Histogram low;
  Histogram high;
  for (int value = -500; value < 10'000; ++value) (value < 3000 ? low : high).add(value);
  low.merge(high);
  const Spread spread = low.spread(1000);
  EXPECT_NEAR(spread.median, 4.75, 0.06);
  EXPECT_DOUBLE_EQ(spread.percentile_99, 9.9);
  EXPECT_DOUBLE_EQ(spread.worst, 10);
  EXPECT_EQ(low.counts.begin()->first, -500);
}

}  // namespace
}  // namespace summary_test
}  // namespace driftway::lab
