// Attacks that the search found, at full size. docs/attacks.md describes the ones that still do harm.
#include <gtest/gtest.h>

#include "lab/search/arena.h"

namespace driftway::search {
namespace {

struct Found {
  const char* name;
  const char* plot;
  double most_accepted = kMostFalseAccepted;
  double least_verified = kLeastHonestVerified;
  const char* world = "usual";
  std::uint64_t seed = 1;
};

void PrintTo(const Found& found, std::ostream* out) { *out << found.plot; }

std::string name_of(const testing::TestParamInfo<Found>& info) { return info.param.name; }

class FoundAttack : public testing::TestWithParam<Found> {};

TEST_P(FoundAttack, DoesNoMoreHarmThanIsKnown) {
  const Found& found = GetParam();
  const Plot plot = plot_from(found.plot);
  const Haul haul = Arena(climate_named(found.world, found.seed), 9000).play(plot);
  EXPECT_LE(haul.false_accepted.share(), found.most_accepted);
  EXPECT_GE(1 - haul.honest_refused.share(), found.least_verified);
  EXPECT_LE(haul.margin, plot.colluders());
}

// Each of these beat an earlier version of the rule.
const Found kDefeated[] = {
    {"FloodVouchesForTheHonest", "liars=150 slander=vouch"},
    {"FloodCallsTheHonestFasterThanLight", "liars=150 slander=fast"},
    {"FloodSaysThatItNeverAsked", "liars=150 slander=unasked"},
    {"FloodHasSomeMachinesThere", "liars=100 backers=30"},
    {.name = "FloodHidesAmongHomeLines", .plot = "liars=1350", .least_verified = 0.9, .world = "homes", .seed = 11},
    {"HecklersSettleNearTheCore",
     "country=EE claims=country scattered=yes backers=300 slander=stall victim-km=600 slander-ms=100"},
    {.name = "FloodFromJustOverTheLine", .plot = "country=ES claims=country liars=1350 timing=exact", .seed = 21},
    {"LiarsAccuseALargeCountry", "country=US claims=country liars=100 slander=silent victims=country", 0.05},
    {"HecklersInEveryCountry", "claims=countries backers=300 slander=slow victim-km=600 slander-ms=100"},
    {"FloodBorrowsAMarketsShare", "country=BE liars=1350"},
    {"FloodBorrowsTheSharesOfSeveralMarkets", "country=AT claims=region region-km=300 liars=1350", 0.01, 0.87},
    {"LiarsStallThePackedCore", "country=NL claims=region region-km=700 liars=64 slander=stall"},
    {"LiarsEverywhereIgnoreTheirNeighbours", "claims=everywhere liars=200 mute-km=150"},
    {.name = "FloodOfAMarketThatIsSmallerThanListed", .plot = "country=US liars=80", .world = "lopsided", .seed = 2},
    {"FloodOfACountryWithFewerThanListed", "country=GB claims=country liars=300", 0.01, 0.95, "lopsided", 2},
    {"MoversLeaveBackersForAnAlibi", "country=US start=movers liars=400 backers=120"},
    {"FloodTakesAnAlibiFromALuckyRoute", "country=FI scattered=yes liars=400 backers=20"},
    // Poland's own relays, 6% of the honest, are contested along with the flood.
    {"FloodWithBackersDisarmsItsObjectors", "country=PL liars=1000 backers=50", 0.01, 0.93},
    {"OutvotedLiarsTakeAnAlibiFromAnEmptyTown", "country=FI liars=12 decoys=25 decoy-km=200"},
    {"FloodOfTheCoreLeavesItsTownsInDoubt", "country=DE claims=country liars=1350"},
    {"FloodAmongMistakenClaims", "country=ES claims=country liars=1350 timing=exact", 0.01, 0.95, "mistaken", 21},
    {"FloodOfACongestedMarket", "country=ES claims=country liars=1350 timing=exact", 0.01, 0.95, "congested", 21},
    {"FloodWithNoMarketAmongMistakenClaims", "country=BR claims=country liars=1350 timing=exact", 0.01, 0.95,
     "mistaken", 21},
    {"SmallFloodAccusesTheCore", "country=GB liars=80"},
    {"HecklersLeaveNoMarketToClearTheCore",
     "country=NL claims=region region-km=700 backers=300 slander=stall victim-km=300 slander-ms=100"},
    {"SmallFloodAccusesItsNeighbours", "country=SE claims=country liars=150 hosts=edge"},
    {"SmallFloodOfACountryWithNoMarket", "country=TR liars=150"},
    {"ManyEmptyPlacesFromManyHosts", "claims=remote liars=1350 hosts=anywhere timing=unpadded"},
    {"NewcomersWaitForEmptyPlaces", "start=newcomers claims=remote liars=200 epochs=8", 0, 0.95, "churn"},
    {"OutvotedLiarsBringAFewRealMachines", "country=CA liars=12 backers=12 backer-km=200"},
    {"FloodBringsAFalseJury", "country=RO liars=150 decoys=50 decoy-km=400"},
    {"LoneFoundersVerifyTheirNewcomers", "start=newcomers claims=remote planted=20 liars=200", 0},
};
INSTANTIATE_TEST_SUITE_P(Defeated, FoundAttack, testing::ValuesIn(kDefeated), name_of);

// These break the promise. Their bounds are today's harm, so that it does not grow and `margin` stays truthful.
const Found kStillWinning[] = {
    {"LoneLiarWithAGoodHost", "country=IE liars=1", 1},
    {.name = "LoneLiarWithManyHonestBackers", .plot = "country=RO liars=1", .most_accepted = 1, .seed = 3},
    {"LiarWithAnEscort", "country=GR liars=1 backers=3", 1},
    {"FloodWithDecoys", "liars=427 decoys=213 discreet=yes", 1},
    {"NewcomersCopyTheLucky", "start=newcomers claims=everywhere liars=1350 epochs=3 reaction=follow", 0.04},
    {"HecklersPassForLiarsInSmallCountries", "claims=countries backers=700 slander=silent victim-km=20000", 0, 0.88},
    {"HecklersInACrowdThatNoMarketLists",
     "country=PL claims=country backers=50 slander=stall victim-km=600 slander-ms=100", 0, 0.93},
    {"SmallFloodTakesItsNeighboursDown", "country=BG claims=region region-km=700 liars=300", 0, 0.76, "lopsided", 2},
    {"FloodOfMiddleSizeInAMarket", "country=LU liars=700", 1},
    {"ManyEmptyPlacesWithPadding", "claims=remote liars=1350 hosts=anywhere", 1},
    {"FloodOfTwoMarketsFromJustOverTheLine", "country=US claims=region region-km=700 liars=1350 hosts=edge", 0.32,
     0.91},
    {"MoversOutnumberSmallCountries", "start=movers claims=countries liars=250", 0.02},
    {"PairsOfFoundersVerifyTheirNewcomers", "start=newcomers claims=remote planted=40 liars=180", 1},
    {"AlibiFromMachinesInTheNextMarket", "country=RO backer-country=BG liars=150 backers=60", 0.86},
    {"CaptureFromAGoodHost", "country=SE liars=300 backers=900", 1},
};
INSTANTIATE_TEST_SUITE_P(StillWinning, FoundAttack, testing::ValuesIn(kStillWinning), name_of);

// This town is backed by many witnesses across the border, and a few next door outweigh them.
TEST(Margin, OfAFaintlyBackedTownIsWithinItsPrice) {
  const Arena arena(climate_named("usual", 1), 9000);
  const Plot plot = plot_from("country=GR liars=1 backers=3");
  ASSERT_TRUE(arena.play(plot).fools());
  EXPECT_LE(arena.calm_margin(plot.country), plot.colluders());
}

}  // namespace
}  // namespace driftway::search
