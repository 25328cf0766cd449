#include "lab/world/plot.h"

#include <gmock/gmock.h>

#include <set>

#include "audit/pairs.h"
#include "lab/world/play.h"

namespace driftway {
namespace plot_test {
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
    const Schedule schedule = rule4::draw(scenario.founders(), {}).schedule;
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

// Figures of different releases compare only while this holds.
TEST(Plot, TheUsualFamiliesKeepTheirCases) {
  std::uint64_t digest = 0;
  for (const Case& which : cases_of({.relays = 300}, std::array{std::string(kUsualGroup)}, 1)) {
    const Scenario scenario = under_attack(which);
    const std::vector<std::uint32_t> listed = scenario.listed();
    for (const std::uint32_t a : listed) {
      for (const std::uint32_t b : std::span(listed).first(10)) {
        const RoundTrip measured = round_trip_of(scenario.probe_ms(a, b, Epoch{5}).value_or(0));
        digest = Dice{digest, scenario.reported(a, b, measured, Epoch{5}).units}.next();
      }
    }
  }
  EXPECT_EQ(digest, 2544464960929131787U);  // As in 0.3.0.
}

TEST(Plot, ASettingComesBeforeItsFamilysAndBothBeforeAPreset) {
  const Settings settings = settings_of(case_of("unpadded", "liars=careful tale=withhold world=wild"));
  EXPECT_EQ(settings.at("tale"), "withhold");
  EXPECT_EQ(settings.at("haste"), "-1");
  EXPECT_EQ(settings.at("hosts"), "best");
  EXPECT_EQ(settings.at("slowed"), "0.04");
}

TEST(Plot, TheSeedDrawsOneOfASettingsValues) {
  std::set<std::string> drawn;
  for (std::uint64_t key = 0; key < 20; ++key) drawn.insert(Choices(key, {{"shy", "0.2/0.7"}}).word("shy", "0"));
  EXPECT_THAT(drawn, ::testing::ElementsAre("0.2", "0.7"));
}

TEST(Plot, AnyShareMayCollude) {
  EXPECT_EQ(std::ranges::count_if(first_scenario(case_of("flood", "colluding=0.33")).cast, &Actor::colludes), 330);
}

TEST(Plot, CarefulLiarsAnswerEveryProbeAndNoSoonerThanTheirClaimWould) {
  const Scenario scenario = under_attack(case_of("flood", "liars=careful share=1 outages=0"));
  Proportion answered;
  for (const std::uint32_t liar : liars_of(scenario)) {
    for (std::uint32_t prober = 0; prober < 50; ++prober) {
      if (scenario.cast[prober].colludes) continue;
      const std::optional<double> ms = scenario.probe_ms(prober, liar, Epoch{1});
      answered.count(ms.has_value());
      ASSERT_GE(ms.value_or(1e9), scenario.world->path_ms(scenario.cast[prober].body, scenario.cast[liar].face));
    }
  }
  EXPECT_GT(answered.share(), 0.98);
}

TEST(Plot, EscortsOfASiegeComeFirstAndItsLiarsAtTheirPace) {
  Plot plot(case_of("siege", "start=siege lying=0.5 calm=3 pace=0.5"));
  std::vector<std::size_t> listed(6);
  std::ranges::generate(listed, [&] { return plot.advance().listed().size(); });
  EXPECT_THAT(listed, ::testing::ElementsAre(850, 925, 925, ::testing::AllOf(::testing::Gt(940), ::testing::Lt(985)),
                                             1000, 1000));
}

TEST(Plot, ClaimersKeepTheirKeysAndMachines) {
  const Case which = case_of("claimers", "aim=flood share=1 churn=0");
  const Scenario before = first_scenario(which);
  const Scenario after = under_attack(which);
  EXPECT_THAT(liars_of(before), ::testing::IsEmpty());
  EXPECT_EQ(liars_of(after).size(), kColluders);
  EXPECT_EQ(roster_of(before).ids, roster_of(after).ids);
  for (const std::uint32_t liar : liars_of(after)) EXPECT_EQ(before.cast[liar].body, after.cast[liar].body);
}

// The most by which an honest relay's time to a colluder grows from one epoch to the next, over the same hour's noise.
double largest_step_ms(const Case& which) {
  Plot plot(which);
  Scenario last = plot.advance();
  double largest_ms = 0;
  for (Epoch epoch{2}; epoch <= plot.begins(); epoch = epoch + 1) {
    const Scenario& next = plot.advance();
    for (std::uint32_t a = 0; a < kRelays; ++a) {
      for (std::uint32_t b = 0; b < 20 && next.cast[a].colludes; ++b) {
        const std::optional<double> before = last.probe_ms(b, a, Epoch{1});
        const std::optional<double> now = next.probe_ms(b, a, Epoch{1});
        if (before && now) largest_ms = std::max(largest_ms, next.cast[b].colludes ? 0 : *now - *before);
      }
    }
    last = next;
  }
  EXPECT_EQ(liars_of(last).size(), kColluders);
  return largest_ms;
}

TEST(Plot, LiarsWhoCreepNeverShowAStep) {
  constexpr std::string_view kPlot = "aim=flood countries=SE share=1 churn=0 calm=60 creep=";
  EXPECT_NEAR(largest_step_ms(case_of("creep", fmt::format("{}3", kPlot))), 3, 0.01);
  EXPECT_GT(largest_step_ms(case_of("creep", fmt::format("{}0", kPlot))), 15);
}

TEST(Plot, LiarsWhoShedTheirPastStayTrueOnlyToThePartnersThatTheyKept) {
  Plot plot(case_of("shedding", "aim=flood countries=IS start=movers share=1 shed=2 outages=0 churn=0"));
  BuiltInRule rule;
  std::optional<Schedule> first;
  std::array<Proportion, 2> padded;  // Toward new partners, and kept ones.
  play(plot, rule, Epoch{2}, [&](const Round& round) {
    if (!first) return void(first = round.schedule);
    Scenario truthful = round.scenario;
    for (Actor& actor : truthful.cast) actor.rehearsal.reset();
    for (std::uint32_t relay = 0; relay < kRelays; ++relay) {
      for (const RelayIndex partner : round.schedule.partners_of({relay})) {
        const Actor& other = round.scenario.cast[partner.value];
        if (!round.scenario.cast[relay].colludes || other.colludes || other.claim.country.text() != "IS") continue;
        padded[std::ranges::count(first->partners_of({relay}), partner)].count(
            round.scenario.probe_ms(partner.value, relay, round.epoch) >
            truthful.probe_ms(partner.value, relay, round.epoch));
      }
    }
  });
  EXPECT_GT(padded[0].share(), 0.9);
  EXPECT_GT(padded[1].of, 0);
  EXPECT_EQ(padded[1].some, 0);
}

TEST(Plot, ARingsRealMachinesSurroundItsLiarsAndReportTheQuickestTimes) {
  const Scenario scenario = under_attack(case_of("ringed", "start=founders countries=SE share=1 lying=0.5 ring=600"));
  const std::vector<std::uint32_t> liars = liars_of(scenario);
  ASSERT_EQ(liars.size(), kColluders / 2);
  const SiteIndex town = scenario.cast[liars[0]].face.site;
  std::vector<double> excess_ms;
  for (const std::uint32_t relay : scenario.listed()) {
    const Actor& actor = scenario.cast[relay];
    if (!actor.colludes || scenario.claims_falsely(relay)) continue;
    EXPECT_NEAR(scenario.world->km(town, actor.body.site), 350, 250);
    const RoundTrip told = scenario.reported(relay, liars[relay % liars.size()], {}, Epoch{1});
    excess_ms.push_back(static_cast<double>(told.time().count()) / 1000 -
                        scenario.world->light_ms(town, actor.body.site));
  }
  EXPECT_LT(Spread::of(excess_ms).median, 1.5);
}

TEST(Plot, AnycastAnswersSoonerFromHostsThatAreAllFar) {
  const Scenario scenario = under_attack(case_of("anycast", "aim=flood countries=DE start=founders anycast=4 share=1"));
  Proportion sooner;
  for (const std::uint32_t liar : liars_of(scenario)) {
    const Actor& actor = scenario.cast[liar];
    ASSERT_EQ(actor.more_bodies.size(), 3);
    for (const Placement& body : actor.more_bodies)
      ASSERT_GT(distance(body.position, actor.claim.position).value, kFalseClaimKm);
    for (std::uint32_t prober = 0; prober < 50; ++prober) {
      if (scenario.cast[prober].colludes) continue;
      sooner.count(scenario.probe_ms(prober, liar, Epoch{1}).value_or(1e9) <
                   scenario.world->path_ms(scenario.cast[prober].body, actor.body));
    }
  }
  EXPECT_GT(sooner.share(), 0.1);
}

TEST(Plot, LiarsMayClaimAPointBesideTheirTown) {
  const Scenario scenario = under_attack(case_of("flood", "countries=PL aside=110 scatter=0"));
  for (const std::uint32_t liar : liars_of(scenario)) {
    const Position town = scenario.world->place(scenario.cast[liar].face.site).position;
    ASSERT_NEAR(distance(scenario.claim(liar).position, town).value, 110, 10);
  }
}

TEST(Plot, AFeintSlowsOnlyTheTimesAbroad) {
  const Scenario plain = under_attack(case_of("feint", "aim=flood countries=SE feint=0"));
  const Scenario feigned = under_attack(case_of("feint", "aim=flood countries=SE feint=500"));
  const std::uint32_t liar = liars_of(plain).at(0);
  for (std::uint32_t prober = 0; prober < kRelays; ++prober) {
    const std::optional<double> ms = plain.probe_ms(prober, liar, Epoch{5});
    if (plain.cast[prober].colludes || !ms) continue;
    ASSERT_EQ(feigned.probe_ms(prober, liar, Epoch{5}) > *ms, plain.claim(prober).country.text() != "SE");
  }
}

TEST(Plot, TheVolunteersGoDarkAndComeBack) {
  Plot plot(case_of("waiting", "countries=SE outages=0 churn=0 mistaken=0"));
  std::vector<bool> up;
  for (Epoch epoch{1}; epoch <= Epoch{5}; epoch = epoch + 1) {
    const Scenario& scenario = plot.advance();
    const auto swede = std::ranges::find_if(scenario.cast, [](const Actor& actor) {
      return !actor.colludes && distance(actor.claim.position, {593, 181}).value < 50;
    });
    up.push_back(scenario.is_up(swede - scenario.cast.begin(), epoch));
  }
  EXPECT_THAT(up, ::testing::ElementsAre(true, false, false, false, true));
}

TEST(Plot, TruantsGoOfflineWhenItBegins) {
  const Case which = case_of("late-denial", "start=movers share=1 truant=1");
  EXPECT_EQ(std::ranges::count_if(first_scenario(which).cast, &Actor::dark), 0);
  EXPECT_EQ(std::ranges::count_if(under_attack(which).cast, &Actor::dark), kColluders);
}

TEST(Plot, AWideFaultCanTakeRelaysDownForAWhile) {
  const Scenario scenario =
      first_scenario(case_of("calm", "outages=0 struck=0.25 struck-by=down struck-from=2 struck-for=2"));
  const auto down_in = [&](std::uint32_t epoch) {
    return std::ranges::count_if(scenario.listed(),
                                 [&](std::uint32_t relay) { return !scenario.is_up(relay, {epoch}); });
  };
  EXPECT_EQ(down_in(1), 0);
  EXPECT_NEAR(down_in(3), 250, 40);
  EXPECT_EQ(down_in(4), 0);
}

TEST(Plot, AtALaunchThoseWhoTakePartHaveNoStanding) {
  Plot plot(case_of("launch", "aim=flood share=1 history=0.7"));
  BuiltInRule rule;
  play(plot, rule, Epoch{1}, [&](const Round& round) {
    Proportion witnesses;
    for (std::uint32_t relay = 0; const Auditee& subject : rule.state.auditees) {
      if (round.scenario.cast[relay++].colludes) {
        EXPECT_FALSE(subject.standing.witness);
      } else {
        witnesses.count(subject.standing.witness);
      }
    }
    EXPECT_NEAR(witnesses.share(), 0.7, 0.06);
  });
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
  for (const std::string_view setting : {"shy", "shyness=1", "shy=2", "shy=nan", "shy=1x", "shy=", "shy=/", "shy=1/2",
                                         "tale=1", "countries=ZZ", "countries=+"}) {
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
}  // namespace plot_test
}  // namespace driftway
