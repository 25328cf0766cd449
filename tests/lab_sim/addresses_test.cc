// A quorum that is up and can talk seals, however its nodes are addressed.
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace addresses_test {
namespace {

void stop_all_over_a_close(Scene& scene) {
  for (Machine& machine : scene.simulation.machines) machine.kill();
  scene.run_to_close(Seconds{10});
  for (Machine& machine : scene.simulation.machines) machine.start();
}

void expect_a_seal_soon(Scene& scene) {
  const Epoch stalled = scene.open_epoch();
  scene.simulation.run_for(Seconds{40});
  for (const Machine& machine : scene.simulation.machines) {
    EXPECT_GT(machine.view().epoch, stalled) << "node " << machine.host;
    EXPECT_TRUE(machine.view().caught_up) << "node " << machine.host;
  }
}

void move(Scene& scene, Host host, Families families = kIpv4) {
  Installation& moved = scene.node(host).installation;
  moved.addresses = scene.simulation.population.new_addresses(families);
  moved.settings.families = families;
  for (HostedRelay& relay : moved.settings.relays) {
    relay.description.addresses = moved.addresses;
    scene.list(relay);
  }
}

struct Layout {
  std::string name;
  Shape shape;
};
void PrintTo(const Layout& layout, std::ostream* out) { *out << layout.name; }

class Outage : public testing::TestWithParam<Layout> {};

TEST_P(Outage, IsOverWhenAllAreBack) {
  Scene scene(GetParam().shape);
  scene.run_epochs(1);
  stop_all_over_a_close(scene);
  expect_a_seal_soon(scene);
}

Shape seven_nodes_with(std::vector<Families> families, std::uint32_t closed) {
  Shape shape = seven_nodes();
  shape.families = std::move(families);
  shape.closed_nodes = closed;
  return shape;
}

const Shape kManyAddresses{
    .honest_nodes = 4, .honest_relays = 24, .seats = 24, .address_for_each_relay = true, .epoch_length = Seconds{240}};

INSTANTIATE_TEST_SUITE_P(
    Addresses, Outage,
    testing::Values(
        Layout{"many-for-each-node", kManyAddresses},
        Layout{"two-families", seven_nodes_with({kIpv4 | kIpv6, kIpv4, kIpv6, kIpv4, kIpv6, kIpv4, kIpv6}, 0)},
        Layout{"one-open-port", seven_nodes_with({kIpv4}, 6)},
        Layout{"closed-bridge", seven_nodes_with({kIpv4, kIpv6, kIpv4, kIpv6, kIpv4, kIpv6, kIpv4 | kIpv6}, 1)}));

TEST(Addresses, MembersOfTwoFamiliesSealThroughANodeWithoutASeat) {
  Scene scene({.families = {kIpv4, kIpv6}});
  Installation bridge = scene.simulation.population.empty_node(kIpv4 | kIpv6);
  scene.simulation.disturb(kUntilHealed);
  Machine& machine = scene.simulation.add_machine(bridge);
  machine.start();
  scene.simulation.run_for(Seconds{20});
  ASSERT_EQ(machine.view().peers, 4);
  EXPECT_TRUE(scene.simulation.run_until([&] { return scene.open_epoch() > Epoch{0}; }, Seconds{240}));
}

// Each half has links to members enough of its own, and the bridge is also needed for the reports and after a restart.
TEST(Addresses, AGoBetweenCarriesWholeEpochs) {
  Scene scene({.honest_nodes = 8, .honest_relays = 8, .seats = 8, .families = {kIpv4, kIpv6}});
  scene.simulation.disturb(kUntilHealed);
  scene.simulation.add_machine(scene.simulation.population.empty_node(kIpv4 | kIpv6)).start();
  scene.run_epochs(2);
  EXPECT_EQ(scene.record({1}).block->header.reports, 8);
  scene.run_to_close(Seconds{9});
  scene.node(8).restart();
  expect_a_seal_soon(scene);
}

// Otherwise views pass until a leader of the other half happens to make the same block.
TEST(Addresses, AGoBetweenHandsOnTheProposedBlock) {
  Scene scene({.families = {kIpv4, kIpv6}});
  scene.simulation.disturb(kUntilHealed);
  scene.simulation.add_machine(scene.simulation.population.empty_node(kIpv4 | kIpv6)).start();
  scene.run_epochs(3);
  for (const Epoch epoch : {Epoch{1}, Epoch{2}}) EXPECT_EQ(scene.decided_in(epoch), View{0});
}

TEST(Addresses, NobodyIsAGoBetweenWhileMembersCanLink) {
  Scene scene({.followers = 1});
  scene.node(0).kill();
  scene.run_epochs(3);
  for (Host host = 1; host < 5; ++host) EXPECT_EQ(scene.node(host).view().counters["epochs_with_go_betweens"], 0);
}

TEST(Addresses, TwoNodesKeepOneLinkHoweverManyTheyHave) {
  Scene scene(kManyAddresses);
  scene.run_epochs(1);
  const std::uint64_t opened = scene.count("links opened");
  scene.run_epochs(1);
  EXPECT_LE(scene.count("links opened") - opened, 24);
  scene.simulation.run_for(Seconds{20});
  for (const Machine& machine : scene.simulation.machines) EXPECT_EQ(machine.view().peers, 3);
}

TEST(Addresses, ANodeThatTheQuorumNeedsMovesWhileAllAreDown) {
  Scene scene({.honest_nodes = 3, .honest_relays = 9, .seats = 9, .epoch_length = Seconds{240}});
  scene.run_epochs(1);
  move(scene, 0);
  move(scene, 1);
  stop_all_over_a_close(scene);
  expect_a_seal_soon(scene);
}

TEST(Addresses, EveryNodeMovesAtOnce) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  for (Host host = 0; host < 7; ++host) move(scene, host);
  stop_all_over_a_close(scene);
  expect_a_seal_soon(scene);
}

TEST(Addresses, EveryNodeMovesToTheOtherFamily) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  for (Host host = 0; host < 7; ++host) move(scene, host, kIpv6);
  stop_all_over_a_close(scene);
  expect_a_seal_soon(scene);
}

