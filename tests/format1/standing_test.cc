#include <gmock/gmock.h>

#include "frozen/format1/door.h"
#include "frozen/format2/relays.h"
#include "study/state.h"
#include "tests/format1/fixtures.h"

namespace driftway::format1 {
namespace standing_test {
namespace {

TEST(Format1Standing, ARejectedWitnessKeepsItsRecord) {
  const Bytes stored = encode(Standing{.witness = true, .streak = 9, .contradictions = 18});
  Reader reader(stored);
  EXPECT_EQ(read_standing(reader),
            (format2::Standing{.witness = true, .counts = {.refusals = 18, .contradictions = 18}}.kept()));
}

TEST(Format1Study, TheStateKeepsItsEpochAndStanding) {
  const StudyState state = StudyState::load(kFixtures / "study");
  EXPECT_EQ(state.after.next_epoch(), Epoch{5});
  const StudyRoster roster = read_study_roster(kFixtures / "study/roster.csv", [](std::string_view) {});
  const std::vector<Auditee> subjects = state.after.subjects_of(roster);
  ASSERT_EQ(roster.ids.back(), "late");
  EXPECT_TRUE(subjects.front().standing.witness);
  EXPECT_EQ(subjects.front().standing.verified_since, Epoch{1});
  EXPECT_EQ(subjects.back().standing.verified_since, Epoch{2});
  EXPECT_GT(subjects_of(subjects).front().standing.streak, 0);
}

}  // namespace
}  // namespace standing_test
}  // namespace driftway::format1
