#include "lab/world/world.h"

#include <gtest/gtest.h>

#include <map>

#include "geo/latency_model.h"
#include "geo/zone_map.h"
#include "lab/world/accuracy.h"

namespace driftway {
namespace {

TEST(World, HasSeventyUnevenCountriesWithEverySiteInsideItsOwn) {
  const World world({});
  std::map<Country, double> shares;
  for (const Site& site : world.sites()) {
    EXPECT_TRUE(in_country(site.place)) << site.place.country.text();
    if (site.share > 0) shares[site.place.country] += site.share;
  }
  EXPECT_EQ(shares.size(), 70);
  EXPECT_NEAR((shares[{{'D', 'E'}}]), 0.244, 0.005);
  EXPECT_NEAR((shares[{{'I', 'S'}}]), 0.0065, 0.0005);
}

TEST(World, IsAFunctionOfItsSeed) {
  const World world({.seed = 7});
  EXPECT_EQ(world.route_ms(3, 900), World({.seed = 7}).route_ms(900, 3));
  EXPECT_NE(world.route_ms(3, 900), World({.seed = 8}).route_ms(3, 900));
}

TEST(World, RoutesObeyPhysicsAndAgreeWithTheFittedModel) {
  const World world({});
  const LatencyModel model = LatencyModel::built_in();
  Dice dice{1};
  Proportion slower_than_typical;
  for (int pair = 0; pair < 20'000; ++pair) {
    const SiteIndex a = dice.below(world.sites().size());
    const SiteIndex b = dice.below(world.sites().size());
    const Kilometres apart{static_cast<std::int32_t>(world.km(a, b))};
    const Microseconds time{std::llround(world.route_ms(a, b) * 1000)};
    ASSERT_GT(time, fibre_time(apart));
    slower_than_typical.count(time > model.at(apart).typical);
  }
  EXPECT_NEAR(slower_than_typical.share(), 0.5, 0.07);
}

}  // namespace
}  // namespace driftway
