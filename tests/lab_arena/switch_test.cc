// A network that is under attack goes from an older version of the rule to the newest. journal/switch.md has more
// cases.
#include <gtest/gtest.h>

#include "frozen/rule2/record.h"
#include "frozen/standing/rule2.h"
#include "frozen/standing/rule3.h"
#include "lab/world/play.h"
#include "log/report.h"

namespace driftway::arena {
namespace switch_test {
namespace {

struct Crossing {
  Proportion before;  // The honest who are verified, as is the next.
  Proportion after;
  Proportion admitted;  // Of the liars whom the older version last refused.

  void add(const Case& which, std::uint32_t epochs_into_attack, RuleVersion from = {2}) {
    Plot plot(which);
    const Epoch first = plot.begins() + epochs_into_attack;
    BuiltInRule rule(from, first);
    std::vector<Finding> last;
    play(plot, rule, first, [&](const Round& round) {
      for (std::uint32_t relay = 0; round.epoch == first && relay < last.size(); ++relay) {
        const bool was_verified = last[relay].status == Status::kVerified;
        if (last[relay].reason == Reason::kOffline) continue;
        if (round.scenario.claims_falsely(relay) && !was_verified) admitted.count(round.verified(relay));
        if (!round.honest(relay) || round.scenario.cast[relay].generation > 1) continue;
        before.count(was_verified);
        after.count(round.verified(relay));
        ASSERT_TRUE(!was_verified || !round.verified(relay) || round.findings[relay].since == last[relay].since);
      }
      last.assign(round.findings.begin(), round.findings.end());
    });
  }
};

class Switch : public ::testing::TestWithParam<std::string> {};

// The switch comes one, two and three epochs into the attack. Two rules never agree on every marginal relay.
TEST_P(Switch, CostsTheHonestNoEpochAndKeepsTheRefusedOut) {
  for (const RuleVersion from : {RuleVersion{2}, RuleVersion{3}}) {
    SCOPED_TRACE(int{from.value});
    Crossing crossing;
    for (std::uint32_t seed = 0; seed < 3; ++seed)
      crossing.add({.family = GetParam(), .seed = seed, .relays = 2000}, 1 + seed, from);
    EXPECT_GT(crossing.before.share(), 0.9);
    EXPECT_GE(crossing.after.share(), crossing.before.share() - 0.01);
    EXPECT_GT(crossing.admitted.of, 100);
    EXPECT_LE(crossing.admitted.share(), kMostFalseAccepted);
  }
}

INSTANTIATE_TEST_SUITE_P(Arena, Switch,
                         ::testing::Values("spread", "flood", "bait", "late", "late-movers", "sleepers"));

// Each is the worst of 40 seeds.
TEST(Arena, KeepsRefusedMoversOutAtTheSwitch) {
  for (const auto& [family, seed, epochs] :
       {std::tuple("late-movers", 3'900'001U, 2), {"late-escorted", 3'900'035, 3}}) {
    Crossing crossing;
    crossing.add({.family = family, .seed = seed, .relays = 2000, .settings = {{"start", "movers"}}}, epochs);
    ASSERT_GT(crossing.admitted.of, 50);
    EXPECT_EQ(crossing.admitted.some, 0) << family;
  }
}

TEST(Arena, RoundsTimesAsNodesDoFromTheSwitchOn) {
  Plot plot({.family = "calm", .seed = 3'900'000, .relays = 200});
  BuiltInRule rule({2}, Epoch{2});
  play(plot, rule, Epoch{2}, [](const Round& round) {
    const Report sent{.round_trips = round.measurements, .is_short = true};
    EXPECT_EQ(decode<Report>(encode(sent)).round_trips == round.measurements, round.epoch == Epoch{2});
  });
}

TEST(CarriedStanding, HasNoSeatForAWitnessThatWasJustRefused) {
  auto standing = rule2::Standing::of_founder();
  for (Epoch epoch{1}; epoch < Epoch{10}; epoch = epoch + 1) rule2::record({}, Reason::kSupported, epoch, standing);
  rule2::record({}, Reason::kOffline, Epoch{10}, standing);
  EXPECT_TRUE(rule3::recalled(rule2::to_keep(standing)).seated);
  rule2::record({}, Reason::kContested, Epoch{11}, standing);
  EXPECT_FALSE(rule3::recalled(rule2::to_keep(standing)).seated);
}

}  // namespace
}  // namespace switch_test
}  // namespace driftway::arena
