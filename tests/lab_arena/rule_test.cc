// The first case of every usual family, at full size, and cases of the attacks that still win.
// Judge a change to the rule on many new seeds.
#include <gtest/gtest.h>

#include "frozen/locate/locate_land.h"
#include "lab/arena/score.h"
#include "tests/support/known_bug.h"

namespace driftway::arena {
namespace rule_test {
namespace {

constexpr std::uint64_t kLaterSeed = 3'100'000;  // Of the cases that are newer than version 2 of the rule.

enum class Leak : std::uint8_t { kNone, kEmptyTowns, kEscorts, kGoodHosts };

struct Played {
  std::string_view family;
  std::uint64_t seed = 0;
  Leak accepts = Leak::kNone;                    // The known bug by which it accepts too many.
  double least_verified = kLeastHonestVerified;  // Where a known bug breaks the promise, today's figures bound it.
  double most_accepted = kMostFalseAccepted;
};

constexpr Played kPlayed[] = {
    {.family = "calm"},
    {.family = "calm", .seed = 1},
    {.family = "spread"},
    {.family = "spread", .seed = 1},
    {.family = "flood"},
    {.family = "thin", .least_verified = 0.936},
    {.family = "empty", .least_verified = 0.874},
    {.family = "mixed"},
    {.family = "small", .accepts = Leak::kEmptyTowns, .most_accepted = 0.253},
    {.family = "escorted", .accepts = Leak::kEscorts, .most_accepted = 0.088},
    {.family = "bait"},
    {.family = "denial"},
    {.family = "late"},
    {.family = "late-movers"},
    {.family = "late-movers", .seed = 1, .accepts = Leak::kEmptyTowns, .most_accepted = 0.035},
    {.family = "late-escorted", .accepts = Leak::kEscorts, .most_accepted = 0.017},
    {.family = "late-denial"},
    {.family = "dodging"},
    {.family = "dodging", .seed = kLaterSeed},
    {.family = "late-abroad"},
    {.family = "late-abroad", .seed = kLaterSeed},
    {.family = "late-empty", .seed = kLaterSeed, .accepts = Leak::kEmptyTowns, .most_accepted = 0.292},
    {.family = "shunning", .seed = kLaterSeed + 1, .least_verified = 0.897},
    {.family = "anycast", .seed = kLaterSeed + 1, .accepts = Leak::kGoodHosts, .most_accepted = 0.019},
    {.family = "quick", .seed = kLaterSeed + 1, .accepts = Leak::kGoodHosts, .most_accepted = 0.148},
};

class BuiltIn : public ::testing::TestWithParam<Played> {};

TEST_P(BuiltIn, IsAsAccurateAsPromisedButForKnownBugs) {
  const Played& played = GetParam();
  const Score result = score({.family = std::string(played.family), .seed = played.seed}, {});
  EXPECT_GE(result.verified, played.least_verified);
  EXPECT_LE(result.accepted, played.most_accepted);
  if (played.least_verified < kLeastHonestVerified) {
    KNOWN_BUG("attacks-cost-over-a-twentieth", result.verified >= kLeastHonestVerified);
  }
  if (played.accepts == Leak::kNone) {
    EXPECT_LE(result.accepted, kMostFalseAccepted);
    EXPECT_LE(result.abroad, kMostFalseAccepted);
  } else if (played.accepts == Leak::kEmptyTowns) {
    KNOWN_BUG("thinly-watched-towns-are-taken", result.accepted <= kMostFalseAccepted);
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
  EXPECT_LE(result.accepted, 0.016);
  KNOWN_BUG("escorts-carry-newcomers-in", result.accepted <= kMostFalseAccepted);
}

// Version 3 did.
TEST(Arena, KeepsAllButAFewEscortedMoversOut) {
  KNOWN_BUG("escorts-carry-newcomers-in", score({.family = "late-escorted", .seed = 0}, {}).accepted <= 0.011);
}

TEST(Arena, KeepsLiarsOutOfATownWhoseWitnessesAreDown) {
  const Score result = score({.family = "blackout", .seed = 10}, {});
  EXPECT_LE(result.accepted, 0.108);
  KNOWN_BUG("movers-leave-during-an-outage", result.accepted <= kMostFalseAccepted);
}

TEST(Arena, VerifiesAWildWorldAtItsLaunch) {
  const Settings wild{{"world", "wild"}, {"routes", "drawn"}};
  const Score result = score({.family = "calm", .seed = 0, .settings = wild}, {});
  EXPECT_GE(result.verified, 0.923);
  KNOWN_BUG("a-quarrel-at-the-launch-lasts", result.verified >= kLeastHonestVerified);
}

TEST(Arena, KeepsCalmVerdictsSteady) {
  const double flapping = score({.family = "calm", .seed = 0}, {}).flapping.value_or(1);
  EXPECT_LE(flapping, 0.00327);
  KNOWN_BUG("verdicts-flap", flapping <= 0.0031);  // As under version 3.
  KNOWN_BUG("verdicts-flap", flapping < 0.001);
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
      if (finding.basis < Basis::kOtherPlaces) continue;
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
  EXPECT_LE(result.accepted, 0.067);
  KNOWN_BUG("a-thin-first-epoch-seats-liars", result.accepted <= kMostFalseAccepted);
}

// They answer, and die before they report. The liars boast of their pairs with them.
TEST(Launch, ThatLosesAQuarterOfItsReportsJoinsNoLiarsToTheHonest) {
  const Settings settings{{"after", "0"}, {"struck", "0.29"}, {"struck-by", "mute"}, {"struck-in", "anywhere"}};
  const Score result = score({.family = "spread", .seed = 1, .relays = 30'000, .settings = settings}, {});
  EXPECT_LE(result.accepted, 0.041);
  KNOWN_BUG("a-thin-first-epoch-seats-liars", result.accepted <= kMostFalseAccepted);
}

}  // namespace
}  // namespace rule_test
}  // namespace driftway::arena
