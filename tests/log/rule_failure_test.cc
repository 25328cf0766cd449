#include "log/rule_failure.h"

#include <gtest/gtest.h>

#include "frozen/rule4/charges.h"

namespace driftway {
namespace rule_failure_test {
namespace {

TEST(RuleFailure, AStraysCohortOrSideAsAnIndexFailsTheEpochAndNotTheNode) {
  const decltype(rule4::Cohorts::members) members(3);
  const decltype(rule4::Cohorts::sides) sides(3);
  EXPECT_TRUE(rule_failure_of([&] { return members[rule4::Cohorts::kNone].size(); }));
  EXPECT_TRUE(rule_failure_of([&] { return sides[3].relays.size(); }));
  EXPECT_FALSE(rule_failure_of([&] { return sides[2].relays.size(); }));
}

}  // namespace
}  // namespace rule_failure_test
}  // namespace driftway
