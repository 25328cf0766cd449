// The wide generator must obey physics and the bound on colluders, since the rule learns whatever it shows.
#include "lab/wide/game.h"

#include <gtest/gtest.h>

#include <set>

#include "audit/pairs.h"
#include "base/error.h"
#include "geo/zone_map.h"

namespace driftway::wide {
namespace game_test {
namespace {

constexpr std::uint32_t kRelays = 400;

struct Hour {
  std::vector<Truth> roster;
  Schedule schedule;
  Measurements reports;
  Measurements floors;
};

// Each relay meets one in eight of the others.
Hour next_hour(Game& game) {
  Hour hour;
  std::ranges::copy_if(game.advance(), std::back_inserter(hour.roster), &Truth::listed);
  std::vector<Pair> pairs;
  for (std::uint32_t row = 0; row < hour.roster.size(); ++row) {
    for (std::uint32_t other = 0; other < row; ++other) {
      if ((row + other) % 8 == 0) pairs.push_back({row, other});
    }
  }
  hour.schedule = schedule_of(hour.roster.size(), pairs);
  hour.reports = game.measure(hour.schedule);
  hour.floors = game.floors(hour.schedule);
  return hour;
}

class EachPlot : public ::testing::TestWithParam<std::string> {};

TEST_P(EachPlot, ObeysPhysicsAndTheBoundOnColluders) {
  std::size_t false_claims = 0;
  std::size_t floors = 0;
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    Game game({.seed = seed + key_of_name(GetParam()), .relays = kRelays, .most_epochs = 8, .plot = GetParam()});
    EXPECT_EQ(game.kinds().front(), GetParam());
    for (std::uint32_t epoch = 0; epoch < game.epochs(); ++epoch) {
      const Hour hour = next_hour(game);
      ASSERT_LE(std::ranges::count_if(hour.roster, &Truth::colludes), kRelays * 15 / 100);
      for (std::uint32_t row = 0; row < hour.roster.size(); ++row) {
        const Truth& relay = hour.roster[row];
        ASSERT_TRUE(in_country(relay.claim));
        ASSERT_FALSE(relay.founder && relay.generation > 0);
        if (relay.colludes && relay.label == Label::kFalse) ++false_claims;
        for (std::uint32_t entry = hour.schedule.first[row]; entry < hour.schedule.first[row + 1]; ++entry) {
          const bool is_mixed = relay.colludes != hour.roster[hour.schedule.partners[entry].value].colludes;
          ASSERT_EQ(hour.floors[entry].asked(), is_mixed);
          if (!is_mixed || relay.colludes) continue;
          ASSERT_GE(hour.reports[entry].units, hour.floors[entry].units) << "seed " << seed << ", epoch " << epoch;
          ++floors;
        }
      }
    }
  }
  EXPECT_EQ(floors > 0, GetParam() != "calm");
  EXPECT_EQ(false_claims > 0,
            !std::set<std::string>({"calm", "slander", "dead-keys", "false-silence"}).contains(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Wide, EachPlot, ::testing::ValuesIn(plot_names()));

TEST(WideGame, FollowsFromItsSeed) {
  const auto second_reports = [](std::uint64_t seed) {
    Game game({.seed = seed, .relays = kRelays});
    next_hour(game);
    return next_hour(game).reports;
  };
  EXPECT_EQ(second_reports(1), second_reports(1));
  EXPECT_NE(second_reports(1), second_reports(2));
}

TEST(WideGame, WithTurnoverLeavesFewerFounders) {
  const auto founders_left = [](bool has_turnover) {
    std::ptrdiff_t founders = 0;
    for (std::uint64_t seed = 0; seed < 8; ++seed) {
      Game game({.seed = seed, .relays = kRelays, .plot = "calm", .has_turnover = has_turnover});
      for (int epoch = 0; epoch < 20; ++epoch) game.advance();
      founders += std::ranges::count_if(game.advance(), &Truth::founder);
    }
    return founders;
  };
  EXPECT_LT(founders_left(true), founders_left(false) * 2 / 3);
}

TEST(WideGame, WithSlowRoutesSlowsAFewPairsAndSpeedsUpNone) {
  std::size_t pairs = 0;
  std::size_t slower = 0;
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    Case which{.seed = seed, .relays = kRelays, .least_epochs = 8, .plot = "calm"};
    Game usual(which);
    which.has_slow_routes = true;
    Game slow(which);
    for (std::uint32_t epoch = 0; epoch < usual.epochs(); ++epoch) {
      const Measurements before = next_hour(usual).reports;
      const Measurements after = next_hour(slow).reports;
      ASSERT_EQ(after.size(), before.size());
      pairs += before.size();
      for (std::size_t entry = 0; entry < before.size(); ++entry) {
        ASSERT_GE(after[entry].units, before[entry].units);
        slower += after[entry].units > before[entry].units ? 1 : 0;
      }
    }
  }
  EXPECT_GT(slower, 0);
  EXPECT_LT(slower, pairs / 10);
}

TEST(WideGame, RefusesAnUnknownPlot) { EXPECT_THROW(Game({.plot = "nonsense"}), Error); }

}  // namespace
}  // namespace game_test
}  // namespace driftway::wide
