#include "lab/search/tricks.h"

#include <gtest/gtest.h>

namespace driftway::search {
namespace {

class Tricks : public testing::Test {
 protected:
  // Calls check(prober, target, before, after) for every report.
  void each_report(const Plot& plot, const auto& check) {
    Measurements after = plain_;
    play_tricks(plot, scenario_, schedule_, after);
    for (std::uint32_t prober = 0; prober < scenario_.cast.size(); ++prober) {
      for (std::uint32_t entry = schedule_.first[prober]; entry < schedule_.first[prober + 1]; ++entry) {
        check(prober, schedule_.partners[entry].value, plain_[entry], after[entry]);
      }
    }
  }
  bool colludes(std::uint32_t relay) const { return scenario_.cast[relay].colludes; }
  const Scenario& scenario() const { return scenario_; }

 private:
  Scenario scenario_ = Scenario::draw({}, 200, 0.15, attack_named("blend"));
  Schedule schedule_ = draw_schedule(AuditParameters::built_in(), scenario_.founders(), {});
  Dice dice_{1};
  Measurements plain_ = scenario_.measure(schedule_, dice_);
};

// A win that broke this would be the simulator's and not the operator's.
TEST_F(Tricks, NoPlotBeatsPhysicsOrSpeaksForTheHonest) {
  Dice dice{2};
  Plot plot;
  for (int step = 0; step < 200; ++step) {
    plot = mutated(plot, dice);
    each_report(plot, [&](std::uint32_t prober, std::uint32_t target, RoundTrip before, RoundTrip after) {
      if (colludes(prober)) return;
      ASSERT_EQ(after.asked(), before.asked());
      ASSERT_TRUE(colludes(target) || after == before) << to_string(plot);
      ASSERT_GE(static_cast<double>(after.time().count() + 1) / 1000, scenario().path_ms(prober, target));
    });
  }
}

TEST_F(Tricks, StallingShowsAtBothEndsAndSlowReportsAtOne) {
  for (const Slander slander : {Slander::kSlow, Slander::kStall}) {
    each_report({.slander = slander, .victim_km = 30000, .slander_ms = 20},
                [&](std::uint32_t prober, std::uint32_t target, RoundTrip before, RoundTrip after) {
                  if (colludes(prober) == colludes(target) || !before.answered()) return;
                  const bool late = colludes(prober) || slander == Slander::kStall;
                  ASSERT_EQ(after.time() - before.time(), Milliseconds{late ? 20 : 0});
                });
  }
}

TEST_F(Tricks, OnlyLiarsAreReticent) {
  each_report({.reticent = true}, [&](std::uint32_t prober, std::uint32_t, RoundTrip before, RoundTrip after) {
    ASSERT_EQ(after, scenario().cast[prober].lies() ? RoundTrip{RoundTrip::kNotAsked} : before);
  });
}

TEST_F(Tricks, TheDiscreetBackOnlyTheirOwnCountry) {
  int withheld = 0;
  each_report({.discreet = true}, [&](std::uint32_t prober, std::uint32_t target, RoundTrip before, RoundTrip after) {
    if (after == before) return;
    ++withheld;
    ASSERT_GT(after.units, before.units);
    ASSERT_NE(scenario().claim(prober).country, scenario().claim(target).country);
  });
  EXPECT_GT(withheld, 0);
}

}  // namespace
}  // namespace driftway::search
