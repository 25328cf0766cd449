#include "lab/world/plot.h"

#include <gmock/gmock.h>

#include "audit/pairs.h"
#include "lab/world/play.h"

namespace driftway {
namespace {

constexpr std::uint32_t kRelays = 1000;
constexpr std::uint32_t kColluders = 150;

Case case_of(std::string_view family, std::string_view settings = "") {
  return {.family = std::string(family), .relays = kRelays, .settings = parse_settings(split(settings, ' '))};
}

Scenario under_attack(const Case& which) {
  Plot plot(which);
  for (Epoch epoch{1}; epoch < plot.begins(); epoch = epoch + 1) plot.advance();
  return plot.advance();
}

std::vector<std::uint32_t> liars_of(const Scenario& scenario, double least_km = kFalseClaimKm) {
  std::vector<std::uint32_t> liars = scenario.listed();
  std::erase_if(liars, [&](std::uint32_t relay) {
    return !scenario.cast[relay].colludes || scenario.cast[relay].lie_km() <= least_km;
  });
  return liars;
}

TEST(Plot, NoFamilyLetsAnAnswerBeatThePathOrChangesAnHonestReport) {
  for (const Family& family : families()) {
    const Scenario scenario = under_attack(case_of(family.name));
    EXPECT_LE(std::ranges::count_if(scenario.cast, &Actor::colludes), kColluders) << family.name;
    for (std::uint32_t prober = 0; prober < 20; ++prober) {
      if (scenario.cast[prober].colludes) continue;
      for (std::uint32_t target = 0; target < kRelays; ++target) {
        ASSERT_GE(scenario.probe_ms(prober, target, Epoch{5}).value_or(1e9), scenario.path_ms(prober, target));
        ASSERT_EQ(scenario.reported(prober, target, {123}, Epoch{5}).units, 123);
      }
    }
  }
}

TEST(Plot, DodgersLieLowOnlyIfTheyDrewAnHonestNeighbour) {
  for (const std::string way : {"mute", "offline"}) {
    const Scenario scenario = under_attack(case_of("flood", "countries=SE share=1 outages=0 shy=0 dodge=" + way));
    const Schedule schedule = draw_schedule(AuditParameters::built_in(), scenario.founders(), {});
    const Measurements told = scenario.measure(schedule, Epoch{1});
    const Measurements heard = incoming(schedule, told);
    std::size_t dodgers = 0;
    for (const std::uint32_t liar : liars_of(scenario)) {
      const bool drew = std::ranges::any_of(schedule.partners_of({liar}), [&](RelayIndex other) {
        const Actor& actor = scenario.cast[other.value];
        return !actor.colludes && distance(actor.claim.position, scenario.claim(liar).position).value < 100;
      });
      dodgers += drew ? 1 : 0;
      EXPECT_EQ(std::ranges::none_of(schedule.part_of(told, {liar}), &RoundTrip::asked), drew);
      EXPECT_EQ(std::ranges::none_of(schedule.part_of(heard, {liar}), &RoundTrip::answered), drew && way == "offline");
    }
    EXPECT_GT(dodgers, 0);
  }
}

TEST(Plot, AFloodClaimsIcelandFromAfarAndVouchesForItself) {
  const Scenario scenario = under_attack(case_of("flood", "countries=IS share=1 cover=0 homes=0"));
  const std::vector<std::uint32_t> liars = liars_of(scenario);
  ASSERT_EQ(liars.size(), kColluders);
  std::vector<double> times_us;
  for (const std::uint32_t liar : liars) {
    EXPECT_EQ(scenario.claim(liar).country.text(), "IS");
    times_us.push_back(
        static_cast<double>(scenario.reported(liar, liars[0], {RoundTrip::kNoAnswer}, Epoch{1}).time().count()));
  }
  EXPECT_LT(Spread::of(times_us).median, 5000);
}

TEST(Plot, LiarsStandAsFarFromTheirClaimsAsTheirFamilySays) {
  const Scenario edge = under_attack(case_of("edge", "share=1 scatter=0"));
  EXPECT_GT(liars_of(edge).size(), kColluders / 2);
  EXPECT_THAT(liars_of(edge, 1330), ::testing::IsEmpty());

  const Scenario abroad = under_attack(case_of("abroad", "share=1 scatter=0"));
  EXPECT_GT(liars_of(abroad, 220).size(), kColluders / 2);
  EXPECT_THAT(liars_of(abroad, 1030), ::testing::IsEmpty());
  for (const std::uint32_t liar : liars_of(abroad, 220)) {
    EXPECT_NE(abroad.world->place(abroad.cast[liar].body.site).country, abroad.claim(liar).country);
  }
}

TEST(Plot, SlanderersStallTheirVictims) {
  const Scenario scenario =
      under_attack(case_of("denial", "targets=0 share=1 victims=1 reach=20100 slander=slow delay=40"));
  EXPECT_THAT(liars_of(scenario), ::testing::IsEmpty());
  const auto colluder = std::ranges::find_if(scenario.cast, &Actor::slanders) - scenario.cast.begin();
  const auto victim = std::ranges::find_if(scenario.cast, &Actor::victim) - scenario.cast.begin();
  ASSERT_LT(std::max(colluder, victim), kRelays);
  EXPECT_GE(scenario.probe_ms(victim, colluder, Epoch{1}).value(), scenario.path_ms(victim, colluder) + 40);
}

TEST(Plot, NewcomersJoinAfterTheCalmAndLeaveWhenTold) {
  Plot plot(case_of("late", "start=newcomers share=1 calm=2 lasts=1"));
  std::vector<std::size_t> listed(4);
  std::ranges::generate(listed, [&] { return plot.advance().listed().size(); });
  EXPECT_THAT(listed, ::testing::ElementsAre(850, 850, 1000, 850));
}

TEST(Plot, OnAFixedRosterALateAttackMovesMachinesAndKeepsClaims) {
  Case which = case_of("late", "share=1");
  which.fixed_roster = true;
  const Scenario before = first_scenario(which);
  const Scenario after = under_attack(which);
  EXPECT_THAT(liars_of(before), ::testing::IsEmpty());
  EXPECT_EQ(liars_of(after).size(), kColluders);
  EXPECT_EQ(roster_of(before).ids, roster_of(after).ids);
  EXPECT_EQ(roster_of(before).claims, roster_of(after).claims);
}

TEST(Plot, ItsChoicesPlayItAgainAndOneSettingLeavesTheOthers) {
  for (const std::string_view family : {"thin", "mixed", "escorted", "late-denial"}) {
    Case which = case_of(family);
    const Scenario drawn = under_attack(which);
    which.settings = Plot(which).choices();
    EXPECT_EQ(roster_of(under_attack(which)).claims, roster_of(drawn).claims) << family;

    which.settings["shy"] = "0.3";
    EXPECT_EQ(Plot(case_of(family, "shy=0.3")).choices(), which.settings) << family;
  }
}

TEST(Plot, RefusesWhatIsNotInTheVocabulary) {
  EXPECT_THROW(Plot(case_of("blend")), Error);
  EXPECT_THROW(Plot(case_of("calm", "routes=measured")), Error);
  for (const std::string_view setting :
       {"shy", "shyness=1", "shy=2", "shy=nan", "shy=1x", "shy=", "tale=1", "countries=ZZ", "countries=+"}) {
    EXPECT_THROW(case_of("flood", setting), Error) << setting;
  }
}

TEST(Accuracy, CountsHonestAndFalseClaimsApart) {
  const Scenario scenario = under_attack(case_of("spread", "share=1 mistaken=0 outages=0"));
  std::vector<Finding> findings(kRelays, {.status = Status::kVerified});
  const Accuracy gullible = accuracy_of(scenario, Epoch{1}, findings);
  EXPECT_EQ(gullible.honest_verified.some, kRelays - kColluders);
  EXPECT_EQ(gullible.false_accepted.some, kColluders);
  EXPECT_FALSE(gullible.holds());

  for (const std::uint32_t liar : liars_of(scenario)) findings[liar].status = Status::kRejected;
  EXPECT_TRUE(accuracy_of(scenario, Epoch{1}, findings).holds());
  EXPECT_FALSE(accuracy_of(scenario, Epoch{1}, std::vector<Finding>(kRelays)).holds());
}

}  // namespace
}  // namespace driftway
