#include "roster/attendance.h"

#include <gtest/gtest.h>

#include "tests/roster/months.h"
#include "tests/support/known_bug.h"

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

Record under_version_5(const Story& story, int days) {
  Months months(300, 1);
  months.places_lapse = false;
  return play(months, days, story, {by_places}).front();
}

// Nodes stop at that rate, the directory goes on listing their relays, and nobody replaces them.
Story drift(double daily) {
  return [daily](Months& months) {
    months.abandoned_daily = daily;
    months.size = static_cast<int>(300 * std::exp(-daily * months.hour / kDay));
  };
}

TEST(Lapses, FollowANetworkThatDriftsDownToAThird) {
  EXPECT_GT(under_version_5(drift(0.0025), 440).not_voting, 100.0 / 3);
  expect_life(worst_of(drift(0.0025), 440));
}

// The fewest places and the colluders' greatest share of the regulars, with nobody leaving the directory.
std::pair<std::uint32_t, double> low_point_of(const Story& story, int days) {
  Months months(300, 1);
  months.leaving_daily = 0;
  std::pair<std::uint32_t, double> low{months.places, 0};
  while (months.hour < days * kDay) {
    story(months);
    months.pass_an_hour();
    low.first = std::min(low.first, months.places);
    low.second = std::max(low.second, 100.0 * 45 / months.places);
  }
  return low;
}

TEST(Lapses, TakeUnderAFifthInAnOutageOfAnySizeAndLength) {
  for (const double share : {0.1, 0.2, 0.22, 0.24, 0.26}) EXPECT_LT(low_point_of(outage(share, 200), 150).second, 19);
  EXPECT_LT(low_point_of(outage(0.2, 200), 150).first, 260);
  for (const double share : {0.3, 0.45, 1.0}) EXPECT_EQ(low_point_of(outage(share, 200), 150).first, 300);
}

// It cuts off as many as the turnout allows.
void greedy_censorship(Months& months) {
  const auto is_in_reach = [&](const Life& life) { return !months.is_cut_off(life); };
  while (100 * std::ranges::count_if(months.lives, is_in_reach) > 86L * months.places) months.cut_off += 0.001;
}

TEST(Lapses, LeaveTheColludersUnderAFifthForThreeMonthsOfAnyCensorship) {
  EXPECT_LT(low_point_of(greedy_censorship, 90).second, 20);
  KNOWN_BUG("a-decline-looks-like-censorship", low_point_of(greedy_censorship, 365).second < 20);
}

TEST(Lapses, CannotFollowAQuickDecline) {
  KNOWN_BUG("a-decline-looks-like-censorship", worst_of(drift(0.01), 120).not_voting < 100.0 / 3);
}

TEST(Lapses, AreUndoneByTheFirstReportsAfterTheOutage) {
  Months months(300, 1);
  months.leaving_daily = 0;
  for (months.cut_off = 0.15; months.hour < 90 * kDay;) months.pass_an_hour();
  ASSERT_LT(months.places, 275);
  for (months.cut_off = 0; months.hour < 91 * kDay;) months.pass_an_hour();
  EXPECT_EQ(months.places, 300);
}

}  // namespace
}  // namespace attendance_test
}  // namespace driftway::testing
