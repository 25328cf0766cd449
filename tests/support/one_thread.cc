// Linked into the suites that TSan leaves out. It fails any of their tests that starts a thread.
#include <gtest/gtest.h>
#include <sys/single_threaded.h>

namespace {

class OneThread : public testing::Environment {
 public:
  void TearDown() override {
    EXPECT_TRUE(__libc_single_threaded) << "take this suite off `threadless` in cmake/targets.cmake";
  }
};

[[maybe_unused]] const testing::Environment* const kOneThread = testing::AddGlobalTestEnvironment(new OneThread);

}  // namespace
