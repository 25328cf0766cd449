#include <gmock/gmock.h>

#include "lab/arena/long_run.h"
#include "lab/arena/report.h"
#include "lab/arena/search.h"
#include "lab/arena/tables.h"

namespace driftway::arena {
namespace arena_test {
namespace {

const RuleChoice kGullible{.verloc_threshold = 0};  // It verifies whoever answers.

Case case_of(const std::string& family, std::string_view settings, std::uint32_t relays = 500) {
  return {.family = family, .relays = relays, .settings = parse_settings(split(settings, ' '))};
}

TEST(Arena, AProgramGivesWhatItsRuleGivesInProcess) {
  const Case which = case_of("late", "start=learners");
  const auto statuses_by = [&](const RuleChoice& rule) {
    std::vector<std::pair<bool, int>> statuses;
    score(which, rule, 0, [&](const Round& round) {
      for (const Finding& finding : round.findings) {
        statuses.emplace_back(finding.status == Status::kVerified, finding.margin);
      }
    });
    return statuses;
  };
  const auto in_process = statuses_by({});
  EXPECT_THAT(in_process, ::testing::Contains(::testing::Pair(true, ::testing::Gt(0))));
  EXPECT_EQ(statuses_by({.program = DRIFTWAY_AUDIT}), in_process);
}

TEST(Arena, AProgramThatFailsOrPrintsNoTableIsAnError) {
  EXPECT_THROW(score(case_of("calm", ""), {.program = DRIFTWAY_AUDIT " fit"}), Error);
  EXPECT_THROW(score(case_of("calm", ""), {.program = "/bin/echo"}), Error);
}

TEST(Arena, ARuleThatBelievesEverybodyIsNotSafe) {
  const Score result = score(case_of("flood", "share=1 mistaken=0 outages=0 foreign=1"), kGullible);
  EXPECT_EQ(result.verified, 1);
  EXPECT_EQ(result.liars_accepted, 75);
  EXPECT_EQ(result.accepted, 75.0 / 200);
  EXPECT_EQ(result.abroad, 75.0 / 200);
  EXPECT_FALSE(result.safe());
  EXPECT_THAT(table_text({&result, 1}), ::testing::HasSubstr("0.0% of 1 cases hold"));
  EXPECT_THAT(cases_csv({&result, 1}), ::testing::HasSubstr("\nflood,1,100.00,37.50,false,false,"));
}

TEST(Arena, CountsTheHonestWhoAreRejectedAndTheCountriesLost) {
  const Case which = case_of("calm", "");
  const Score gullible = score(which, kGullible);
  EXPECT_EQ(gullible.rejected, 0);
  EXPECT_EQ(gullible.countries_lost, 0);
  const Score harsh = score(which, {.verloc_threshold = 1});
  EXPECT_GT(harsh.rejected, 0.9);
  EXPECT_GE(harsh.countries_lost, 3);
}

TEST(Report, PlaysEachRowOfAPartInItsOwnWorld) {
  std::string text;
  const ReportPlan plan{.first = {.relays = 100, .settings = {{"after", "0"}}}, .seeds = 1, .parts = {"beyond"}};
  const std::vector<Score> scores = report(plan, kGullible, [&](std::string_view more) { text += more; });
  EXPECT_THAT(text, ::testing::HasSubstr("\n33% collude"));
  EXPECT_THAT(text, ::testing::Not(::testing::HasSubstr("usual")));
  EXPECT_EQ(std::ranges::max(scores, {}, &Score::helpers).helpers, 33);
}

TEST(Search, ImprovesOnItsStartAndNamesACaseThatPlaysTheSame) {
  const Case start = case_of("small", "aim=spread cover=0 hosts=any rent=some shy=0 tale=echo", 200);
  const Score best = search(start, kGullible, Goal::kAccept, 25);
  EXPECT_GT(best.liars_accepted, score(start, kGullible).liars_accepted);
  EXPECT_EQ(best.plot.at("hosts"), "any");
  EXPECT_EQ(score(best.played, kGullible).liars_accepted, best.liars_accepted);
}

TEST(Search, PrefersLiarsWhoAreNearerToPassingWhereNonePasses) {
  const RuleChoice harsh{.verloc_threshold = 1.1};
  const Score careless = score(case_of("spread", "after=0 share=1 haste=-1 hosts=any shy=0"), harsh);
  const Score careful = score(case_of("spread", "after=0 share=1 liars=careful"), harsh);
  ASSERT_EQ(careless.liars_accepted + careful.liars_accepted, 0);
  EXPECT_GT(gain(Goal::kAccept, careful), gain(Goal::kAccept, careless));
}

TEST(Search, FindsThatAGullibleRuleCostsTheFewestColluders) {
  EXPECT_EQ(cheapest_win(case_of("flood", ""), kGullible, {{'I', 'S'}}).value().helpers, 2);
}

TEST(LongRun, SumsItsEpochsInTenPeriodsAndCountsLostVerdicts) {
  std::vector<std::uint32_t> ends;
  const auto note = [&](const Period& period) { ends.push_back(period.last.value); };
  const LongRun steady = run_long(case_of("calm", "", 200), kGullible, Epoch{19}, note);
  EXPECT_THAT(ends, ::testing::ElementsAre(2, 4, 6, 8, 10, 12, 14, 16, 18, 19));
  EXPECT_EQ(steady.flaps.some, 0);
  EXPECT_GT(run_long(case_of("calm", "", 200), {.verloc_threshold = 0.7}, Epoch{5}, note).flaps.some, 0);
}

// VerLoc remembers nothing, so a refusal ends with its cause.
TEST(LongRun, FindsTheSitesThatAnAttackGotRefused) {
  const Case slander =
      case_of("late-denial", "start=newcomers lasts=2 targets=0 share=1 victims=1 reach=20100 slander=slow delay=900");
  const LongRun run = run_long(slander, {.verloc_threshold = 0.75}, Epoch{12}, [](const Period&) {});
  ASSERT_THAT(run.lingering_epochs, ::testing::Not(::testing::IsEmpty()));
  EXPECT_THAT(run.lingering_epochs, ::testing::Contains(::testing::Pair(::testing::_, 0)));
}

}  // namespace
}  // namespace arena_test
}  // namespace driftway::arena
