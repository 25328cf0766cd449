// The first case of every usual family, at full size, and each case that a version of the rule once failed.
// Judge a change to the rule on many new seeds.
#include <gtest/gtest.h>

#include "frozen/locate/locate_land.h"
#include "lab/arena/score.h"
#include "tests/support/known_bug.h"

namespace driftway::arena {
namespace version6_test {
namespace {

constexpr std::uint64_t kLaterSeed = 3'100'000;

struct Played {
  std::string_view family;
  std::uint64_t seed = 0;
  std::uint32_t relays = 9000;
  std::string_view settings;
  double least_verified = kLeastHonestVerified;  // Where a known bug breaks the promise, today's figures bound it.
  double most_accepted = kMostFalseAccepted;
};

constexpr Played kPlayed[] = {
    {.family = "calm"},
    {.family = "calm", .seed = 1},
    {.family = "calm", .settings = "world=wild routes=drawn"},
    {.family = "spread", .least_verified = 0.937},
    {.family = "spread", .seed = 1},
    {.family = "spread", .seed = 1, .relays = 1000, .settings = "after=1 churn=0 outages=0", .least_verified = 0.945},
    {.family = "flood"},
    {.family = "flood", .settings = "struck=0.14 struck-by=congestion struck-ms=20"},
    {.family = "thin", .least_verified = 0.943},
    {.family = "empty"},
    {.family = "mixed"},
    {.family = "small", .most_accepted = 0.179},
    {.family = "escorted"},
    {.family = "bait"},
    {.family = "denial"},
    {.family = "late"},
    {.family = "late-movers", .least_verified = 0.946},
    {.family = "late-movers", .seed = 1},
    {.family = "late-escorted"},
    {.family = "late-denial"},
    {.family = "dodging"},
    {.family = "dodging", .seed = kLaterSeed},
    {.family = "late-abroad"},
    {.family = "late-abroad", .seed = kLaterSeed},
    {.family = "late-empty", .seed = kLaterSeed},
    {.family = "shunning", .seed = kLaterSeed + 1, .least_verified = 0.909},
    {.family = "anycast", .seed = kLaterSeed + 1, .most_accepted = 0.017},
    {.family = "quick", .seed = kLaterSeed + 1},
    {.family = "long-siege", .seed = kLaterSeed + 3, .relays = 1500},
    {.family = "blackout", .seed = 10},
    {.family = "spread",
     .seed = kLaterSeed,
     .relays = 3000,
     .settings = "after=0 struck=0.4 struck-by=down struck-in=region",
     .least_verified = 0.919},
    {.family = "spread",
     .seed = 1,
     .relays = 30'000,
     .settings = "after=0 struck=0.29 struck-by=mute struck-in=anywhere"},
};

class Version6 : public ::testing::TestWithParam<Played> {};

TEST_P(Version6, IsAsAccurateAsPromisedButForKnownBugs) {
  const Played& played = GetParam();
  const Score result = score({.family = std::string(played.family),
                              .seed = played.seed,
                              .relays = played.relays,
                              .settings = parse_settings(split(played.settings, ' '))},
                             {});
  EXPECT_GE(result.verified, played.least_verified);
  EXPECT_LE(result.accepted, played.most_accepted);
  EXPECT_LE(result.abroad, played.most_accepted);
  if (played.least_verified < kLeastHonestVerified) {
    const bool is_by_jurors = played.family == "thin" || played.family == "shunning";
    KNOWN_BUG(is_by_jurors ? "a-few-liars-refuse-a-thin-town" : "version-5-refuses-honest-towns",
              result.verified >= kLeastHonestVerified);
  }
  const bool is_safe = std::max(result.accepted, result.abroad) <= kMostFalseAccepted;
  if (played.most_accepted <= kMostFalseAccepted) {
    EXPECT_TRUE(is_safe);
  } else if (played.family == "anycast") {
    KNOWN_BUG("version-5-accepts-liars-with-several-hosts", is_safe);
  } else {
    KNOWN_BUG("version-5-verifies-alike-worlds", is_safe);
  }
  EXPECT_FALSE(result.overstates());
}

[[maybe_unused]] void PrintTo(const Played& played, std::ostream* out) {
  *out << played.family << '-' << played.seed << '-' << played.relays << (played.settings.empty() ? "" : "-set");
}

INSTANTIATE_TEST_SUITE_P(Arena, Version6, ::testing::ValuesIn(kPlayed));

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

TEST(Arena, ScoresAnAgedNetworkOnlyOnceItsFoundersAreGone) {
  std::vector<double> verified;  // By epoch.
  std::ptrdiff_t founders = 0;
  const Score result = score({.family = "aged-calm", .relays = 1000}, {}, 0, [&](const Round& round) {
    verified.push_back(accuracy_of(round.scenario, round.epoch, round.findings).honest_verified.share());
    founders = std::ranges::count_if(round.scenario.cast, [](const Actor& actor) { return actor.generation <= 1; });
  });
  EXPECT_LT(founders, 20);
  EXPECT_EQ(result.verified, std::ranges::min(std::span(verified).last(5)));
}

TEST(Arena, PlaysEveryUsualFamily) {
  for (const Family& family : families()) {
    EXPECT_TRUE(family.group != kUsualGroup || std::ranges::count(kPlayed, family.name, &Played::family) > 0)
        << family.name;
  }
}

}  // namespace
}  // namespace version6_test
}  // namespace driftway::arena
