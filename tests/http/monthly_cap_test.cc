#include "http/server/monthly_cap.h"

#include <gtest/gtest.h>

#include <numeric>

namespace driftway::test {
namespace monthly_cap_test {
namespace {

using namespace std::chrono_literals;

class MonthlyCapTest : public testing::Test, public Clock {
 protected:
  static constexpr std::uint64_t kCapBytes = 1'000'000'000;
  static constexpr std::uint64_t kBytesADay = kCapBytes / 32;
  static constexpr std::size_t kFileBytes = 50'000;

  Now now() const override { return {time - slow_by, SteadyTime{time.time_since_epoch()}}; }
  void restart() {
    cap = std::make_unique<MonthlyCap>(kCapBytes, *this, saved, [this](WallTime paid_at) {
      if (has_disk) saved = paid_at;
      ++saves;
      return has_disk;
    });
  }
  std::uint64_t take_all() const {
    std::uint64_t bytes = 0;
    while (cap->admits(kFileBytes) && cap->spend(kFileBytes)) bytes += kFileBytes;
    return bytes;
  }
  void SetUp() override { restart(); }

  WallTime time{500'000h};
  Milliseconds slow_by{};
  WallTime saved;
  bool has_disk = true;
  int saves = 0;
  std::unique_ptr<MonthlyCap> cap;
};

TEST_F(MonthlyCapTest, HoldsInEveryMonthWithDailyCrashesAndServesOnEveryDay) {
  std::vector<std::uint64_t> days(70);
  for (std::uint64_t& bytes : days) {
    restart();
    for (int minute = 0; minute < 24 * 60; ++minute, time += 1min) bytes += take_all();
    EXPECT_GT(bytes, kBytesADay * 8 / 10);
  }
  for (auto first = days.begin(); days.end() - first >= 31; ++first)
    EXPECT_LE(std::reduce(first, first + 31), kCapBytes);
  EXPECT_LE(saves, 70 * 26);
}

TEST_F(MonthlyCapTest, NeitherRestartsNorAnIdleMonthNorAClockThatWasSetBackGiveMoreThanADaysWorth) {
  time += 720h;
  std::uint64_t bytes = 0;
  for (int start = 0; start < 50; ++start, slow_by += 24h, restart()) bytes += take_all();
  EXPECT_LE(bytes, kBytesADay);
  time += 3h;
  EXPECT_GT(take_all(), 0U);
}

TEST_F(MonthlyCapTest, ASlowClockThatIsPutRightGivesNothing) {
  take_all();
  slow_by = 48h;
  restart();
  slow_by = {};
  EXPECT_EQ(take_all(), 0U);

  slow_by = 48h;
  restart();
  time += 1min;
  ASSERT_TRUE(cap->spend(100));
  slow_by = {};
  restart();
  EXPECT_LE(take_all(), kFileBytes);
}

TEST_F(MonthlyCapTest, CanStillRefuseAfterSeveralRestarts) {
  take_all();
  for (int start = 0; start < 10; ++start) {
    restart();
    EXPECT_TRUE(cap->spend(100));
  }
}

TEST_F(MonthlyCapTest, KeepsSomeForRefusalsAndThenSendsNothing) {
  take_all();
  std::uint64_t bytes = 0;
  while (cap->spend(100)) bytes += 100;
  EXPECT_GT(bytes, 0U);
  EXPECT_LT(bytes, kBytesADay / 12);
}

TEST_F(MonthlyCapTest, CountsConnectionsThatAskForNothing) {
  for (int connection = 0; connection < 120'000; ++connection) cap->count_connection();
  EXPECT_EQ(take_all(), 0U);
}

TEST_F(MonthlyCapTest, SendsNothingThatItCannotRecord) {
  has_disk = false;
  EXPECT_EQ(take_all(), 0U);
  has_disk = true;
  EXPECT_GT(take_all(), 0U);
}

}  // namespace
}  // namespace monthly_cap_test
}  // namespace driftway::test
