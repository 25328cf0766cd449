// The first case of every usual family, at full size, and cases of the attacks that still win.
// Judge a change to the rule on many new seeds.
#include <gtest/gtest.h>

#include "audit/locate_land.h"
#include "lab/arena/score.h"
#include "tests/support/known_bug.h"

namespace driftway::arena {
namespace {

constexpr std::uint64_t kLaterSeed = 3'100'000;  // Of the cases that are newer than version 2 of the rule.

enum class Leak : std::uint8_t { kNone, kEmptyTowns, kSlowTowns, kEscorts, kGoodHosts };

struct Played {
  std::string_view family;
  std::uint64_t seed = 0;
  Leak accepts = Leak::kNone;  // The known bugs by which it misses each bound.
  bool refuses = false;
};

constexpr Played kPlayed[] = {
    {.family = "calm"},
    {.family = "calm", .seed = 1},
    {.family = "spread"},
    {.family = "spread", .seed = 1},
    {.family = "flood"},
    {.family = "thin", .accepts = Leak::kSlowTowns, .refuses = true},
    {.family = "empty", .refuses = true},
    {.family = "mixed"},
    {.family = "small", .accepts = Leak::kEmptyTowns},
    {.family = "escorted", .accepts = Leak::kEscorts},
    {.family = "bait"},
    {.family = "denial"},
    {.family = "late"},
    {.family = "late-movers"},
    {.family = "late-movers", .seed = 1, .accepts = Leak::kEmptyTowns},
    {.family = "late-escorted", .accepts = Leak::kEscorts},
    {.family = "late-denial"},
    {.family = "dodging", .seed = kLaterSeed},
    {.family = "late-abroad", .seed = kLaterSeed},
    {.family = "late-empty", .seed = kLaterSeed, .accepts = Leak::kEmptyTowns},
    {.family = "shunning", .seed = kLaterSeed + 1, .refuses = true},
    {.family = "anycast", .seed = kLaterSeed + 1, .accepts = Leak::kGoodHosts},
    {.family = "quick", .seed = kLaterSeed + 1, .accepts = Leak::kGoodHosts},
};

class BuiltIn : public ::testing::TestWithParam<Played> {};

TEST_P(BuiltIn, IsAsAccurateAsPromisedButForKnownBugs) {
  const Played& played = GetParam();
  const Score result = score({.family = std::string(played.family), .seed = played.seed}, {});
  if (!played.refuses) {
    EXPECT_GE(result.verified, kLeastHonestVerified);
  } else {
    KNOWN_BUG("attacks-cost-over-a-twentieth", result.verified >= kLeastHonestVerified);
  }
  if (played.accepts == Leak::kNone) {
    EXPECT_LE(result.accepted, kMostFalseAccepted);
    EXPECT_LE(result.abroad, kMostFalseAccepted);
  } else if (played.accepts == Leak::kEmptyTowns) {
    KNOWN_BUG("thinly-watched-towns-are-taken", result.accepted <= kMostFalseAccepted);
  } else if (played.accepts == Leak::kSlowTowns) {
    KNOWN_BUG("real-routes-dismiss-a-towns-dissent", result.accepted <= kMostFalseAccepted);
  } else if (played.accepts == Leak::kEscorts) {
    KNOWN_BUG("escorted-founders-pass", result.accepted <= kMostFalseAccepted);
  } else {
    KNOWN_BUG("well-chosen-hosts-pass", result.accepted <= kMostFalseAccepted);
  }
  EXPECT_LE(result.falsely_proven, 0.002);
  EXPECT_FALSE(result.overstates());
}

[[maybe_unused]] void PrintTo(const Played& played, std::ostream* out) { *out << played.family << '-' << played.seed; }

INSTANTIATE_TEST_SUITE_P(Arena, BuiltIn, ::testing::ValuesIn(kPlayed));

TEST(Arena, KeepsThePromiseDuringWideCongestion) {
  const Settings fault{{"struck", "0.14"}, {"struck-by", "congestion"}, {"struck-ms", "20"}};
  EXPECT_TRUE(score({.family = "flood", .seed = 0, .settings = fault}, {}).holds());
}

TEST(Arena, KeepsALongSiegeOut) {
  const Score result = score({.family = "long-siege", .seed = kLaterSeed + 3, .relays = 1500}, {});
  KNOWN_BUG("escorts-carry-newcomers-in", result.accepted <= kMostFalseAccepted);
}

TEST(Arena, VerifiesAWildWorldAtItsLaunch) {
  const Settings wild{{"world", "wild"}, {"routes", "drawn"}};
  const Score result = score({.family = "calm", .seed = 0, .settings = wild}, {});
  KNOWN_BUG("a-quarrel-at-the-launch-lasts", result.verified >= kLeastHonestVerified);
}

TEST(Arena, KeepsCalmVerdictsSteady) {
  KNOWN_BUG("verdicts-flap", score({.family = "calm", .seed = 0}, {}).flapping < 0.001);
}

bool reaches(const Claim& claim, Kilometres within, Country country) {
  const Land& land = Land::for_search(within);
  const auto has_it = [&](const Land::Patch& patch) { return std::ranges::count(patch.countries, country) > 0; };
  return country == claim.country || std::ranges::any_of(land.touching(point_at(claim.position), within), has_it) ||
         std::ranges::any_of(land.outskirts_touching(point_at(claim.position), within),
                             [&](const Land::Patch* patch) { return has_it(*patch); });
}

TEST(Arena, ListsNoCountryBeyondWithinKm) {
  int beyond = 0;
  score({.family = "calm", .seed = 3'900'000, .relays = 2000}, {}, 0, [&](const Round& round) {
    for (const std::uint32_t relay : round.scenario.listed()) {
      const Finding& finding = round.findings[relay];
      if (finding.basis == Basis::kNone) continue;
      for (const Country country : finding.countries)
        beyond += reaches(round.scenario.claim(relay), {finding.within_km}, country) ? 0 : 1;
    }
  });
  EXPECT_EQ(beyond, 0);
}

TEST(Arena, PlaysEveryUsualFamily) {
  for (const Family& family : families()) {
    EXPECT_TRUE(family.group != kUsualGroup || std::ranges::count(kPlayed, family.name, &Played::family) > 0)
        << family.name;
  }
}

TEST(Launch, ThatLosesTwoFifthsInItsFirstEpochAdmitsNoLiars) {
  const Settings settings{{"after", "0"}, {"struck", "0.4"}, {"struck-by", "down"}, {"struck-in", "region"}};
  const Score result = score({.family = "spread", .seed = kLaterSeed, .relays = 3000, .settings = settings}, {});
  KNOWN_BUG("a-thin-first-epoch-seats-liars", result.accepted <= kMostFalseAccepted);
}

// They answer, and die before they report. The liars boast of their pairs with them.
TEST(Launch, ThatLosesAQuarterOfItsReportsJoinsNoLiarsToTheHonest) {
  const Settings settings{{"after", "0"}, {"struck", "0.29"}, {"struck-by", "mute"}, {"struck-in", "anywhere"}};
  const Score result = score({.family = "spread", .seed = 1, .relays = 30'000, .settings = settings}, {});
  EXPECT_LE(result.accepted, 0.05);
  KNOWN_BUG("a-thin-first-epoch-seats-liars", result.accepted <= kMostFalseAccepted);
}

}  // namespace
}  // namespace driftway::arena
