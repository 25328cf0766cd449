#include "lab/longrun/long_run.h"

#include <gmock/gmock.h>

namespace driftway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Two fifths of the founders leave in this time.
TEST(LongRun, AChurningNetworkKeepsItsStandingAndItsCountries) {
  const auto periods =
      run_long({.relays = 3000, .epochs = 48, .periods = 3, .churn_share = 0.01}, [](const Period&) {});
  EXPECT_THAT(long_run_failures(periods), IsEmpty());
  EXPECT_GT(periods.back().newcomers_verified.of, 300);
}

TEST(LongRun, ItsControlLosesOnlyCountriesWhoseLineOfRelaysBreaks) {
  const auto in_line_at = [](double churn_share) {
    const LongRunParameters parameters{.relays = 600, .epochs = 12, .periods = 1, .churn_share = churn_share};
    return run_long(parameters, [](const Period&) {}).back().countries_in_line.share();
  };
  EXPECT_EQ(in_line_at(0), 1);
  EXPECT_THAT(in_line_at(0.3), testing::AllOf(testing::Gt(0.6), testing::Lt(0.98)));
}

TEST(LongRun, NoticesASlowLoss) {
  const Period first{10, {990, 1000}, {990, 1000}, {66, 70}, {99, 100}};
  Period last = first;
  EXPECT_THAT(long_run_failures(std::array{first, last}), IsEmpty());
  last.verified.some = 970;
  last.countries_served.some = 60;
  last.newcomers_verified.some = 80;
  EXPECT_THAT(long_run_failures(std::array{first, last}),
              ElementsAre(HasSubstr("verified at the end"), HasSubstr("countries"), HasSubstr("newcomers")));
}

}  // namespace
}  // namespace driftway
