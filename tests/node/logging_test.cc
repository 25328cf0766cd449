#include "node/logging.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <thread>

namespace driftway::test {
namespace logging_test {
namespace {

void fail_on_another_thread() {
  log_to_standard_error();
  std::thread([] { throw std::runtime_error("no memory"); }).join();
}

TEST(LoggingDeathTest, AnExceptionThatLeavesAThreadEndsTheNodeWithItsCause) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(fail_on_another_thread(), testing::ExitedWithCode(1), "stopping: no memory");
}

void log_in_a_zone_with_leap_seconds() {
  setenv("TZ", "right/UTC", 1);  // NOLINT(concurrency-mt-unsafe): there is no other thread yet.
  tzset();
  log_to_standard_error();
  const spdlog::log_clock::time_point time(std::chrono::milliseconds{1'803'859'200'007});
  spdlog::default_logger()->log(time, {}, spdlog::level::info, "a line");
  std::this_thread::sleep_for(std::chrono::seconds{1});  // A line waits only briefly for a busy machine to write it.
  std::_Exit(0);
}

TEST(LoggingDeathTest, StampsAreInUtcThoughTheZoneCountsLeapSeconds) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(log_in_a_zone_with_leap_seconds(), testing::ExitedWithCode(0), "2027-03-01T00:00:00.007Z ");
}

// Exits with 0 once each of the lines has either been read or been counted as dropped, and some were.
void log_more_than_is_read() {
  constexpr int kLines = 10'000;
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0 || dup2(ends[1], STDERR_FILENO) < 0) return;
  log_to_standard_error();
  for (int line = 0; line < kLines; ++line) spdlog::info("a line");
  std::FILE* reader = fdopen(ends[0], "r");
  std::array<char, 100> line{};
  int read = 0;
  while (std::fgets(line.data(), line.size(), reader) != nullptr &&
         std::string_view(line.data()).ends_with("a line\n")) {
    ++read;
  }
  std::_Exit(std::string_view(line.data()).starts_with(fmt::format("{} lines were dropped", kLines - read)) ? 0 : 1);
}

TEST(LoggingDeathTest, CountsTheLinesThatItDrops) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(log_more_than_is_read(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace logging_test
}  // namespace driftway::test
