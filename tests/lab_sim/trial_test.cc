#include "lab/sim/trial.h"

#include <gtest/gtest.h>

#include "lab/sim/fairness.h"

namespace driftway::sim {
namespace trial_test {
namespace {

class Seed : public testing::TestWithParam<int> {};

TEST_P(Seed, KeepsEveryPromise) {
  const TrialResult result = run_trial(GetParam());
  EXPECT_EQ(result.violation, std::nullopt) << result.trace << result.setting;
}

TEST_P(Seed, KeepsEveryPromiseWithHourlyEpochs) {
  const TrialResult result = run_trial(GetParam(), {.faulty_epochs = 3, .is_hourly = true});
  EXPECT_EQ(result.violation, std::nullopt) << result.trace << result.setting;
}

TEST_P(Seed, KeepsEveryPromiseWithCollectors) {
  const TrialResult result = run_trial(GetParam(), {.seats = 7, .faulty_epochs = 6, .has_collectors = true});
  EXPECT_EQ(result.violation, std::nullopt) << result.trace << result.setting;
}

// Each of the four disasters comes up alone, and twice with a turmoil.
TEST_P(Seed, IsRestartedByOneCommand) {
  const TrialResult result = run_restart_trial(GetParam());
  EXPECT_EQ(result.violation, std::nullopt) << result.trace << result.setting;
}

TEST(Trial, ARosterOfNewcomersIsRestartedByOneCommand) {
  const TrialResult result = run_restart_trial(2, {.has_newcomers = true});
  EXPECT_EQ(result.violation, std::nullopt) << result.trace << result.setting;
}

TEST(Trial, ANetworkAtTheDefaultSettingsIsRestartedByOneCommand) {
  const TrialResult result = run_restart_trial(7, {.has_defaults = true});
  EXPECT_EQ(result.violation, std::nullopt) << result.trace << result.setting;
}

INSTANTIATE_TEST_SUITE_P(Fixed, Seed, testing::Range(1, 13), testing::PrintToStringParamName());

TEST(Trial, ASeedReplaysExactly) {
  const TrialOptions options{.seats = 4, .faulty_epochs = 4, .trace_lines = SIZE_MAX};
  EXPECT_EQ(run_trial(3, options).trace, run_trial(3, options).trace);
}

TEST(Fairness, GrindingAndWithholdingGainNothingOverRandomBeacons) {
  const Fairness fairness = measure_fairness(1, 16);
  EXPECT_LT(std::abs(fairness.seats.deviations()), 3);
  EXPECT_LT(std::abs(fairness.partners.deviations()), 3);
  EXPECT_LT(std::abs(fairness.grinders_partners.deviations()), 3);
  EXPECT_GT(fairness.partners_if_predictable.deviations(), 3);
}

}  // namespace
}  // namespace trial_test
}  // namespace driftway::sim
