#include "roster/attendance.h"

#include <gtest/gtest.h>

#include "tests/roster/months.h"

namespace driftway::testing {
namespace attendance_test {
namespace {

using namespace stories;

Record worst_of(const Story& story, int days, int founders = 300) {
  return play(Months(founders, 1), days, story, {by_places}).front();
}

// Colluders are 15%, so that leaves 5% for the dead.
void expect_life(const Record& worst, int days_incomplete = 0) {
  EXPECT_LE(worst.not_voting, 20);
  EXPECT_LE(worst.days_incomplete, days_incomplete);
}

void expect_no_capture(const Record& worst, double most_of_the_pool) {
  EXPECT_LE(worst.colluding, most_of_the_pool);
  EXPECT_LT(worst.heard_collude, 100.0 / 3);
}

TEST(Regulars, LeaveOutACrowdThatNeverReports) { expect_life(worst_of(crowd_that_runs_for(0), 20)); }

TEST(Regulars, LeaveOutACrowdThatStopsAfterTwoDays) { expect_life(worst_of(crowd_that_runs_for(2 * kDay), 20), 1); }

TEST(Regulars, LeaveOutRelaysThatComeAndGoWithinDays) { expect_life(worst_of(mayflies, 90)); }

TEST(Regulars, FollowRelaysThatReplaceTheAbandoned) { expect_life(worst_of(abandoned_and_replaced, 180)); }

TEST(Regulars, FollowANetworkThatShrinksByItsDirectory) {
  expect_life(worst_of(decline(0.4, &Months::leaving_daily), 180));
}

TEST(Regulars, FollowANetworkThatGrows) {
  Months months(300, 1);
  for (months.size = 600; months.hour < 20 * kDay;) months.pass_an_hour();
  EXPECT_NEAR(months.places, 600, 12);
}

TEST(Regulars, AreTheNewcomersOnceTheFoundersHaveLeft) {
  Months months(300, 1);
  for (Life& life : months.lives) life.is_listed = false;
  while (months.hour < kSteadyCloses + 1) months.pass_an_hour();
  const std::vector<std::uint32_t> chosen = by_places(months).regulars.members();
  EXPECT_EQ(chosen.size(), 300);
  EXPECT_GE(std::ranges::count_if(chosen, [&](std::uint32_t relay) { return months.runs(months.lives[relay]); }), 297);
}

// 15% of the places are a fifth of the least pool. Relays that leave the directory meanwhile add a little.
TEST(Regulars, AreNotLeftToTheColludersByAnOutageOfTwoMonths) {
  const Record worst = worst_of(outage(0.7, 60), 75);
  expect_no_capture(worst, 22.5);
  EXPECT_EQ(worst.days_incomplete, 60);
}

TEST(Regulars, NorByABadDirectoryDuringIt) { expect_no_capture(worst_of(bad_directory_and_outage, 35), 21); }

TEST(Regulars, NorByCensorshipThatCreeps) { expect_no_capture(worst_of(creeping_censorship, 160), 20); }

// 15 of 85 places, over three quarters.
TEST(Regulars, NorIfColludersKeepChangingTheirIdsMeanwhile) {
  EXPECT_LE(worst_of(and_colluders_change_ids, 160).colluding, 24);
}

TEST(Regulars, NorByAnOutageAmongACrowdOfNewcomers) { expect_no_capture(worst_of(growth_and_outage, 20, 1000), 24); }

}  // namespace
}  // namespace attendance_test
}  // namespace driftway::testing
