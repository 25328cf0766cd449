// Many roster changes at once.
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace floods_test {
namespace {

void add_joiners(Scene& scene, Machine& node, int count) {
  Installation& own = node.installation;
  std::shared_ptr<const Directory> directory = own.directory;
  for (int added = 0; added < count; ++added) {
    directory = with_listing(*directory,
                             own.settings.relays.emplace_back(scene.simulation.population.new_relay(own.addresses)));
  }
  for (Machine& machine : scene.simulation.machines) machine.set_directory(directory);
  node.restart();
}

// For each of twenty ids the old key departs while a new one enrols elsewhere, and a pool keeps whichever came first.
void make_rival_requests(Scene& scene) {
  for (Host host = 0; host < 20; ++host) {
    HostedRelay& old = scene.node(host).installation.settings.relays[0];
    old.leaving = true;
    Installation& other = scene.node((host + 10) % 20).installation;
    Description description = old.description;
    description.addresses = other.addresses;
    scene.list(other.settings.relays.emplace_back(scene.simulation.population.new_key(description.id), description));
  }
}

TEST(Floods, OfJoinsClearByTheRostersSizeAndHoldUpNoRelayOfTheRoster) {
  Scene scene({.honest_nodes = 8,
               .honest_relays = 640,
               .followers = 1,
               .seats = 16,
               .epoch_length = Seconds{600},
               .most_newcomers = 215});
  scene.run_epochs(1);
  add_joiners(scene, scene.node(8), 215);  // A third of the roster, as in Tor's largest hour.
  scene.run_epochs(1);
  EXPECT_EQ(scene.state().roster.size(), 680);
  Description& moved = scene.node(0).installation.settings.relays[0].description;
  ++moved.claim.position.latitude_tenths;
  scene.node(0).restart();
  scene.run_epochs(1);
  EXPECT_EQ(scene.enrolled(moved.id)->entry.description, moved);
  scene.run_epochs(4);
  EXPECT_EQ(scene.state().roster.size(), 855);
}

TEST(Floods, DoNotMakeMembersSendEachOtherTheSameNames) {
  const auto bytes_after_the_close = [](int joins) {
    Scene scene({.honest_nodes = 16,
                 .honest_relays = 64,
                 .followers = 1,
                 .seats = 64,
                 .epoch_length = Seconds{600},
                 .most_changes = 200,
                 .most_newcomers = 200});
    scene.run_epochs(1);
    add_joiners(scene, scene.node(16), joins);
    const auto received = [&] {
      std::uint64_t bytes = 0;
      for (Host host = 0; host < 16; ++host) bytes += scene.node(host).view().counters["peer_received_bytes"];
      return bytes / 16;
    };
    scene.run_to_close(Seconds{-5});
    const std::uint64_t before = received();
    scene.run_epochs(1);
    return received() - before;
  };
  constexpr std::size_t kNamesBytes = 200 * 12;
  EXPECT_LT(bytes_after_the_close(200), bytes_after_the_close(0) + 10 * kNamesBytes);  // Sixty lists come.
}

TEST(Floods, OfColludersChangesGoToTheBack) {
  Scene scene({.honest_nodes = 6,
               .honest_relays = 68,
               .colluding_nodes = 1,
               .colluding_relays = 12,
               .seats = 19,
               .most_changes = 2},
              {{Trick::kFillQueue}});
  scene.run_epochs(7);  // Each of them has had a turn.
  for (Host host = 0; host < 3; ++host) {
    Description& moved = scene.node(host).installation.settings.relays[0].description;
    ++moved.claim.position.latitude_tenths;
    scene.node(host).restart();
    scene.run_epochs(1);
    EXPECT_EQ(scene.last_sealed().block->body[Section::kChanges].size(), 2);
    EXPECT_EQ(scene.enrolled(moved.id)->entry.description, moved);
  }
}

TEST(Floods, OfRivalRequestsForOneSlotCostNoView) {
  Scene scene(
      {.honest_nodes = 20, .honest_relays = 200, .seats = 31, .epoch_length = Seconds{600}, .most_changes = 20});
  scene.run_epochs(1);
  make_rival_requests(scene);
  for (Machine& machine : scene.simulation.machines) machine.restart();
  scene.run_epochs(1);
  std::uint64_t fetched = 0;
  for (Machine& machine : scene.simulation.machines) fetched += machine.view().counters["due_changes_fetched"];
  EXPECT_GT(fetched, 0);
  EXPECT_EQ(scene.last_sealed().block->body[Section::kChanges].size(), 20);
  EXPECT_EQ(scene.node(0).disk.load<Decision>(Table::kDecision, {1})->view, View{0});
}

// Its node sets aside only a few of the joins that its directory lacks.
TEST(Floods, ALeaderFetchesTheDueJoinsThatItsPoolLacks) {
  Scene scene({.honest_nodes = 8,
               .honest_relays = 1600,
               .followers = 1,
               .seats = 32,
               .epoch_length = Seconds{600},
               .most_changes = 1});
  scene.run_epochs(1);
  const Seat seat = scene.simulation.reference.open().context->leader({});
  Machine& leader = *std::ranges::find_if(
      scene.simulation.machines, [&](Machine& each) { return std::ranges::count(each.view().seats, seat) != 0; });
  const std::shared_ptr<const Directory> stale = leader.installation.directory;
  add_joiners(scene, scene.node(8), 60);
  leader.set_directory(stale);
  const std::uint64_t drafted = leader.view().counters["blocks_drafted"];
  scene.run_epochs(1);
  EXPECT_GT(scene.state().roster.size(), 1655);  // Two may meet in a slot.
  EXPECT_EQ(leader.disk.load<Decision>(Table::kDecision, {1})->view, View{0});
  EXPECT_GT(leader.view().counters["due_changes_fetched"], 0);
  EXPECT_EQ(leader.view().counters["blocks_drafted"], drafted + 1) << "it counted the lists again as it waited";
}

std::uint64_t sum_of(Scene& scene, const std::string& counter) {
  std::uint64_t sum = 0;
  for (Machine& machine : scene.simulation.machines) sum += machine.view().counters[counter];
  return sum;
}

// Rivals give every member a holding of its own. Half of them also have a row that the others lack.
TEST(Floods, OfJoinsCostAMemberLessThanAByteForEachNameOfEachList) {
  constexpr int kJoins = 600;
  const auto bytes_after_the_close = [](int joins) {
    Scene scene({.honest_nodes = 20,
                 .honest_relays = 200,
                 .followers = 1,
                 .seats = 100,
                 .epoch_length = Seconds{600},
                 .most_changes = 700,
                 .most_newcomers = 700});
    scene.run_epochs(1);
    make_rival_requests(scene);
    add_joiners(scene, scene.node(20), joins);
    const Addresses& somewhere = scene.node(20).installation.addresses;
    const auto newer =
        with_listing(*scene.node(0).installation.directory, scene.simulation.population.new_relay(somewhere));
    for (Host host = 0; host < 20; ++host) {
      if (host % 2 == 0) scene.node(host).set_directory(newer);
      scene.node(host).restart();
    }
    scene.run_to_close(Seconds{-5});
    const std::uint64_t before = sum_of(scene, "peer_received_bytes");
    scene.run_epochs(1);
    EXPECT_GT(scene.state().roster.size() + 30, 200 + joins);  // Some meet in a slot, and some have left.
    EXPECT_EQ(scene.decided_in({1}), View{0});
    EXPECT_EQ(sum_of(scene, "catalogues_fetched"), joins == 0 ? 0 : 20);
    return (sum_of(scene, "peer_received_bytes") - before) / 21;
  };
  EXPECT_LT(bytes_after_the_close(kJoins), bytes_after_the_close(0) + 100 * kJoins);
}

// Some also meet a row that never asks, and must not be kept out by it.
TEST(Floods, OfJoinsThatMeetInASlotLeaveEveryMemberWithTheSameOnes) {
  Scene scene({.honest_nodes = 8,
               .honest_relays = 32,
               .seats = 16,
               .epoch_length = Seconds{600},
               .most_changes = 800,
               .most_newcomers = 2000});
  scene.run_epochs(1);
  const Context& context = *scene.simulation.reference.open().context;
  Directory directory = *scene.node(0).installation.directory;
  std::map<std::uint32_t, int> asking;
  for (Host added = 0; added < 2000; ++added) {
    Installation& own = scene.node(added % 8).installation;
    const HostedRelay relay = scene.simulation.population.new_relay(own.addresses);
    directory.by_id[relay.description.id] = {relay.key.public_key(), own.addresses};
    if (added % 20 >= 7) continue;  // It never asks.
    own.settings.relays.push_back(relay);
    ++asking[change_slot(context, relay.description.id)];
  }
  ASSERT_LT(asking.size(), 700);
  for (Machine& machine : scene.simulation.machines) {
    machine.set_directory(std::make_shared<const Directory>(directory));
    machine.restart();
  }
  scene.run_epochs(1);
  const Body& body = scene.last_sealed().block->body;
  EXPECT_EQ(body[Section::kChanges].size(), asking.size());
  const auto first = body_of<List>(body[Section::kLists][0].bytes);
  for (const Part& list : body[Section::kLists]) EXPECT_TRUE(body_of<List>(list.bytes).changes == first.changes);
}

TEST(Floods, OfNamesThatColludersMakeUpStayOutOfTheBlock) {
  Scene scene({.honest_nodes = 9,
               .honest_relays = 9,
               .colluding_nodes = 1,
               .colluding_relays = 1,
               .seats = 10,
               .epoch_length = Seconds{600},
               .most_changes = 300},
              {{Trick::kFalseLists}});
  int led_by_the_honest = 0;
  for (int epoch = 0; epoch < 8; ++epoch) {
    scene.run_epochs(1);
    const Epoch last = scene.open_epoch() - 1;
    if (scene.views_led_by_colluders(last) != 0) continue;
    ++led_by_the_honest;
    EXPECT_EQ(scene.decided_in(last), View{0});
    for (const Part& list : scene.last_sealed().block->body[Section::kLists]) EXPECT_LT(list.bytes.size(), 200);
  }
  EXPECT_GT(led_by_the_honest, 4);
}

}  // namespace
}  // namespace floods_test
}  // namespace driftway::sim
