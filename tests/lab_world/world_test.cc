#include "lab/world/world.h"

#include <gtest/gtest.h>

#include <set>

#include "files/csv_writer.h"
#include "files/whole_file.h"
#include "geo/latency_model.h"
#include "geo/zone_map.h"
#include "lab/world/play.h"

namespace driftway {
namespace world_test {
namespace {

std::vector<Placement> volunteers_of(const World& world, std::size_t count) {
  Dice dice{1};
  return world.volunteers(count, dice);
}

std::map<SiteIndex, int> crowds_of(const World& world) {
  std::map<SiteIndex, int> crowds;
  for (const Placement& machine : volunteers_of(world, 7650)) ++crowds[machine.site];
  return crowds;
}

TEST(World, HasAboutSeventyCountriesAndEveryMachineInItsOwn) {
  const World world(1, {});
  std::set<Country> countries;
  for (const Placement& machine : volunteers_of(world, 9000)) {
    countries.insert(world.place(machine.site).country);
    ASSERT_TRUE(in_country({world.place(machine.site).country, machine.position}));
  }
  EXPECT_NEAR(countries.size(), 70, 8);
}

TEST(World, RoundTripsAreSymmetricSlowerThanLightAndTheSameForTheSameKey) {
  const World world(7, {});
  const World again(7, {});
  const std::vector<Placement> machines = volunteers_of(world, 100);
  for (const Placement& a : machines) {
    for (const Placement& b : machines) {
      const double ms = world.rtt_ms(a, b, Epoch{3});
      ASSERT_GT(ms, world.light_ms(a.site, b.site));
      ASSERT_EQ(ms, again.rtt_ms(b, a, Epoch{3}));
    }
  }
  EXPECT_NE(World(8, {}).shares(), world.shares());
}

constexpr std::string_view kTroubles[] = {"transit", "backhauled", "slowed", "evening", "starved", "drift"};

TEST(World, EachTroubleSlowsSomePairsBothWaysAndSpeedsUpNone) {
  const World calm(7, {});
  const std::vector<Placement> machines = volunteers_of(calm, 100);
  for (const std::string_view trouble : kTroubles) {
    const World world(7, {{std::string(trouble), "0.2"}});
    Proportion slowed;
    for (const Epoch epoch : {Epoch{1}, Epoch{7}, Epoch{13}, Epoch{19}}) {
      for (const Placement& a : machines) {
        for (const Placement& b : machines) {
          const double ms = world.rtt_ms(a, b, epoch);
          ASSERT_EQ(ms, world.rtt_ms(b, a, epoch)) << trouble;
          ASSERT_GE(ms, calm.rtt_ms(a, b, epoch)) << trouble;
          slowed.count(ms > calm.rtt_ms(a, b, epoch) + 0.5);
        }
      }
    }
    EXPECT_GT(slowed.some, 0) << trouble;
    EXPECT_LT(slowed.share(), 0.6) << trouble;
  }
}

TEST(World, ChangesThatShareOfItsRoutesInAnEpoch) {
  const World world(7, {{"rerouted", "0.1"}});
  const std::vector<Placement> machines = volunteers_of(world, 200);
  Proportion changed;
  for (const Placement& a : machines) {
    for (const Placement& b : machines) changed.count(world.path_ms(a, b, Epoch{3}) != world.path_ms(a, b, Epoch{4}));
  }
  EXPECT_NEAR(changed.share(), 0.1, 0.02);
}

// The two were fitted apart, on the same anchors.
TEST(World, HalfOfItsRoutesAreQuickerThanTheModelsTypicalOne) {
  const World world(1, {{"stretch", "1"}});
  const LatencyModel model = LatencyModel::built_in();
  Proportion quick;
  for (SiteIndex a = 0; a < world.size(); ++a) {
    for (SiteIndex b = 0; b < a; ++b) {
      quick.count(time_of_ms(world.route_ms(a, b)) < model.at({static_cast<std::int32_t>(world.km(a, b))}).typical);
    }
  }
  EXPECT_NEAR(quick.share(), 0.5, 0.07);
}

TEST(World, CanHaveOneHugeHubOrOnlyFiveCities) {
  EXPECT_EQ(crowds_of(World(1, {{"cities", "5"}})).size(), 5);
  const std::map<SiteIndex, int> crowds = crowds_of(World(1, {{"hub", "0.19"}}));
  EXPECT_GT(std::ranges::max_element(crowds, {}, [](const auto& site) { return site.second; })->second, 1400);
}

// Hosts at every tenth site of a drawn world, of which each has times to the next `partners`.
MeshFiles mesh_files_of(const World& world, const std::string& name, std::uint32_t partners) {
  StudyRoster hosts;
  CsvWriter rtts;
  rtts.row({"from", "to", "rtt_ms"});
  for (SiteIndex a = 0; a < world.size(); a += 10) {
    hosts.ids.push_back(std::to_string(a));
    hosts.claims.push_back(world.place(a));
    for (SiteIndex b = a + 10; b < world.size() && b <= a + 10 * partners; b += 10) {
      if (a + b > 10) rtts.row({std::to_string(a), std::to_string(b), fmt::to_string(world.route_ms(a, b))});
    }
  }
  const MeshFiles files{::testing::TempDir() + name + "-hosts.csv", ::testing::TempDir() + name + "-rtts.csv"};
  write_file_atomically(files.hosts, roster_csv(hosts));
  write_file_atomically(files.rtts, rtts.take());
  return files;
}

TEST(World, TakesItsRoutesFromADenseMeshAndFillsItsGaps) {
  const World source(1, {});
  const std::shared_ptr<const Routes> mesh = mesh_files_of(source, "dense", source.size()).read();
  EXPECT_TRUE(std::ranges::all_of(mesh->rtt_ms, [](float ms) { return std::isfinite(ms); }));

  const World world(2, {{"routes", "measured"}, {"stretch", "1"}}, mesh.get());
  EXPECT_GT(world.size(), mesh->sites.size());  // It has small towns too.
  EXPECT_EQ(world.place(0), source.place(0));
  EXPECT_NEAR(world.route_ms(0, mesh->sites.size() - 1), mesh->between(0, mesh->sites.size() - 1), 0.01);

  EXPECT_THROW(mesh_files_of(source, "sparse", 20).read(), Error);
}

}  // namespace
}  // namespace world_test
}  // namespace driftway
