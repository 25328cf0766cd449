#include "base/parallel.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <latch>
#include <numeric>

namespace driftway::test {
namespace parallel_test {
namespace {

TEST(Parallel, MapsEveryIndexOnceOnAnyNumberOfThreads) {
  for (const std::size_t threads : {0, 1, 2, 7}) {
    for (const std::size_t count : {0, 1, 255, 256, 257, 3000}) {
      std::vector<std::uint32_t> expected(count);
      std::iota(expected.begin(), expected.end(), 0);
      std::atomic<std::size_t> calls = 0;
      loop_threads = threads;
      const auto values = map_indices(count, [&](std::uint32_t index) {
        ++calls;
        return index;
      });
      loop_threads = 1;
      EXPECT_EQ(values, expected) << count << " on " << threads;
      EXPECT_EQ(calls, count);
    }
  }
}

TEST(Parallel, PassesOnWhatAnyThreadThrows) {
  const std::thread::id caller = std::this_thread::get_id();
  for (const bool in_caller : {false, true}) {
    std::latch both(2);
    const auto work = [&](std::size_t /*index*/) {
      both.arrive_and_wait();
      if ((std::this_thread::get_id() == caller) == in_caller) throw std::bad_alloc();
    };
    EXPECT_THROW(in_parallel(2, 2, work), std::bad_alloc);
  }
}

TEST(Parallel, EveryThreadOfALoopStopsOnceItIsUnwanted) {
  std::atomic<bool> is_unwanted = false;
  std::atomic<int> calls = 0;
  const auto work = [&](std::size_t /*index*/) {
    is_unwanted = true;
    ++calls;
  };
  {
    const StoppedBy stopped(is_unwanted);
    EXPECT_THROW(in_parallel(100, 3, work), std::system_error);
  }
  EXPECT_LE(calls.exchange(0), 3);
  in_parallel(100, 3, work);
  EXPECT_EQ(calls, 100);
}

[[noreturn]] void exit_with_calls_made_where_no_thread_can_start() {
  constexpr uid_t kNobody = 65534;
  std::ignore = setuid(kNobody);  // Root is exempt from the limit.
  const rlimit none{};
  setrlimit(RLIMIT_NPROC, &none);
  std::atomic<int> calls = 0;
  in_parallel(42, 8, [&](std::size_t /*index*/) { ++calls; });
  std::_Exit(calls);
}

TEST(ParallelDeathTest, DoesTheWorkAloneUnderALimitOnTasks) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_with_calls_made_where_no_thread_can_start(), testing::ExitedWithCode(42), "");
}

}  // namespace
}  // namespace parallel_test
}  // namespace driftway::test
