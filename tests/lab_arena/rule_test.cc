// The first case of every family, at full size, and a second where the first hides that the family misses.
// Judge a change to the rule on many new seeds.
#include <gtest/gtest.h>

#include "lab/arena/score.h"
#include "tests/support/known_bug.h"

namespace driftway::arena {
namespace {

struct Played {
  std::string_view family;
  std::uint64_t seed = 0;
  std::string_view accepts;  // The known bugs by which it misses each bound.
  std::string_view refuses;
};

constexpr Played kPlayed[] = {
    {.family = "calm"},
    {.family = "spread", .accepts = "empty-towns-are-anybodys", .refuses = "colluders-get-towns-refused"},
    {.family = "spread", .seed = 1},
    {.family = "flood"},
    {.family = "thin", .refuses = "colluders-get-towns-refused"},
    {.family = "empty", .accepts = "empty-towns-are-anybodys"},
    {.family = "mixed"},
    {.family = "small", .accepts = "empty-towns-are-anybodys"},
    {.family = "escorted", .accepts = "escorts-vouch-for-far-machines"},
    {.family = "bait"},
    {.family = "denial"},
    {.family = "late"},
    {.family = "late-movers"},
    {.family = "late-movers", .seed = 1, .accepts = "empty-towns-are-anybodys"},
    {.family = "late-escorted", .accepts = "escorts-vouch-for-far-machines"},
    {.family = "late-denial", .refuses = "colluders-get-towns-refused"},
    {.family = "dodging"},
    {.family = "late-abroad"},
};

class BuiltIn : public ::testing::TestWithParam<Played> {};

TEST_P(BuiltIn, IsAsAccurateAsPromisedButForKnownBugs) {
  const Played& played = GetParam();
  const Score result = score({.family = std::string(played.family), .seed = played.seed}, {.version = {2}});
  if (played.refuses.empty()) {
    EXPECT_GE(result.verified, kLeastHonestVerified);
  } else {
    KNOWN_BUG(played.refuses, result.verified >= kLeastHonestVerified);
  }
  if (played.accepts.empty()) {
    EXPECT_LE(result.accepted, kMostFalseAccepted);
    EXPECT_LE(result.abroad, kMostFalseAccepted);
  } else {
    KNOWN_BUG(played.accepts, result.accepted <= kMostFalseAccepted);
  }
  EXPECT_FALSE(result.overstates());
}

[[maybe_unused]] void PrintTo(const Played& played, std::ostream* out) { *out << played.family << '-' << played.seed; }

INSTANTIATE_TEST_SUITE_P(Arena, BuiltIn, ::testing::ValuesIn(kPlayed));

TEST(Arena, KeepsThePromiseDuringWideCongestion) {
  const Settings fault{{"struck", "0.14"}, {"struck-by", "congestion"}, {"struck-ms", "20"}};
  EXPECT_TRUE(score({.family = "flood", .seed = 0, .settings = fault}, {.version = {2}}).holds());
}

TEST(Arena, KeepsCalmVerdictsSteady) {
  KNOWN_BUG("verdicts-flap", score({.family = "calm", .seed = 0}, {.version = {2}}).flapping < 0.001);
}

TEST(Arena, PlaysEveryUsualFamily) {
  for (const Family& family : families()) {
    EXPECT_TRUE(family.group != kUsualGroup || std::ranges::count(kPlayed, family.name, &Played::family) > 0)
        << family.name;
  }
}

}  // namespace
}  // namespace driftway::arena
