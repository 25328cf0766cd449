#include "lab/wide/table.h"

#include <gmock/gmock.h>

namespace driftway::wide {
namespace {

// It times nobody, and says the same of all.
class BlindRule final : public Rule {
 public:
  explicit BlindRule(Status status) : status_(status) {}

  Schedule schedule(const StudyRoster& roster, const Digest& /*beacon*/) override {
    return {.first = std::vector<std::uint32_t>(roster.ids.size() + 1)};
  }
  std::vector<Finding> judge(const StudyRoster& roster, const Schedule& /*schedule*/,
                             const Measurements& /*measurements*/) override {
    return std::vector(roster.ids.size(), Finding{.status = status_});
  }

 private:
  Status status_;
};

std::string table_under(Status status) {
  return table_of(
      {.relays = 4000, .most_epochs = 2, .plot = "town-takers"}, 6, [=] { return std::make_unique<BlindRule>(status); },
      2);
}

TEST(WideTable, ScoresTheHonestAndTheFalseApart) {
  EXPECT_THAT(table_under(Status::kUnverified), testing::ContainsRegex("town-takers +6 +100.0 +0.0 +0.0 +0.0 "));
  EXPECT_THAT(table_under(Status::kVerified), testing::ContainsRegex("town-takers +6 +0.0 +100.0 +[0-9.]+ +100.0 "));
}

}  // namespace
}  // namespace driftway::wide
