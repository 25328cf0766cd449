#include <gtest/gtest.h>

#include "base/error.h"
#include "lab/search/evolve.h"

namespace driftway::search {
namespace {

constexpr std::size_t kRelays = 400;

TEST(Terrain, HideoutsMakeFalseClaimsAndLoneTownsAreInTheirCountry) {
  const SimulatedNetwork network(climate_named("usual", 1), kRelays);
  const World& world = *network.scenario().world;
  const Terrain terrain(world, network.scenario().cast);
  Dice dice{1};
  for (const auto& [country, relays] : terrain.honest_by_country()) {
    for (const Claims town : {Claims::kMainTown, Claims::kLoneTown}) {
      const SiteIndex claim = terrain.claims(town, {.country = country}).draw(dice);
      EXPECT_EQ(world.sites()[claim].place.country, country);
      EXPECT_GT(world.km(claim, terrain.hideout_for(claim)), kFalseClaimKm);
    }
  }
}

TEST(Terrain, EveryKindOfHostMakesAFalseClaimAndStays) {
  const SimulatedNetwork network(climate_named("usual", 1), kRelays);
  const World& world = *network.scenario().world;
  const Terrain terrain(world, network.scenario().cast);
  const Lottery claims = terrain.claims(Claims::kRegion, plot_from("country=DE region-km=300"));
  Dice dice{1};
  std::map<Hosts, double> farthest_km;
  for (std::uint32_t relay = 0; relay < 100; ++relay) {
    const SiteIndex claim = claims.draw(dice);
    for (const Hosts hosts : {Hosts::kEdge, Hosts::kAnywhere}) {
      const SiteIndex host = terrain.host_for(relay, claim, hosts);
      EXPECT_EQ(terrain.host_for(relay, claim, hosts), host);
      EXPECT_GT(world.km(claim, host), kHideoutKm);
      farthest_km[hosts] = std::max(farthest_km[hosts], world.km(claim, host));
    }
  }
  EXPECT_LT(farthest_km[Hosts::kEdge], 1300);
  EXPECT_GT(farthest_km[Hosts::kAnywhere], 5000);
}

TEST(Terrain, RemotePlacesAreInDifferentCountries) {
  const SimulatedNetwork network(climate_named("usual", 1), kRelays);
  const World& world = *network.scenario().world;
  const Lottery claims = Terrain(world, network.scenario().cast).claims(Claims::kRemote, {});
  Dice dice{1};
  std::map<Country, SiteIndex> places;
  for (int draw = 0; draw < 1000; ++draw) {
    const SiteIndex site = claims.draw(dice);
    EXPECT_EQ(places.try_emplace(world.sites()[site].place.country, site).first->second, site);
  }
  EXPECT_EQ(places.size(), kRemotePlaces);
}

TEST(Terrain, ASiteAsideIsAsFarAsAskedAndNeverTheMainTown) {
  const SimulatedNetwork network(climate_named("usual", 1), kRelays);
  const World& world = *network.scenario().world;
  const Terrain terrain(world, network.scenario().cast);
  const Plot plot = plot_from("country=DE");
  const SiteIndex town = terrain.sites_of(Claims::kMainTown, plot).front();
  Dice dice{1};
  EXPECT_NEAR(world.km(town, terrain.claims_aside(plot.country, 400).draw(dice)), 300, 100);
  EXPECT_NE(terrain.claims_aside(plot.country, 1).draw(dice), town);
}

TEST(SimulatedNetwork, ANewKeyStartsWithoutStanding) {
  SimulatedNetwork network(climate_named("usual", 1), kRelays);
  const Actor actor = network.scenario().cast[0];
  EXPECT_EQ(network.standing(network.join(actor)), Standing::of_founder());
  network.run_epoch({});
  EXPECT_EQ(network.standing(network.join(actor)), Standing{});
  network.replace(0, actor);
  EXPECT_EQ(network.standing(0), Standing{});
}

TEST(Arena, RefusesMoreThanFifteenPercentAndUnknownWorlds) {
  const Arena arena(climate_named("usual", 1), kRelays);
  EXPECT_EQ(arena.play({.liars = 60}).false_accepted.of, 60U);
  EXPECT_THROW(arena.play({.liars = 60, .decoys = 1}), Error);
  EXPECT_THROW(arena.play({.liars = 60, .planted = 1}), Error);
  EXPECT_THROW(climate_named("unusual", 1), Error);
}

// No rule can tell a clique where nobody honest lives from an honest remote town, so this has a price.
TEST(Price, TheWinReplaysAndOneLiarIsNotEnough) {
  const Arena arena(climate_named("usual", 1), kRelays);
  const std::optional<Win> win = cheapest_win(arena, plot_from("country=AU claims=lone-town"), Machines::kAbroad);
  ASSERT_TRUE(win);
  EXPECT_GT(win->plot.colluders(), 1U);
  EXPECT_TRUE(arena.play(plot_from(to_string(win->plot))).fools());
}

TEST(Evolve, FindsHarmWithinItsBudgetWhateverTheThreads) {
  const Arena arena(climate_named("usual", 1), kRelays);
  const Evolution evolution{.most_colluders = 40, .generations = 2, .brood = 8};
  const std::vector<Win> wins = evolve(arena, evolution, 1);
  const std::vector<Win> again = evolve(arena, evolution, 4);
  ASSERT_EQ(wins.size(), again.size());
  EXPECT_GT(wins.front().haul.false_accepted.some, 0U);
  for (std::size_t rank = 0; rank < wins.size(); ++rank) {
    EXPECT_EQ(wins[rank].plot, again[rank].plot);
    EXPECT_LE(wins[rank].plot.colluders(), 40U);
    EXPECT_EQ(arena.play(wins[rank].plot).false_accepted.some, wins[rank].haul.false_accepted.some);
  }
}

}  // namespace
}  // namespace driftway::search
