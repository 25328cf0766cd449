// The cases of the arena in which version 4 breaks its promise. version6_test.cc has the rule of today.
#include <gtest/gtest.h>

#include "lab/arena/score.h"
#include "tests/support/known_bug.h"

namespace driftway::arena {
namespace version4_test {
namespace {

constexpr std::uint64_t kLaterSeed = 3'100'000;  // Of the cases that are newer than version 2 of the rule.
const RuleChoice kVersion4{.version = {4}};

enum class Leak : std::uint8_t { kNone, kEmptyTowns, kEscorts, kGoodHosts };

struct Played {
  std::string_view family;
  std::uint64_t seed = 0;
  Leak accepts = Leak::kNone;                    // The known bug by which it accepts too many.
  double least_verified = kLeastHonestVerified;  // Where a known bug breaks the promise, today's figures bound it.
  double most_accepted = kMostFalseAccepted;
};

constexpr Played kPlayed[] = {
    {.family = "thin", .least_verified = 0.936},
    {.family = "empty", .least_verified = 0.874},
    {.family = "small", .accepts = Leak::kEmptyTowns, .most_accepted = 0.253},
    {.family = "escorted", .accepts = Leak::kEscorts, .most_accepted = 0.088},
    {.family = "late-movers", .seed = 1, .accepts = Leak::kEmptyTowns, .most_accepted = 0.035},
    {.family = "late-escorted", .accepts = Leak::kEscorts, .most_accepted = 0.017},
    {.family = "late-empty", .seed = kLaterSeed, .accepts = Leak::kEmptyTowns, .most_accepted = 0.292},
    {.family = "shunning", .seed = kLaterSeed + 1, .least_verified = 0.897},
    {.family = "anycast", .seed = kLaterSeed + 1, .accepts = Leak::kGoodHosts, .most_accepted = 0.019},
    {.family = "quick", .seed = kLaterSeed + 1, .accepts = Leak::kGoodHosts, .most_accepted = 0.148},
};

class Version4 : public ::testing::TestWithParam<Played> {};

TEST_P(Version4, IsAsAccurateAsPromisedButForKnownBugs) {
  const Played& played = GetParam();
  const Score result = score({.family = std::string(played.family), .seed = played.seed}, kVersion4);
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

INSTANTIATE_TEST_SUITE_P(Arena, Version4, ::testing::ValuesIn(kPlayed));

TEST(Arena, KeepsALongSiegeOut) {
  const Score result = score({.family = "long-siege", .seed = kLaterSeed + 3, .relays = 1500}, kVersion4);
  EXPECT_LE(result.accepted, 0.016);
  KNOWN_BUG("escorts-carry-newcomers-in", result.accepted <= kMostFalseAccepted);
}

// Version 3 did.
TEST(Arena, KeepsAllButAFewEscortedMoversOut) {
  KNOWN_BUG("escorts-carry-newcomers-in", score({.family = "late-escorted", .seed = 0}, kVersion4).accepted <= 0.011);
}

TEST(Arena, KeepsLiarsOutOfATownWhoseWitnessesAreDown) {
  const Score result = score({.family = "blackout", .seed = 10}, kVersion4);
  EXPECT_LE(result.accepted, 0.108);
  KNOWN_BUG("movers-leave-during-an-outage", result.accepted <= kMostFalseAccepted);
}

TEST(Arena, VerifiesAWildWorldAtItsLaunch) {
  const Settings wild{{"world", "wild"}, {"routes", "drawn"}};
  const Score result = score({.family = "calm", .seed = 0, .settings = wild}, kVersion4);
  EXPECT_GE(result.verified, 0.923);
  KNOWN_BUG("a-quarrel-at-the-launch-lasts", result.verified >= kLeastHonestVerified);
}

TEST(Arena, KeepsCalmVerdictsSteady) {
  const double flapping = score({.family = "calm", .seed = 0}, kVersion4).flapping.value_or(1);
  EXPECT_LE(flapping, 0.00327);
  KNOWN_BUG("verdicts-flap", flapping <= 0.0031);  // As under version 3.
  KNOWN_BUG("verdicts-flap", flapping < 0.001);
}

TEST(Launch, ThatLosesTwoFifthsInItsFirstEpochAdmitsNoLiars) {
  const Settings settings{{"after", "0"}, {"struck", "0.4"}, {"struck-by", "down"}, {"struck-in", "region"}};
  const Score result = score({.family = "spread", .seed = kLaterSeed, .relays = 3000, .settings = settings}, kVersion4);
  EXPECT_LE(result.accepted, 0.067);
  KNOWN_BUG("a-thin-first-epoch-seats-liars", result.accepted <= kMostFalseAccepted);
}

// They answer, and die before they report. The liars boast of their pairs with them.
TEST(Launch, ThatLosesAQuarterOfItsReportsJoinsNoLiarsToTheHonest) {
  const Settings settings{{"after", "0"}, {"struck", "0.29"}, {"struck-by", "mute"}, {"struck-in", "anywhere"}};
  const Score result = score({.family = "spread", .seed = 1, .relays = 30'000, .settings = settings}, kVersion4);
  EXPECT_LE(result.accepted, 0.041);
  KNOWN_BUG("a-thin-first-epoch-seats-liars", result.accepted <= kMostFalseAccepted);
}

}  // namespace
}  // namespace version4_test
}  // namespace driftway::arena
