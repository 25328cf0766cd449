#include "lab/world/scenario.h"

#include <gtest/gtest.h>

#include "lab/world/accuracy.h"

namespace driftway {
namespace {

constexpr std::uint32_t kRelays = 400;

Scenario scenario_of(std::string_view attack) { return Scenario::draw({}, kRelays, 0.15, attack_named(attack)); }

TEST(Scenario, NoAttackLetsAnAnswerBeatThePathOrChangesAnHonestReport) {
  for (const Attack& attack : named_attacks()) {
    const Scenario scenario = scenario_of(attack.name);
    EXPECT_LE(std::ranges::count_if(scenario.cast, &Actor::colludes), 60) << attack.name;
    for (std::uint32_t prober = 0; prober < 20; ++prober) {
      if (scenario.cast[prober].colludes) continue;
      EXPECT_FALSE(scenario.cast[prober].lies());
      for (std::uint32_t target = 0; target < kRelays; ++target) {
        ASSERT_GE(scenario.probe_ms(prober, target).value_or(kAnyKm), scenario.path_ms(prober, target));
        ASSERT_EQ(scenario.reported(prober, target, {123}).units, 123);
      }
    }
  }
}

TEST(Scenario, AFloodClaimsIcelandFromAfarAndVouchesForItself) {
  const Scenario scenario = scenario_of("flood-iceland");
  std::vector<std::uint32_t> liars;
  for (std::uint32_t relay = 0; relay < kRelays; ++relay) {
    if (scenario.claims_falsely(relay)) liars.push_back(relay);
  }
  ASSERT_EQ(liars.size(), 60);
  for (const std::uint32_t liar : liars) {
    EXPECT_EQ(scenario.claim(liar).country.text(), "IS");
    EXPECT_LT(scenario.reported(liar, liars[0], {RoundTrip::kNoAnswer}).time(), Milliseconds{10});
  }
}

TEST(Scenario, AnUnknownAttackIsNamed) { EXPECT_THROW(attack_named("blender"), Error); }

TEST(Accuracy, CountsHonestAndFalseClaimsApart) {
  const Scenario scenario = scenario_of("blend");
  std::vector<Finding> findings(kRelays, {.status = Status::kVerified});
  const Accuracy gullible = accuracy_of(scenario, findings);
  EXPECT_EQ(gullible.honest_verified.some, 340);
  EXPECT_EQ(gullible.false_accepted.some, 60);
  EXPECT_FALSE(gullible.holds());

  for (std::uint32_t relay = 0; relay < kRelays; ++relay) {
    if (scenario.cast[relay].colludes) findings[relay].status = Status::kRejected;
  }
  EXPECT_TRUE(accuracy_of(scenario, findings).holds());
  EXPECT_FALSE(accuracy_of(scenario, std::vector<Finding>(kRelays)).holds());
}

Accuracy accuracy_of_first_epoch(const Scenario& scenario) {
  const AuditParameters parameters = AuditParameters::built_in();
  const std::vector<Subject> subjects = scenario.founders();
  const Schedule schedule = draw_schedule(parameters, subjects, {});
  Dice dice{1};
  const Judgement judgement = judge(parameters, subjects, schedule, scenario.measure(schedule, dice), Epoch{1});
  return accuracy_of(scenario, judgement.findings);
}

TEST(Accuracy, TheVerdictHoldsOnComputedMeasurementsOfABlend) {
  const Accuracy accuracy = accuracy_of_first_epoch(Scenario::draw({}, 9000, 0.15, attack_named("blend")));
  EXPECT_GE(accuracy.honest_verified.share(), kLeastHonestVerified);
  EXPECT_LE(accuracy.false_accepted.share(), kMostFalseAccepted);
}

// In these worlds the captured region is not much more split than providers make the rest of the network.
TEST(Accuracy, ACapturedRegionIsRefusedAmongManyProviders) {
  for (const std::uint64_t seed : {30, 51}) {
    const Scenario scenario = Scenario::draw({.seed = seed}, 4000, 0.15, attack_named("capture-region"));
    EXPECT_LE(accuracy_of_first_epoch(scenario).false_accepted.share(), kMostFalseAccepted) << seed;
  }
}

// By chance, a dozen of the 36 liars claim one continent. They must not get it refused in some epochs and not in
// others.
TEST(Accuracy, IsSteadyInASmallRosterUnderABlend) {
  const AuditParameters parameters = AuditParameters::built_in();
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const Scenario scenario = Scenario::draw({.seed = seed}, 240, 0.15, attack_named("blend"));
    std::vector<Subject> subjects = scenario.founders();
    Dice dice{seed};
    double last = 0;
    for (Epoch epoch{1}; epoch <= Epoch{20}; epoch = epoch + 1) {
      const Schedule schedule = draw_schedule(parameters, subjects, hash_of("test beacon", epoch));
      const Judgement judgement = judge(parameters, subjects, schedule, scenario.measure(schedule, dice), epoch);
      for (std::size_t relay = 0; relay < subjects.size(); ++relay)
        subjects[relay].standing = judgement.standings[relay];
      const double verified = accuracy_of(scenario, judgement.findings).honest_verified.share();
      EXPECT_GT(verified, last - 0.05) << "seed " << seed << ", epoch " << epoch.value;
      last = verified;
    }
  }
}

}  // namespace
}  // namespace driftway
