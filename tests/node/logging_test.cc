#include "node/logging.h"

#include <gtest/gtest.h>

#include <thread>

namespace driftway::test {
namespace {

void fail_on_another_thread() {
  log_to_standard_error();
  std::thread([] { throw std::runtime_error("no memory"); }).join();
}

TEST(LoggingDeathTest, AnExceptionThatLeavesAThreadEndsTheNodeWithItsCause) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(fail_on_another_thread(), testing::ExitedWithCode(1), "stopping: no memory");
}

}  // namespace
}  // namespace driftway::test
