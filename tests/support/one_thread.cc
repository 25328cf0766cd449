// Fails any test that starts a thread, though TSan does not run it.
#include <gtest/gtest.h>
#include <sys/single_threaded.h>

#include <string_view>

namespace {

class OneThread : public testing::Environment {
 public:
  void TearDown() override {
#ifdef NAMED_TESTS_MAY_START_THREADS
    const testing::UnitTest& all = *testing::UnitTest::GetInstance();
    for (int suite = 0; suite < all.total_test_suite_count(); ++suite) {
      for (int test = 0; test < all.GetTestSuite(suite)->total_test_count(); ++test) {
        const testing::TestInfo& each = *all.GetTestSuite(suite)->GetTestInfo(test);
        if (each.should_run() && std::string_view(each.name()).contains("Thread")) return;
      }
    }
#endif
    EXPECT_TRUE(__libc_single_threaded) << "see `threadless` in cmake/targets.cmake";
  }
};

[[maybe_unused]] const testing::Environment* const kOneThread = testing::AddGlobalTestEnvironment(new OneThread);

}  // namespace
