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
  static constexpr std::size_t kRefusalBytes = 130;

  Now now() const override { return {time - slow_by, SteadyTime{time.time_since_epoch()}}; }
  void restart(std::uint64_t bytes_a_month = kCapBytes) {
    cap = std::make_unique<MonthlyCap>(bytes_a_month, *this, saved, [this](WallTime paid_at) {
      if (has_disk) saved = paid_at;
      ++saves;
      return has_disk;
    });
  }
  static IpAddress address(std::uint32_t number) {
    Ipv4 ip;
    for (int place = 0; place < 4; ++place) ip.bytes.at(place) = static_cast<std::uint8_t>(number >> (24 - 8 * place));
    return ip;
  }
  IpAddress newcomer() { return address(++newcomers * 2'654'435'761U | 1U << 31); }
  // As a session does.
  bool ask(const IpAddress& source, std::size_t bytes) const {
    cap->count_connection(source);
    if (cap->admits(source, bytes)) return cap->spend(source, bytes);
    cap->spend(source, kRefusalBytes);
    return false;
  }
  std::uint64_t take_all() {
    std::uint64_t bytes = 0;
    while (cap->admits(newcomer(), kFileBytes) && cap->spend(newcomer(), kFileBytes)) bytes += kFileBytes;
    return bytes;
  }
  void SetUp() override { restart(); }

  WallTime time{500'000h};
  Milliseconds slow_by{};
  WallTime saved;
  bool has_disk = true;
  int saves = 0;
  std::uint32_t newcomers = 0;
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
  ASSERT_TRUE(cap->spend(newcomer(), 100));
  slow_by = {};
  restart();
  EXPECT_LE(take_all(), kFileBytes);
}

TEST_F(MonthlyCapTest, ALoopOfCrashesUsesNothingUp) {
  restart(100 * kCapBytes);
  for (int start = 0; start < 5000; ++start, time += 10s, restart(100 * kCapBytes))
    ASSERT_TRUE(ask(newcomer(), kFileBytes));
  EXPECT_TRUE(cap->admits(newcomer(), 10'000'000));
}

TEST_F(MonthlyCapTest, CanStillRefuseAfterSeveralRestarts) {
  take_all();
  for (int start = 0; start < 10; ++start) {
    restart();
    EXPECT_TRUE(cap->spend(newcomer(), 100));
  }
}

TEST_F(MonthlyCapTest, KeepsSomeForRefusalsAndThenSendsNothing) {
  take_all();
  std::uint64_t bytes = 0;
  while (cap->spend(newcomer(), 100)) bytes += 100;
  EXPECT_GT(bytes, 0U);
  EXPECT_LT(bytes, kBytesADay / 8);
}

// A further hour's worth is kept for large answers.
TEST_F(MonthlyCapTest, KeepsOnlyATwelfthForRefusalsAlone) {
  restart(3 * kCapBytes);
  take_all();
  time += 1min;
  std::size_t large = 4 << 20;
  while (!cap->admits(address(1), large) && large > 0) large -= 1024;
  ASSERT_TRUE(cap->spend(address(1), large));
  std::uint64_t bytes = 0;
  while (cap->spend(newcomer(), kFileBytes)) bytes += kFileBytes;
  EXPECT_GT(bytes, 0U);
  EXPECT_LT(bytes, 3 * kBytesADay / 12);
}

TEST_F(MonthlyCapTest, CountsConnectionsThatAskForNothing) {
  for (int connection = 0; connection < 120'000; ++connection) cap->count_connection(newcomer());
  EXPECT_EQ(take_all(), 0U);
}

// At the default cap, clients want nine tenths of each hour's share in its first 12 minutes.
TEST_F(MonthlyCapTest, NeitherOneAddressNorOneProviderKeepsAClientFromThePeak) {
  constexpr std::size_t kRefreshBytes = 10'000;
  constexpr int kClientsAMinute = 880;
  struct Greed {
    std::size_t bytes;
    std::uint32_t addresses;
    int requests_a_minute;
  };
  for (const auto [bytes, addresses, requests] : {Greed{1'000'000, 1, 40}, {1'000'000, 65'536, 40}, {0, 1, 9'000}}) {
    saved = {};
    restart(100 * kCapBytes);
    while (ask(address(10U << 24), 1'000'000)) continue;
    std::uint32_t asked = 0;
    int served = 0;
    for (int minute = 0; minute < 7 * 60; ++minute, time += 1min) {
      for (int each = 0; each < requests; ++each)
        served += ask(address((10U << 24) + ++asked % addresses), bytes) ? 1 : 0;
      for (int each = 0; minute % 60 < 12 && each < kClientsAMinute; ++each) {
        ASSERT_TRUE(ask(newcomer(), kRefreshBytes))
            << "minute " << minute << " beside " << addresses << " for " << bytes;
      }
    }
    while (ask(address(10U << 24), bytes)) continue;
    EXPECT_EQ(ask(address((10U << 24) + 1), 1'000'000), addresses == 1) << "Its neighbour";
    EXPECT_TRUE(bytes == 0 || served > 10) << "What the clients leave is not wasted";
    EXPECT_LT(served, asked);
  }
}

TEST_F(MonthlyCapTest, RestartsLetNoHeavySourceUseUpTheClientsHalf) {
  for (int start = 0; start < 30; ++start, time += 1s, restart()) {
    while (ask(address(10U << 24), 5'000)) continue;
    ASSERT_TRUE(ask(newcomer(), 10'000)) << start;
  }
  time += 1h;
  EXPECT_TRUE(ask(newcomer(), 1'000'000));
}

TEST_F(MonthlyCapTest, SmallAnswersKeepOutNoFirstDownload) {
  take_all();
  time += 3min;
  EXPECT_TRUE(cap->admits(newcomer(), 1'000'000));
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