TEST(Addresses, NodesThatAllMoveBeforeTheCloseHaveTheirReportsSaved) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  for (Host host = 0; host < 7; ++host) move(scene, host);
  for (Machine& machine : scene.simulation.machines) machine.restart();
  scene.run_to_close(Seconds{-5});
  for (const Machine& machine : scene.simulation.machines) EXPECT_EQ(machine.view().reports_held, 7);
}

// Each still answers at its old address.
void await_new_addresses(Scene& scene) {
  for (Machine& machine : scene.simulation.machines) {
    machine.installation.settings.relays.front().description.addresses =
        scene.simulation.population.new_addresses(kIpv4);
    machine.restart();
  }
}

TEST(Addresses, KeepersWhoseNewAddressesAreNotYetListedKeepTheirShares) {
  Scene scene({.honest_nodes = 14, .honest_relays = 14, .recent_epochs = 2});
  scene.run_epochs(3);
  await_new_addresses(scene);
  scene.run_epochs(8);
  for (const Machine& machine : scene.simulation.machines) EXPECT_TRUE(machine.disk.has(Table::kBlock, {1}));
}

// The mover accepts links but can dial nobody, so the link that the other dialled must do.
TEST(Addresses, ASeatThatIsDialledAtAnAddressWhichTheCommitteeLacksIsHeard) {
  Scene scene({.honest_nodes = 2, .closed_nodes = 1, .epoch_length = Seconds{240}});
  scene.run_epochs(1);
  move(scene, 0);
  scene.node(1).installation.settings.seeds = {
      scene.node(0).installation.settings.relays.front().description.peer_endpoint(kIpv4).value()};
  stop_all_over_a_close(scene);
  expect_a_seal_soon(scene);
}

// Two of four, so that the log needs them.
TEST(Addresses, NodesThatLoseOneFamilyGoOnOverTheOther) {
  for (const Families kept : {kIpv6, kIpv4}) {
    Scene scene({.followers = 1, .families = {kIpv4 | kIpv6}});
    scene.run_epochs(1);
    scene.simulation.disturb(kUntilHealed);
    for (const Host host : {0, 1, 4}) {
      scene.node(host).installation.routed = kept;
      scene.node(host).restart();
    }
    scene.run_epochs(2);
    scene.simulation.run_for(Seconds{20});
    for (const Machine& machine : scene.simulation.machines) EXPECT_EQ(machine.view().peers, 4);
  }
}

TEST(Addresses, ARestartedNodeWithOneLinkLearnsThatItIsLevel) {
  Scene scene(seven_nodes_with({kIpv4}, 6));
  scene.run_epochs(1);
  scene.node(6).restart();
  scene.simulation.run_for(Seconds{20});
  EXPECT_TRUE(scene.node(6).view().caught_up);
}

}  // namespace
}  // namespace addresses_test
}  // namespace driftway::sim
