// The recipes of docs/operating.md, followed by what a node says of itself.
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace recipes_test {
namespace {

std::vector<HostedRelay>& relays_of(Machine& machine) { return machine.installation.settings.relays; }

void renumber(Scene& scene, Machine& machine, const Addresses& addresses) {
  HostedRelay& relay = relays_of(machine).front();
  machine.installation.addresses = relay.description.addresses = addresses;
  scene.list(relay);
}

// Members then evict no newcomer for its silence.
void run_with_few_reports(Scene& scene, std::uint32_t epochs) {
  scene.simulation.on_results = [](Machine& node, ProbeResults& results) {
    if (node.host != 0) results.relays.clear();
  };
  scene.run_epochs(epochs);
  scene.simulation.on_results = {};
}

bool has_a_seat(const Scene& scene, const HostedRelay& relay) {
  return std::ranges::count(scene.state().committee, relay.key.public_key(), &Entry::key) != 0;
}

bool is_removable(const Machine& machine, const PublicKey& key) { return machine.view().leaving.at(key).empty(); }

struct TakeInAJoiner : testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Version, TakeInAJoiner, kBothVersions, testing::PrintToStringParamName());

// Three nodes, of which each has f seats once a joiner has one. Under version 5, two of them must be 60% without it.
struct AddAnAbsentRelay : testing::TestWithParam<int> {
  const std::uint32_t seats = GetParam() == 4 ? 4 : 10;
  const Shape shape = on_version(GetParam(), {.honest_nodes = 3,
                                              .honest_relays = GetParam() == 4 ? 3U : 10U,
                                              .seats = seats,
                                              .term_epochs = 8,
                                              .recent_epochs = 2});
};
INSTANTIATE_TEST_SUITE_P(Version, AddAnAbsentRelay, kBothVersions, testing::PrintToStringParamName());

TEST_P(TakeInAJoiner, ANodeThatWasDownWhileTheRelayEnrolledAbstainsWithIt) {
  Scene scene(with_room_for_a_joiner(GetParam(), {.followers = 1}));
  scene.run_epochs(1);
  scene.faults.kill(scene.node(4), kUntilHealed);
  scene.start_joiner();
  ASSERT_TRUE(scene.simulation.run_until([&] { return !scene.node(5).view().seats.empty(); }, Seconds{1000}));
  scene.faults.take_in(scene.node(5), 0, scene.node(4), {});
  scene.run_to_close(Seconds{-1});
  ASSERT_EQ(scene.node(4).view().seats.size(), 1);
  EXPECT_FALSE(scene.node(4).view().voting);
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  EXPECT_TRUE(scene.node(4).view().voting);
}

TEST(TakeIn, AStoreThatWasPreparedAndNeverRanAbstainsWithAFoundersKey) {
  Scene scene({});
  Machine& spare = scene.simulation.add_machine(scene.simulation.population.empty_node());
  scene.simulation.run_for(Seconds{10});
  scene.faults.take_in(scene.node(0), 0, spare, kUntilHealed);
  scene.run_to_close(Seconds{-1});
  ASSERT_TRUE(spare.view().caught_up);
  EXPECT_FALSE(spare.view().voting);
  scene.run_epochs(2);
  EXPECT_FALSE(spare.holds_any_back());
}

TEST(TakeIn, TheTakersOwnSeatsGoOnVoting) {
  Scene scene({.honest_nodes = 3, .honest_relays = 7, .seats = 7});
  scene.run_epochs(2);
  scene.faults.take_in(scene.node(1), 0, scene.node(0), {});
  scene.run_epochs(2);
  EXPECT_TRUE(scene.last_sealed().statement->complete);
}

// The dead node's two seats may have voted unseen, so their keys are not enough. Its folder is.
TEST(TakeIn, ItEndsAStallAtAnyMomentOfTheVotingOnceTheFolderFollows) {
  int stalls = 0;
  for (Time offset{-50}; offset < Time{700}; offset += Time{75}) {
    SCOPED_TRACE(offset.count());
    Scene scene({.honest_nodes = 4, .honest_relays = 5, .followers = 1, .seats = 5});
    Machine& taker = scene.node(4);
    scene.run_epochs(1);
    scene.run_to_close(offset);
    scene.node(0).kill();
    const Disk folder = scene.node(0).disk;
    scene.simulation.run_for(Seconds{20});
    while (!relays_of(scene.node(0)).empty()) scene.faults.take_in(scene.node(0), 0, taker, kUntilHealed);
    try {
      scene.run_epochs(2);
    } catch (const Paused&) {
      ++stalls;
    }
    EXPECT_THAT(scene.node(1).view().waits_because, testing::HasSubstr("2 of the 5 seats lack their tickets"));
    taker.kill();
    taker.disk = folder;
    scene.simulation.checker.on_clone(scene.node(0), taker);
    scene.faults.lose_disk(taker, Loss::kDoubted, taker.disk);
    scene.faults.vouch_for(taker);
    EXPECT_NO_THROW(scene.run_epochs(3));
  }
  EXPECT_EQ(stalls, 10);
}

// Its first node is started again with the store that it had, and replays or skips. No block has a list of the key yet.
TEST_P(TakeInAJoiner, ARelayThatIsMovedBackAbstains) {
  for (const std::uint32_t recent_epochs : {48, 2}) {
    Scene scene(with_room_for_a_joiner(GetParam(), {.followers = 1, .term_epochs = 8, .recent_epochs = recent_epochs}));
    scene.run_epochs(1);
    scene.start_joiner();
    scene.run_epochs(2);
    scene.faults.take_in(scene.node(5), 0, scene.node(4), kUntilHealed);
    scene.run_epochs(5);
    scene.faults.take_in(scene.node(4), 0, scene.node(5), kUntilHealed);
    scene.run_to_close(Seconds{-1});
    ASSERT_TRUE(scene.node(5).view().caught_up);
    ASSERT_EQ(scene.node(5).view().seats.size(), 1);
    EXPECT_FALSE(scene.node(5).view().voting);
    scene.run_epochs(2);
    EXPECT_FALSE(scene.node(5).holds_any_back());
  }
}

TEST(TakeIn, ANewStoreForAFoundersKeyThatHasRunAbstains) {
  Scene scene({.honest_nodes = 12, .honest_relays = 12});
  const CommitteeKeys first = keys_of(scene.state().committee);
  scene.run_epochs(3);
  const auto is_newly_seated = [&](Machine& node) {
    const PublicKey& key = relays_of(node).front().key.public_key();
    return std::ranges::count(first, key) < std::ranges::count(scene.state().committee, key, &Entry::key);
  };
  const auto node = std::ranges::find_if(scene.simulation.machines, is_newly_seated);
  ASSERT_NE(node, scene.simulation.machines.end());
  node->kill();
  node->disk = {};
  node->prepare(Origin::kNew);
  scene.simulation.checker.on_recovery(*node);
  node->start();
  scene.run_to_close(Seconds{-1});
  ASSERT_TRUE(node->view().caught_up);
  EXPECT_FALSE(node->view().voting);
}

TEST(TakeIn, OnlyOneOfTwoNodesThatRunAKeyIsFreeInAnyEpoch) {
  Scene scene({.followers = 1, .term_epochs = 10});
  scene.run_epochs(1);
  const PublicKey key = relays_of(scene.node(4)).emplace_back(relays_of(scene.node(0)).front()).key.public_key();
  scene.simulation.checker.on_rollback(scene.node(0));
  scene.node(4).restart();
  for (int epoch = 0; epoch < 6; ++epoch) {
    scene.run_epochs(1);
    EXPECT_TRUE(scene.node(0).holds_back(key) || scene.node(4).holds_back(key));
  }
}

// In one world the node lost power, and in the other it is paused and has a clone. The node that starts has the same
// disk and hears the same two seats, which need its vote.
TEST(TakeIn, ACloneVotesWhereANodeThatLostPowerMust) {
  for (const bool is_cloned : {false, true}) {
    Scene scene({});
    scene.run_epochs(1);
    scene.simulation.run_for(Seconds{10});
    scene.faults.kill(scene.node(1), kUntilHealed);
    Machine* started = &scene.node(0);
    if (is_cloned) {
      scene.faults.pause(scene.node(0), kUntilHealed);
      Installation copy = scene.node(0).installation;
      copy.accepts_links = false;
      started = &scene.simulation.add_machine(copy);
      started->disk = scene.node(0).disk;
      scene.simulation.checker.on_clone(scene.node(0), *started);
    }
    started->lose_power();
    started->start();
    const Epoch open = scene.open_epoch();
    scene.run_to_close(Seconds{60});
    EXPECT_GT(scene.open_epoch(), open) << is_cloned;
    EXPECT_FALSE(started->holds_any_back()) << is_cloned;
  }
}

TEST(AddARelay, ItVotesFromTheFirstEpochOfItsSeat) {
  Scene scene({.seats = 9});
  scene.run_epochs(1);
  for (int added = 0; added < 3; ++added) {
    scene.list(relays_of(scene.node(0))
                   .emplace_back(scene.simulation.population.new_relay(scene.node(0).installation.addresses)));
  }
  scene.node(0).restart();
  scene.run_epochs(1);
  ASSERT_EQ(scene.state().roster.size(), 7);
  EXPECT_FALSE(scene.node(0).holds_any_back());
}

TEST(AddARelay, ItIsFreedThoughAnotherIsAddedInThatEpoch) {
  Scene scene({.seats = 9});
  scene.run_epochs(1);
  Machine& node = scene.node(0);
  for (int added = 0; added < 2; ++added) {
    scene.list(relays_of(node).emplace_back(scene.simulation.population.new_relay(node.installation.addresses)));
    node.restart();
    scene.simulation.run_for(Seconds{10});
  }
  scene.run_epochs(1);
  ASSERT_EQ(scene.state().roster.size(), 6);
  EXPECT_FALSE(node.holds_any_back());
}

TEST_P(AddAnAbsentRelay, ItVotesThoughItSkippedTheBlockOfItsEnrolment) {
  Scene scene(shape);
  scene.run_epochs(1);
  scene.node(2).kill();
  scene.start_joiner();
  scene.simulation.run_for(Seconds{20});
  scene.node(3).kill();
  run_with_few_reports(scene, 7);
  ASSERT_EQ(scene.state().committee.size(), seats);
  ASSERT_TRUE(has_a_seat(scene, relays_of(scene.node(3)).front()));
  scene.run_to_close(Seconds{30});
  scene.node(3).start();
  scene.run_epochs(2);
}

TEST_P(AddAnAbsentRelay, ItVotesThoughItSkippedTheBlockOfItsEnrolmentAndHasANewAddress) {
  Scene scene(shape);
  scene.run_epochs(1);
  scene.node(2).kill();
  scene.start_joiner();
  scene.simulation.run_for(Seconds{20});
  scene.node(3).kill();
  run_with_few_reports(scene, 7);
  ASSERT_EQ(scene.state().committee.size(), seats);
  ASSERT_TRUE(has_a_seat(scene, relays_of(scene.node(3)).front()));
  renumber(scene, scene.node(3), scene.simulation.population.new_addresses(kIpv4));
  scene.node(3).start();
  scene.run_epochs(2);
}

TEST(ChangeAnAddress, AMemberThatSkipsTheBlockOfItsMoveAndGoesBackVotes) {
  Scene scene({.term_epochs = 20, .recent_epochs = 2});
  Machine& mover = scene.node(3);
  const Addresses first = mover.installation.addresses;
  scene.run_epochs(1);
  mover.kill();
  renumber(scene, mover, scene.simulation.population.new_addresses(kIpv4));
  mover.start();
  scene.simulation.run_for(Seconds{20});
  mover.kill();
  scene.run_epochs(6);
  ASSERT_NE(scene.enrolled(relays_of(mover).front().description.id)->entry.description.addresses, first);
  scene.node(2).kill();
  renumber(scene, mover, first);
  mover.start();
  scene.run_epochs(2);
}

TEST(ChangeAnAddress, AMemberThatSkipsTheBlockOfItsMoveAndMovesAgainLosesNoVote) {
  Scene scene({.term_epochs = 20, .recent_epochs = 2});
  Machine& mover = scene.node(3);
  const std::string id = relays_of(mover).front().description.id;
  const auto move = [&] {
    renumber(scene, mover, scene.simulation.population.new_addresses(kIpv4));
    mover.start();
  };
  scene.run_epochs(1);
  mover.kill();
  move();
  scene.simulation.run_for(Seconds{20});
  mover.kill();
  scene.run_epochs(6);
  ASSERT_EQ(scene.enrolled(id)->entry.description.addresses, mover.installation.addresses);
  move();
  scene.run_epochs(3);
  EXPECT_EQ(scene.enrolled(id)->entry.description.addresses, mover.installation.addresses);
}

// A third of the seats are lost, so the log needs the joiner's.
TEST_P(AddAnAbsentRelay, ItMakesUpForALostDiskThoughItSkippedTheBlockOfItsEnrolment) {
  Scene scene(shape);
  scene.run_epochs(1);
  scene.start_joiner();
  scene.simulation.run_for(Seconds{20});
  scene.node(3).kill();
  run_with_few_reports(scene, 7);
  ASSERT_EQ(scene.state().committee.size(), seats);
  ASSERT_TRUE(has_a_seat(scene, relays_of(scene.node(3)).front()));
  scene.node(3).start();
  scene.simulation.run_for(Seconds{20});
  scene.faults.lose_disk(scene.node(1), Loss::kEmptied, {});
  EXPECT_NO_THROW(scene.run_epochs(2));
}

// Its seats are over f, so it would copy votes, but for the dead seat. Its slow jobs let the first view time out.
TEST_P(AddAnAbsentRelay, SeveralVoteThoughTheySkippedTheBlockOfTheirEnrolment) {
  const std::uint32_t all = GetParam() == 4 ? 7 : 20;
  Scene scene(on_version(GetParam(), {.honest_relays = GetParam() == 4 ? 4 : all,
                                      .followers = 1,
                                      .seats = all,
                                      .term_epochs = 8,
                                      .recent_epochs = 2}));
  Machine& node = scene.node(4);
  scene.run_epochs(1);
  scene.node(3).kill();
  for (int added = 0; added < 3; ++added) {
    scene.list(relays_of(node).emplace_back(scene.new_joiner(node.installation.addresses)));
  }
  node.restart();
  scene.simulation.run_for(Seconds{20});
  node.kill();
  run_with_few_reports(scene, 7);
  ASSERT_EQ(scene.state().committee.size(), all);
  scene.run_to_close(Seconds{30});
  node.extra_job_time = Seconds{30};
  node.start();
  scene.simulation.run_for(Seconds{100});
  node.extra_job_time = {};
  scene.run_epochs(2);
}

// Three joiners on one node, which would be too many dead seats. They leave in each epoch of a term in turn.
TEST(Leave, TheLogGoesOnIfTheNodeStopsAsSoonAsItSaysThatItMay) {
  for (std::uint32_t wait = 0; wait < 5; ++wait) {
    Scene scene({.followers = 1, .seats = 9, .term_epochs = 4});
    Machine& node = scene.node(4);
    scene.run_epochs(1);
    for (int added = 0; added < 3; ++added) {
      scene.list(relays_of(node).emplace_back(scene.simulation.population.new_relay(node.installation.addresses)));
    }
    node.restart();
    scene.simulation.run_for(Seconds{20});
    scene.run_epochs(wait);
    for (HostedRelay& relay : relays_of(node)) relay.leaving = true;
    node.restart();
    const auto has_left = [&](const HostedRelay& relay) { return is_removable(node, relay.key.public_key()); };
    ASSERT_TRUE(scene.simulation.run_until([&] { return std::ranges::all_of(relays_of(node), has_left); },
                                           10 * scene.simulation.shape.epoch_length));
    node.kill();
    scene.run_epochs(5);
    EXPECT_EQ(scene.state().roster.size(), 4);
    EXPECT_EQ(scene.state().committee.size(), 4);
  }
}

TEST(Leave, AJoinerThatHasLostItsRequestWaitsForTheBlockThatMayHoldIt) {
  Scene scene({});
  scene.run_epochs(1);
  scene.list(scene.start_newcomer());
  scene.simulation.run_for(Seconds{20});
  Machine& node = scene.node(4);
  relays_of(node).front().leaving = true;
  scene.faults.lose_disk(node, Loss::kEmptied, {});
  const PublicKey key = relays_of(node).front().key.public_key();
  scene.simulation.run_for(Seconds{3});
  ASSERT_TRUE(scene.simulation.run_until([&] { return is_removable(node, key); }, Seconds{1000}));
  EXPECT_GT(scene.open_epoch(), Epoch{2});
  EXPECT_EQ(scene.state().roster.size(), 4);
}

TEST(Leave, ALeaverThatSealsTheHandoverAloneWaitsUntilTheOthersHaveIt) {
  Scene scene({.honest_nodes = 2, .honest_relays = 4, .seats = 4});
  Machine& leaver = scene.node(0);
  scene.faults.take_in(scene.node(1), 0, leaver, {});
  scene.run_epochs(3);
  for (HostedRelay& relay : relays_of(leaver)) relay.leaving = true;
  leaver.restart();
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-1});
  scene.faults.partition({{{0, 1}}}, kUntilHealed);
  scene.simulation.run_for(Seconds{60});
  const PublicKey key = relays_of(leaver).front().key.public_key();
  ASSERT_EQ(leaver.view().epoch, Epoch{6});
  ASSERT_TRUE(leaver.view().seats.empty());
  EXPECT_FALSE(is_removable(leaver, key));
  scene.faults.heal();
  EXPECT_TRUE(scene.simulation.run_until([&] { return is_removable(leaver, key); }, Seconds{400}));
}

TEST(ChangeAKey, TheOldOneBecomesRemovableThoughTheNodeAlwaysHasASeat) {
  Scene scene({});
  scene.run_epochs(1);
  std::vector<HostedRelay>& relays = relays_of(scene.node(3));
  const HostedRelay old = relays.front();
  relays.front().leaving = true;
  scene.list(relays.emplace_back(scene.simulation.population.new_key(old.description.id), old.description));
  scene.node(3).restart();
  ASSERT_TRUE(scene.simulation.run_until([&] { return is_removable(scene.node(3), old.key.public_key()); },
                                         5 * scene.simulation.shape.epoch_length));
  relays.erase(relays.begin());
  scene.node(3).restart();
  scene.node(0).kill();  // A dead seat would now stop the log.
  scene.run_epochs(2);
  EXPECT_NE(scene.enrolled(old.description.id)->standing, KeptStanding{});
}

}  // namespace
}  // namespace recipes_test
}  // namespace driftway::sim
