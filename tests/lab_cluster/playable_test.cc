#include "lab/cluster/playable.h"

#include <gmock/gmock.h>

#include "lab/cluster/layout.h"
#include "lab/world/play.h"

namespace driftway::lab {
namespace playable_test {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

Plan plan_playing(const std::string& family, std::string_view settings, std::uint32_t epochs = 8) {
  return {.relays = 100,
          .colluders = kPromisedColludingShare,
          .family = family,
          .settings = parse_settings(split(settings, ' ')),
          .epochs = epochs,
          .addresses = {"127.0.0.1", "127.0.0.2"}};
}

// In every epoch, the nodes' truth must be the arena's, on one roster, and a report must be what the wire gives.
void expect_same_as_arena(const Plan& plan) {
  const Layout layout(plan);
  const StudyRoster founders = roster_of(layout.scenario());
  const Schedule schedule = rule4::draw(layout.scenario().founders(), {}).schedule;

  Plot plot(plan.played());
  for (Epoch epoch{1}; epoch.value <= plan.epochs; epoch = epoch + 1) {
    const Scenario& arena = plot.advance();
    const Scenario& wire = layout.scenario(epoch);
    ASSERT_EQ(roster_of(arena).ids, founders.ids);
    ASSERT_EQ(roster_of(arena).claims, founders.claims);
    plot.see(schedule);
    const Measurements measured = arena.measure(schedule, epoch);
    for (std::uint32_t prober = 0; prober < plan.relays; ++prober) {
      for (std::uint32_t entry = schedule.first[prober]; entry < schedule.first[prober + 1]; ++entry) {
        const std::uint32_t target = schedule.partners[entry].value;
        const std::optional<double> ms = wire.probe_ms(prober, target, epoch);
        const RoundTrip told =
            wire.reported(prober, target, ms ? round_trip_of(*ms) : RoundTrip{RoundTrip::kNoAnswer}, epoch);
        ASSERT_NEAR(told.units, measured[entry].units, told.answered() ? 100 : 0) << "in epoch " << epoch.value;
      }
    }
  }
}

TEST(Playable, RefusesALateAttackThatWouldChangeTheRoster) {
  EXPECT_THAT([] { Layout{plan_playing("late", "start=changers")}; },
              ThrowsMessage<Error>(
                  HasSubstr("cannot play start=changers, since their roster is fixed: add --set start=movers")));
  EXPECT_THROW(Layout{plan_playing("late", "")}, Error);
}

TEST(Playable, RefusesWhatItWouldLeaveOut) {
  for (const std::string setting : {"churn=0.01", "outages=1", "dark=1", "dodge=mute", "history=0.5", "colluding=0.3",
                                    "after=3", "lying=0.5", "calm=2", "struck-ms=20"}) {
    EXPECT_THAT([&] { Layout{plan_playing("spread", setting)}; },
                ThrowsMessage<Error>(HasSubstr(split(setting, '=').front())))
        << setting;
  }
  EXPECT_THROW(Layout{plan_playing("late-movers", "lasts=1")}, Error);
  EXPECT_THROW(Layout{plan_playing("spread", "struck=0.2 struck-by=mute")}, Error);
  EXPECT_THROW(Layout{plan_playing("spread", "world=wild routes=drawn")}, Error);  // It has churn.
  EXPECT_THROW(Layout{plan_playing("late-movers", "calm=4", 4)}, Error);
  EXPECT_THROW(Layout{plan_playing("spread", "struck=0.2 struck-from=9")}, Error);
}

TEST(Playable, PlaysWildWorldsAndAttacksThatUnfoldAsTheArenaDoes) {
  expect_same_as_arena(plan_playing("spread", "world=wild routes=drawn churn=0"));
  expect_same_as_arena(plan_playing("late-movers", "world=varied routes=drawn churn=0 rehomed=0.05"));
  expect_same_as_arena(plan_playing("trickle", "start=movers pace=0.3"));
  expect_same_as_arena(plan_playing("creep", "calm=6"));
  expect_same_as_arena(plan_playing("framing", "start=movers"));
  expect_same_as_arena(plan_playing("storm", "start=movers struck-by=partition"));
}

// A new choice that the wire cannot play fails here until it is refused.
TEST(Playable, EveryChoiceIsPlayedOrRefused) {
  for (const Choice& choice : vocabulary()) {
    const std::vector<std::string> values =
        choice.least == choice.most ? split(choice.values, ' ')
                                    : std::vector{fmt::to_string(std::clamp(1.0, choice.least, choice.most))};
    if (choice.name == "aim") continue;  // The families have them all.
    for (const std::string& value : values) {
      SCOPED_TRACE(fmt::format("{}={}", choice.name, value));
      Plan plan = plan_playing("stay-behind", "calm=2 countries=DE share=1 lying=0.5 victims=1 struck=0.2", 4);
      plan.settings[std::string(choice.name)] = value;
      try {
        expect_same_as_arena(plan);
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it is refused.
      }
    }
  }
}

}  // namespace
}  // namespace playable_test
}  // namespace driftway::lab
