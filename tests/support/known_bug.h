// Expected failures, which pass only while the bug that they name still shows.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <optional>

// `promise` is what should hold. The bug is described in journal/bugs/NAME.md. Check the set-up with ordinary
// assertions.
#define KNOWN_BUG(name, promise) \
  EXPECT_FALSE(promise) << (name) << " no longer shows. Make this an ordinary test, and take it off the known issues."

// The same for a test with several cases. At least one EXPECT must fail in the rest of the scope, and no ASSERT.
#define UNDER_KNOWN_BUG(name) const ::driftway::ExpectedFailures expected_failures(name)

namespace driftway {

class ExpectedFailures {
 public:
  explicit ExpectedFailures(const char* bug) : bug_(bug) {}
  ExpectedFailures(const ExpectedFailures&) = delete;
  ExpectedFailures& operator=(const ExpectedFailures&) = delete;

  ~ExpectedFailures() {
    catcher_.reset();
    KNOWN_BUG(bug_, caught_.size() == 0);
    for (int index = 0; index < caught_.size(); ++index) {
      const ::testing::TestPartResult& result = caught_.GetTestPartResult(index);
      EXPECT_FALSE(result.fatally_failed()) << result;
    }
  }

 private:
  const char* bug_;
  ::testing::TestPartResultArray caught_;
  std::optional<::testing::ScopedFakeTestPartResultReporter> catcher_{std::in_place, &caught_};
};

}  // namespace driftway
