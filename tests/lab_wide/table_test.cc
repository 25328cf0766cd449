#include "lab/wide/table.h"

#include <gmock/gmock.h>

namespace driftway::wide {
namespace table_test {
namespace {

// It times nobody, and verifies either the colluders or the rest. Of 4,000 relays, those are the first 600 or fewer.
class TippedOffRule final : public Rule {
 public:
  explicit TippedOffRule(bool verifies_colluders) : verifies_colluders_(verifies_colluders) {}

  Schedule schedule(const StudyRoster& roster, const Digest& /*beacon*/) override {
    return {.first = std::vector<std::uint32_t>(roster.ids.size() + 1)};
  }
  std::vector<Finding> judge(const StudyRoster& roster, const Schedule& /*schedule*/,
                             const Measurements& /*measurements*/) override {
    std::vector<Finding> findings(roster.ids.size());
    for (std::size_t row = 0; row < findings.size(); ++row) {
      if ((roster.ids[row] < "r000600") == verifies_colluders_) findings[row].status = Status::kVerified;
    }
    return findings;
  }

 private:
  bool verifies_colluders_;
};

std::string table_of_six(bool verifies_colluders) {
  return table_of(
      {.relays = 4000, .most_epochs = 2, .plot = "town-takers"}, 6,
      [=] { return std::make_unique<TippedOffRule>(verifies_colluders); }, 2);
}

// A few honest relays have false claims, by mistake.
TEST(WideTable, ScoresTheHonestAndTheFalseApart) {
  EXPECT_THAT(table_of_six(false), testing::ContainsRegex("town-takers +6 +[0-9.]+ +9[0-9]\\.[0-9] +[0-9]\\.[0-9] "));
  EXPECT_THAT(table_of_six(true), testing::ContainsRegex("town-takers +6 +0\\.0 +[0-9]\\.[0-9] +[0-9.]+ +100\\.0 "));
}

}  // namespace
}  // namespace table_test
}  // namespace driftway::wide
