#include "log/version6.h"

#include <gtest/gtest.h>

#include "log/replay.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace version6_test {
namespace {

// Every relay reports, and signals version 6.
Outcome close_ready(Chain& chain) {
  Body body = chain.body();
  for (Part& report : body[Section::kReports]) report = chain.report(report.slot, Microseconds{900}, {6});
  return chain.close(body);
}

TEST(Version6, TakesOverFromEitherReleasedVersionWithEveryRelaysStanding) {
  for (const RuleVersion launched_on : {RuleVersion{4}, RuleVersion{5}}) {
    Chain chain(small_genesis(20, 4, launched_on));
    while (chain.context->state.rules < RuleVersion{6}) close_ready(chain);
    const Epoch first = chain.context->epoch();
    const Outcome outcome = close_ready(chain);
    const auto findings = decode<Verdict>(outcome.verdict).findings;
    ASSERT_EQ(findings.size(), 20);
    for (const Finding& finding : findings) EXPECT_EQ(finding.since, Epoch{1});
    EXPECT_EQ(outcome.next.weights, rule6::Weights::name_of(rule6::Weights::shipped_file()));
    EXPECT_EQ(recompute(chain.network, chain.archive, first).statement, outcome.statement);
  }
}

// Its memory is still version 5's, and its tag may have gone to another relay.
TEST(Version6, ARelayThatWasAwayAtTheSwitchIsAWitnessWithNoOldProofOrTag) {
  Chain chain(small_genesis(20, 4, {5}));
  for (int epoch = 0; epoch < 3; ++epoch) chain.close();
  chain.close(chain.body_with({chain.change(key_of(0), {Departure{description_of(0).id}})}));
  while (chain.context->state.rules < RuleVersion{6}) close_ready(chain);
  chain.close(chain.body_with({chain.change(key_of(0), {Enrolment::of(key_of(0), description_of(0))})}));
  const std::vector<rule6::Subject> subjects = rule6::subjects_of(chain.context->subjects());
  EXPECT_TRUE(subjects.at(0).standing.record.witness);
  EXPECT_EQ(subjects.at(0).standing.record.proof_left, 0);
  EXPECT_EQ(subjects.at(0).standing.tag, 0);
  EXPECT_NE(subjects.at(1).standing.tag, 0);
}

TEST(Version6, TheLogCarriesTheRulesDrawWhole) {
  Chain chain(small_genesis(20, 4, {6}));
  for (int epoch = 0; epoch < 4; ++epoch) chain.close();
  const std::vector<rule6::Subject> subjects = rule6::subjects_of(chain.context->subjects());
  const auto bytes = [](const rule6::Draw& draw) {
    return encode(draw.schedule, draw.panels, draw.strangers, draw.towns.town_of);
  };
  EXPECT_EQ(bytes(rule6::draw_of(chain.context->draw, subjects)),
            bytes(rule6::draw(subjects, chain.context->state.beacon)));
}

// A node judges a block again only if it had a forecast, and must sign the same statement either way.
TEST(Version6, JudgesAgainAsIfForTheFirstTime) {
  for (const RuleVersion version : {RuleVersion{5}, RuleVersion{6}}) {
    Chain chain(small_genesis(60, 4, version));
    for (int epoch = 0; epoch < 3; ++epoch) chain.close();
    const Context& context = *chain.context;
    const Measurements first = measurements_of(context, chain.body());
    const auto bytes = [](const Assessment& all) {
      return encode(all.complete, all.findings, all.standings, all.vouched);
    };
    Random random(Digest{}, "other reports");
    for (const Measurements& forecast : {first, Measurements(first.size())}) {
      const JudgeAgain again = judgement_of(context, forecast).judgement.judge_again;
      ASSERT_TRUE(again);
      std::set<Bytes> results;
      for (const std::uint32_t percent : {2, 15, 100, 0, 40}) {
        Measurements others = first;
        for (RoundTrip& time : others) {
          if (random.below(100) < percent)
            time = percent == 100 ? RoundTrip{} : RoundTrip::of(Microseconds(random.below(90'000)));
        }
        const Bytes fresh = bytes(judgement_of(context, others).judgement);
        EXPECT_EQ(bytes(judgement_of(context, others, again).judgement), fresh) << percent;
        results.insert(fresh);
      }
      EXPECT_EQ(results.size(), 5);
    }
  }
}

// The first six relays have stopped, and stay listed.
Body body_without_six(const Chain& chain) {
  Body body = chain.body([](std::uint32_t /*seat*/, List& list) { list.reports = list.reports - first_slots(6); });
  std::erase_if(body[Section::kReports], [](const Part& report) { return report.slot < 6; });
  return body;
}

TEST(Version6, IsTheFirstToLetTheSilentsPlacesLapse) {
  RuleBook book = RuleBook::released();
  for (Rules& rules : book.versions) rules.judge = [](auto&&...) { return Assessment{}; };  // It plays no part.
  const auto places_after_weeks = [&](RuleVersion version) {
    Chain chain(small_genesis(40, 4, version), book);
    chain.close(body_without_six(chain));
    State later = chain.context->state;
    later.epoch = {50 * 24};
    chain.context = std::make_shared<const Context>(chain.network, later);
    for (int epoch = 0; epoch < 300; ++epoch) chain.close(body_without_six(chain));
    const std::size_t places = chain.context->electorate.current.count();
    EXPECT_EQ((chain.context->electorate.current - first_slots(6)).count(), 34);
    chain.close();
    EXPECT_EQ(chain.context->electorate.current.count(), 40) << "they are back";
    return places;
  };
  EXPECT_EQ(places_after_weeks({5}), 40);
  EXPECT_LT(places_after_weeks({6}), 40);
}

}  // namespace
}  // namespace version6_test
}  // namespace driftway::testing
