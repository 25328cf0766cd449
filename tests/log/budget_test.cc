// Values of the largest roster fit their budgets, even with rows so short that decoding multiplies them most.
#include <gtest/gtest.h>

#include "log/block.h"
#include "log/state.h"
#include "log/verdict.h"

namespace driftway {
namespace budget_test {
namespace {

TEST(Budget, AdmitsTheLargestState) {
  State state{.roster = Roster(kMostRelays), .former = FormerRelays(kMostFormerRelays)};
  state.tickets.resize(kMostRelays);
  EXPECT_EQ(decode<State>(encode(state)).roster.size(), kMostRelays);
  const Genesis genesis{.founders = std::move(state.roster), .former = std::move(state.former)};
  EXPECT_EQ(decode<Genesis>(encode(genesis)).founders.size(), kMostRelays);
}

TEST(Budget, AdmitsTheLargestVerdictAndBlock) {
  const Verdict verdict{.relays = std::vector<Audited>(kMostRelays), .findings = std::vector<Finding>(kMostRelays)};
  EXPECT_EQ(decode<Verdict>(encode(verdict)).relays.size(), kMostRelays);
  Block block;
  for (const Section section : {Section::kReports, Section::kChanges, Section::kNonces}) {
    block.body[section].resize(Bitmap::kCapacity);
  }
  EXPECT_EQ(decode<Block>(encode(block)).body[Section::kNonces].size(), Bitmap::kCapacity);
}

}  // namespace
}  // namespace budget_test
}  // namespace driftway
