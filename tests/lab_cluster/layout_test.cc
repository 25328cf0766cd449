#include "lab/cluster/layout.h"

#include <gtest/gtest.h>

#include <set>

#include "lab/cluster/loopback_block.h"
#include "lab/cluster/node_folder.h"
#include "log/state.h"

namespace driftway::lab {
namespace layout_test {
namespace {

Plan plan_of(std::uint32_t relays, std::size_t nodes, bool uneven) {
  return {.relays = relays, .colluders = 0.15, .addresses = LoopbackBlock().addresses(nodes), .uneven = uneven};
}

TEST(Layout, DealsANodesAddressesToItsRelays) {
  Plan plan = plan_of(100, 4, false);
  plan.more_addresses = {"127.1.0.1", "127.1.0.2", "127.1.0.3", "127.1.0.4", "127.1.0.5"};
  const Layout layout(plan);
  std::set<Addresses> addresses;
  for (std::size_t place = 0; place < layout.machine(0).relays.size(); ++place) {
    const Description description = layout.description(0, place);
    addresses.insert(description.addresses);
    EXPECT_EQ(layout.relay_at(description.probe_endpoints().at(0)), layout.machine(0).relays[place]);
  }
  EXPECT_EQ(addresses.size(), 3);
}

TEST(Layout, GivesEveryRelayOneHostOnItsOwnSideAndOneEndpoint) {
  for (const std::size_t nodes : {2, 7, 99, 100}) {
    for (const bool uneven : {false, true}) {
      const Layout layout(plan_of(100, nodes, uneven));
      std::multiset<std::uint32_t> hosted;
      for (NodeIndex node = 0; node < nodes; ++node) {
        const Machine& machine = layout.machine(node);
        ASSERT_FALSE(machine.relays.empty());
        for (std::size_t place = 0; place < machine.relays.size(); ++place) {
          const std::uint32_t relay = machine.relays[place];
          hosted.insert(relay);
          EXPECT_EQ(layout.scenario().cast[relay].colludes, machine.colludes);
          EXPECT_EQ(layout.relay_at(layout.description(node, place).probe_endpoints().at(0)), relay);
        }
        EXPECT_EQ(layout.relay_at(layout.peer_endpoint(node)), std::nullopt);
      }
      EXPECT_EQ(hosted.size(), 100);
      EXPECT_EQ(std::set(hosted.begin(), hosted.end()).size(), 100);
    }
  }
}

TEST(Layout, DealsTheSeatsToAsManyMembersAsAreAskedFor) {
  Plan plan = plan_of(2000, 60, false);
  plan.seats = 64;
  plan.members = 50;
  plan.epoch_seconds = 60;
  const Layout layout(plan);
  std::set<NodeIndex> members;
  for (const Entry& seat : first_state(found_network(layout)->genesis).committee) {
    members.insert(layout.node_at(seat.description.probe_endpoints().at(0).ip).value());
  }
  EXPECT_NEAR(members.size(), 50, 2);
}

TEST(Layout, AJoinerStandsBesideAnHonestFounderAndFollowsAllInTheRoster) {
  Plan plan = plan_of(100, 7, false);
  plan.epochs = 2;
  plan.epoch_seconds = 60;
  plan.arrivals = {.without_probes = true, .joins_in = {1, 2}, .joins = 60};
  const Layout layout(plan);
  std::set<std::string> ids;
  for (NodeIndex node = 0; node < plan.nodes(); ++node) {
    const Machine& machine = layout.machine(node);
    for (std::size_t joiner = 0; joiner < machine.joiners.size(); ++joiner) {
      const Description description = layout.description(node, machine.relays.size() + joiner);
      const std::uint32_t founder = layout.relay_at(description.probe_endpoints().at(0)).value();
      EXPECT_FALSE(layout.scenario().cast[founder].colludes);
      EXPECT_EQ(description.claim, layout.scenario().claim(founder));
      ids.insert(description.id);
    }
  }
  ASSERT_EQ(ids.size(), 120);
  EXPECT_GT(*ids.begin(), found_network(layout)->genesis.founders.back().id());
}

TEST(Layout, UnevenPlacementHasAFewLargeMachinesAndManySmallOnes) {
  const Layout layout(plan_of(9000, 1000, true));
  std::vector<double> sizes(1000);
  for (NodeIndex node = 0; node < sizes.size(); ++node)
    sizes[node] = static_cast<double>(layout.machine(node).relays.size());
  EXPECT_LE(Spread::of(sizes).median, 4);
  EXPECT_GE(Spread::of(sizes).worst, 500);
  EXPECT_EQ(layout.victims(Epoch{1}, 0).size(), 100);
  EXPECT_NE(layout.victims(Epoch{1}, 0), layout.victims(Epoch{2}, 0));
}

TEST(Layout, GivesLoneRelaysANodeEachWithOrWithoutASeat) {
  Plan plan = plan_of(100, 12, true);
  plan.epoch_seconds = 60;
  plan.seats = 10;
  plan.lone_seats = 5;
  plan.lone_relays = 3;
  const Layout layout(plan);
  const Committee committee = first_state(found_network(layout)->genesis).committee;
  std::multiset<bool> seated;
  for (NodeIndex node = 0; node < plan.nodes(); ++node) {
    if (layout.machine(node).relays.size() > 1) continue;
    seated.insert(std::ranges::count(committee, layout.description(node, 0), &Entry::description) > 0);
  }
  EXPECT_EQ(seated.count(true), 5);
  EXPECT_EQ(seated.count(false), 3);

  plan.lone_relays = 6;  // The other relays need an honest node and a colluding one.
  EXPECT_THROW(Layout{plan}, Error);
}

TEST(Layout, RefusesMoreNodesThanRelays) { EXPECT_THROW(Layout(plan_of(5, 6, false)), Error); }

}  // namespace
}  // namespace layout_test
}  // namespace driftway::lab
