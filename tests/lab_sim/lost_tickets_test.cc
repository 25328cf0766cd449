// What becomes of a network whose seats have lost their tickets.
#include <ranges>

#include "protocol/epoch/journal.h"
#include "tests/lab_sim/scene.h"
#include "tests/support/known_bug.h"

namespace driftway::sim {
namespace lost_tickets_test {
namespace {

void empty_disk(Scene& scene, Host host) { scene.faults.lose_disk(scene.node(host), Loss::kEmptied, {}); }

// As an operator would: only on the nodes that ask for it. Returns how many do.
std::size_t vouch_for_the_lost_disks(Scene& scene, std::size_t most = SIZE_MAX) {
  std::vector<Machine*> heirs = scene.simulation.honest_machines();
  const std::string advice = fmt::format("`--lost-before-close {}`", scene.open_epoch().value);
  std::erase_if(heirs,
                [&](const Machine* node) { return !node->is_up() || !node->view().waits_because.contains(advice); });
  for (Machine* node : heirs | std::views::take(std::min(most, heirs.size()))) scene.faults.vouch_for_the_loss(*node);
  return heirs.size();
}

// The stalled epoch is sealed in two minutes, no later one needs anybody's word, and every node gets its tickets.
void expect_the_log_to_go_on(Scene& scene) {
  const Epoch stalled = scene.open_epoch();
  ASSERT_TRUE(scene.simulation.run_until([&] { return scene.open_epoch() > stalled; }, kTimeToHeal));
  ASSERT_NO_THROW(scene.run_epochs(5));
  EXPECT_TRUE(scene.last_sealed().statement->complete);
  for (const Machine* node : scene.simulation.honest_machines()) EXPECT_FALSE(node->holds_any_back()) << node->host;
}

// Incoming seats draw 15 s before the close.
TEST(LostTickets, OfAWholeCommitteeJustBeforeTheHandoverStopNothing) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    for (const int seconds : {16, 15, 10, 5}) {
      SCOPED_TRACE(fmt::format("seed {}, {} s before the close", seed, seconds));
      Scene scene(
          on_version_4({.honest_nodes = 10, .honest_relays = 10, .seats = 4, .term_epochs = 3, .most_changes = 1}), {},
          seed);
      scene.run_epochs(2);
      scene.run_to_close(Seconds{-seconds});
      for (Host host = 0; host < 10; ++host) {
        if (scene.node(host).view().seats.empty()) empty_disk(scene, host);
      }
      scene.run_epochs(3);
      EXPECT_TRUE(scene.last_sealed().statement->complete);
    }
  }
}

// From version 5 on, as long as they are at most two fifths of the relays.
TEST(LostTickets, OfTheIncomingSeatsAloneStopNothing) {
  for (const int seconds : {16, 15, 10, 5}) {
    Scene scene({.honest_nodes = 10, .honest_relays = 10, .seats = 4, .term_epochs = 3}, {}, seconds);
    scene.run_epochs(2);
    scene.run_to_close(Seconds{-seconds});
    const CommitteeKeys incoming = scene.simulation.reference.open().context->next_keys;
    for (Machine& node : scene.simulation.machines) {
      const auto is_hosted = [&](const PublicKey& key) { return node.hosts(key); };
      if (node.view().seats.empty() && std::ranges::any_of(incoming, is_hosted)) empty_disk(scene, node.host);
    }
    scene.run_epochs(3);
    EXPECT_TRUE(scene.last_sealed().statement->complete) << seconds;
  }
}

// The four seats keep their disks.
struct LostDisksWithoutSeats : testing::TestWithParam<int> {
  LostDisksWithoutSeats() {
    scene.run_epochs(2);
    scene.simulation.disturb(kUntilHealed);
    others = scene.simulation.honest_machines();
    std::erase_if(others, [](const Machine* node) { return !node->view().seats.empty(); });
  }

  void lose_in_this_epoch(std::size_t first, std::size_t count) {
    scene.simulation.run_for(Seconds{10});
    for (Machine* node : std::span(others).subspan(first, count)) empty_disk(scene, node->host);
    scene.run_to_close(Seconds{30});
  }

  Scene scene{on_version(
      GetParam(),
      {.honest_nodes = 20, .honest_relays = 20, .seats = 4, .epoch_length = Seconds{240}, .term_epochs = 24})};
  std::vector<Machine*> others;
};
INSTANTIATE_TEST_SUITE_P(Version, LostDisksWithoutSeats, kBothVersions, testing::PrintToStringParamName());

TEST_P(LostDisksWithoutSeats, OfAQuarterOfTheRelaysInEachOfTwoEpochsStopNothing) {
  for (const std::size_t first : {0, 5}) lose_in_this_epoch(first, 5);
  EXPECT_EQ(scene.open_epoch(), Epoch{4});
  scene.run_epochs(2);
  EXPECT_TRUE(scene.last_sealed().statement->complete);
}

TEST_P(LostDisksWithoutSeats, OfTwoFifthsInEveryEpochStopNothing) {
  for (const std::size_t first : {0, 8, 0, 8}) lose_in_this_epoch(first, 8);
  EXPECT_EQ(scene.open_epoch(), Epoch{6});
  scene.run_epochs(2);
  EXPECT_TRUE(scene.last_sealed().statement->complete);
}

TEST_P(LostDisksWithoutSeats, OfTwoEpochsDoNotAddUpThoughEveryNodeThenLosesPower) {
  lose_in_this_epoch(0, 5);
  scene.run_to_close(Seconds{-160});
  for (Machine* node : std::span(others).subspan(5, 5)) empty_disk(scene, node->host);
  scene.simulation.run_for(Seconds{10});
  scene.faults.cut_all_power(Seconds{5});
  scene.run_epochs(1);
  EXPECT_EQ(scene.open_epoch(), Epoch{4});
}

TEST_P(LostDisksWithoutSeats, OfTwoEpochsDoNotAddUpThoughThePowerGoesJustAfterTheSeal) {
  scene.simulation.run_for(Seconds{10});
  for (Machine* node : std::span(others).first(5)) empty_disk(scene, node->host);
  scene.run_epochs(1);
  scene.simulation.run_for(Seconds{5});
  scene.faults.cut_all_power(Seconds{5});
  for (Machine* node : std::span(others).subspan(5, 5)) empty_disk(scene, node->host);
  scene.run_to_close(Seconds{60});
  EXPECT_EQ(scene.open_epoch(), Epoch{4});
}

// The block has their new tickets, so the old disks can no longer vote. They still speak for the epoch before.
TEST_P(LostDisksWithoutSeats, OfHalfTheRelaysPauseTheLogOnlyUntilTheOldOnesReturn) {
  scene.run_to_close(Seconds{-100});
  std::map<Machine*, Disk> old;
  for (Machine* node : std::span(others).first(5)) old[node] = node->disk;
  for (const auto& [node, disk] : old) empty_disk(scene, node->host);
  scene.run_to_close(Seconds{-2});
  for (Machine* node : std::span(others).subspan(5, 5)) empty_disk(scene, node->host);
  scene.run_epochs(1);
  scene.run_to_close(Seconds{120});
  ASSERT_EQ(scene.open_epoch(), Epoch{GetParam() == 4 ? 4U : 3U});
  for (const auto& [node, disk] : old) scene.faults.lose_disk(*node, Loss::kRolledBack, disk);
  scene.simulation.run_for(Seconds{60});
  EXPECT_GT(scene.open_epoch(), Epoch{3});
}

// The spares have drawn tickets, and are gone. Version 4 has gone on with those.
TEST_P(LostDisksWithoutSeats, ThatComeBackInPlaceOfTheirSparesEndThePauseForGood) {
  scene.simulation.run_for(Seconds{5});
  std::map<Machine*, Disk> old;
  for (Machine* node : std::span(others).first(15)) old[node] = node->disk;
  lose_in_this_epoch(0, 15);
  ASSERT_EQ(scene.open_epoch(), Epoch{GetParam() == 4 ? 3U : 2U});
  for (const auto& [node, disk] : old) scene.faults.lose_disk(*node, Loss::kRolledBack, disk);
  scene.simulation.run_for(5 * scene.simulation.shape.epoch_length);
  EXPECT_GE(scene.open_epoch(), Epoch{7});
}

// No member has seen the wait: the old disks are back just before the close, or the members were down.
TEST(LostDisks, ThatComeBackUnseenInPlaceOfTheirSparesKeepTheirTickets) {
  for (const int seconds : {-10, 60}) {
    Scene scene({.honest_nodes = 20, .honest_relays = 20, .seats = 4, .epoch_length = Seconds{240}, .term_epochs = 24});
    scene.run_epochs(2);
    scene.simulation.run_for(Seconds{5});
    std::map<Machine*, Disk> old;
    for (Machine* node : scene.simulation.honest_machines()) {
      if (node->view().seats.empty() && old.size() < 15) old[node] = node->disk;
    }
    for (const auto& [node, disk] : old) empty_disk(scene, node->host);
    scene.run_to_close(Seconds{seconds});
    for (Machine* node : scene.simulation.honest_machines()) {
      if (seconds > 0 && !node->view().seats.empty()) scene.faults.kill(*node, Seconds{20});
    }
    for (const auto& [node, disk] : old) scene.faults.lose_disk(*node, Loss::kRolledBack, disk);
    scene.simulation.run_for(5 * scene.simulation.shape.epoch_length);
    EXPECT_GE(scene.open_epoch(), Epoch{7}) << seconds;
  }
}

// The second quarter goes with the seal, and so cannot pledge early.
TEST(LostDisks, OfTwoEpochsDoNotAddUpThoughSomeGoBeforeTheyCanPledge) {
  Scene scene({.honest_nodes = 20, .honest_relays = 20, .seats = 4, .epoch_length = Seconds{240}, .term_epochs = 24});
  scene.run_epochs(2);
  std::vector<Machine*> lost = scene.simulation.honest_machines();
  std::erase_if(lost, [](const Machine* node) { return !node->view().seats.empty(); });
  scene.simulation.run_for(Seconds{10});
  for (const Machine* node : std::span(lost).first(5)) empty_disk(scene, node->host);
  scene.run_to_close(Seconds{-1});
  for (Machine* node : std::span(lost).subspan(5, 5)) node->lose_power();
  scene.run_epochs(1);
  for (const Machine* node : std::span(lost).subspan(5, 5)) empty_disk(scene, node->host);
  scene.run_to_close(kTimeToHeal);
  KNOWN_BUG("a-power-cut-loses-early-pledges", scene.open_epoch() > Epoch{3});
  EXPECT_EQ(vouch_for_the_lost_disks(scene), 10);
  expect_the_log_to_go_on(scene);
}

TEST_P(LostDisksWithoutSeats, OfHalfTheRelaysInOneEpochStopNothing) {
  lose_in_this_epoch(0, 10);
  scene.simulation.run_for(kTimeToHeal);
  if (GetParam() == 4) {
    EXPECT_GT(scene.open_epoch(), Epoch{2});
  } else {
    KNOWN_BUG("lost-disks-without-seats-stop-the-log", scene.open_epoch() > Epoch{2});
    EXPECT_THROW(scene.run_epochs(1), Paused);
  }
}

// Two heirs make the 60%, and the others need no word.
TEST(LostDisks, OfHalfTheRelaysStopTheLogOnlyUntilEnoughOperatorsVouch) {
  for (const std::size_t heirs : {2, 10}) {
    Scene scene({.honest_nodes = 20, .honest_relays = 20, .seats = 4, .epoch_length = Seconds{240}, .term_epochs = 24});
    scene.run_epochs(2);
    scene.simulation.run_for(Seconds{10});
    std::vector<Machine*> lost = scene.simulation.honest_machines();
    std::erase_if(lost, [](const Machine* node) { return !node->view().seats.empty(); });
    for (const Machine* node : std::span(lost).first(10)) empty_disk(scene, node->host);
    EXPECT_THROW(scene.run_epochs(1), Paused);
    EXPECT_EQ(vouch_for_the_lost_disks(scene, heirs), 10);
    expect_the_log_to_go_on(scene);
    EXPECT_EQ(scene.record({2}).block->header.reports, 20);
  }
}

// In epoch 0, in a term's last and in its first. The lost disks may have reported, and renewed their tickets.
TEST(LostDisks, OfThreeSeatsOfSevenStopTheLogOnlyUntilTheirOperatorsVouch) {
  for (const int version : {4, 5}) {
    for (const std::uint32_t epoch : {0, 2, 3}) {
      for (const int seconds : {-200, -10}) {
        SCOPED_TRACE(fmt::format("version {}, epoch {}, {} s from the close", version, epoch, seconds));
        Scene scene(on_version(version, seven_nodes()));
        scene.run_epochs(epoch);
        scene.run_to_close(Seconds{seconds});
        for (const Host host : {0, 1, 2}) empty_disk(scene, host);
        EXPECT_THROW(scene.run_epochs(1), Paused);
        EXPECT_EQ(vouch_for_the_lost_disks(scene), 3);
        expect_the_log_to_go_on(scene);
      }
    }
  }
}

// The backups are of the open epoch, so their stores get the word without having run, or drawn.
TEST(LostDisks, ThatHadRenewedTheirTicketsLeaveTheSeatsToTheirHeirs) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Scene scene(seven_nodes(), {}, seed);
    scene.run_epochs(2);
    scene.simulation.run_for(Seconds{5});
    const std::array backups{scene.node(0).disk, scene.node(1).disk, scene.node(2).disk};
    scene.run_to_close(Seconds{-10});
    for (const Host host : {0, 1, 2}) scene.node(host).lose_power();
    scene.run_to_close(Seconds{60});
    for (const Host host : {0, 1, 2}) {
      scene.faults.lose_disk(scene.node(host), Loss::kRestored, backups.at(host));
      scene.faults.vouch_for_the_loss(scene.node(host));
    }
    expect_the_log_to_go_on(scene);
  }
}

// The new disks hold this epoch's tickets, and lack the last one's, by which the gate counts.
TEST(LostDisks, OfTwoEpochsStopTheLogOnlyUntilTheirOperatorsVouch) {
  Scene scene({.honest_nodes = 20, .honest_relays = 20, .seats = 4, .epoch_length = Seconds{240}, .term_epochs = 24});
  scene.run_epochs(2);
  std::vector<Machine*> lost = scene.simulation.honest_machines();
  std::erase_if(lost, [](const Machine* node) { return !node->view().seats.empty(); });
  scene.simulation.run_for(Seconds{10});
  for (const Machine* node : std::span(lost).first(7)) empty_disk(scene, node->host);
  scene.run_to_close(Seconds{-2});
  for (Machine* node : std::span(lost).subspan(7, 5)) scene.faults.kill(*node, kUntilHealed);
  scene.run_epochs(1);
  scene.run_to_close(kTimeToHeal);
  ASSERT_EQ(scene.open_epoch(), Epoch{3});
  EXPECT_EQ(vouch_for_the_lost_disks(scene), 7);
  scene.simulation.run_for(kTimeToHeal);
  EXPECT_EQ(scene.open_epoch(), Epoch{4});
}

// The lost disks have reported in the stalled epoch, and their backups hold the same tickets.
TEST(LostDisks, LeaveReportsThatTheirHeirsTakeForNoTwins) {
  for (const Loss loss : {Loss::kEmptied, Loss::kDoubted}) {
    Scene scene({.honest_nodes = 10, .honest_relays = 10, .seats = 4, .epoch_length = Seconds{240}, .term_epochs = 24});
    scene.run_epochs(2);
    std::map<Machine*, Disk> backups;
    std::size_t seats = 0;
    for (Machine* node : scene.simulation.honest_machines()) {
      if (node->view().seats.empty() || ++seats <= 2) backups[node] = node->disk;
    }
    scene.run_to_close(Seconds{-10});
    for (const auto& [node, backup] : backups) node->lose_power();
    scene.run_to_close(Seconds{60});
    for (const auto& [node, backup] : backups) scene.faults.lose_disk(*node, loss, backup);
    scene.simulation.run_for(kTimeToHeal);
    EXPECT_EQ(vouch_for_the_lost_disks(scene), 8);
    scene.run_epochs(1);
    EXPECT_EQ(scene.last_sealed().block->header.reports, 10);
    for (const auto& [node, backup] : backups) {
      EXPECT_THAT(node->view().signed_elsewhere, testing::IsEmpty());
      EXPECT_FALSE(node->holds_any_back());
    }
  }
}

// The others have endorsed it, and so do not pledge for the next epoch.
TEST(LostDisks, HaveHeirsWithWhichARestartSucceedsThatFailedWithoutThem) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  for (const Host host : {0, 1, 2}) empty_disk(scene, host);
  EXPECT_THROW(scene.run_epochs(1), Paused);
  const RestartRecord record = scene.restarter.propose().value();
  scene.restarter.publish(record, scene.simulation.honest_machines());
  scene.simulation.run_for(kTimeToHeal);
  ASSERT_EQ(scene.node(6).view().restart.endorsed_percent, 57);
  EXPECT_EQ(vouch_for_the_lost_disks(scene), 3);
  scene.run_epochs(1);
  scene.run_to_close(kTimeToHeal);
  ASSERT_EQ(scene.open_epoch(), Epoch{3});
  scene.restarter.restart();
  EXPECT_NO_THROW(scene.run_epochs(3));
}

// All have pledged, so a node without a seat cannot tell why the log waits. A restart needs its voice.
TEST(LostDisks, AreOfferedTheWordThoughTheLogWaitsForDeadSeats) {
  Scene scene({.honest_nodes = 10, .honest_relays = 10, .seats = 4, .epoch_length = Seconds{240}, .term_epochs = 24});
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-10});
  std::size_t seats = 0;
  std::size_t others = 0;
  for (Machine* node : scene.simulation.honest_machines()) {
    if (node->view().seats.empty() ? ++others > 3 : ++seats > 2) continue;
    node->view().seats.empty() ? empty_disk(scene, node->host) : scene.faults.kill(*node, kUntilHealed);
  }
  scene.run_to_close(Seconds{30});
  EXPECT_EQ(vouch_for_the_lost_disks(scene), 0);  // A slow close takes that long too.
  scene.run_to_close(Seconds{90});
  EXPECT_EQ(vouch_for_the_lost_disks(scene), 3);
  scene.simulation.run_for(Seconds{30});
  scene.restarter.restart();
}

TEST(LostDisks, HaveHeirsThatCanRestartTheLog) {
  Scene scene({.honest_nodes = 20, .honest_relays = 20, .seats = 4, .epoch_length = Seconds{240}, .term_epochs = 24});
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  std::vector<Machine*> living = scene.simulation.honest_machines();
  std::erase_if(living, [&](Machine* node) {
    if (!node->view().seats.empty()) scene.faults.kill(*node, kUntilHealed);
    return !node->is_up();
  });
  for (const Machine* node : std::span(living).first(10)) empty_disk(scene, node->host);
  scene.run_to_close(Seconds{200});
  EXPECT_EQ(vouch_for_the_lost_disks(scene), 10);
  scene.simulation.run_for(Seconds{30});
  const RestartRecord record = scene.restarter.propose().value();
  scene.restarter.publish(record, living);
  EXPECT_TRUE(scene.simulation.run_until([&] { return scene.open_epoch() > record.first_epoch(); }, kTimeToHeal));
}

// Those seats have listed. Their heirs hear of that before they sign, which the checker would see.
TEST(LostDisks, ThatOutlivedTheCloseGetNoAdviceAndGiveUpAFalseWord) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-1});
  for (const Host host : {4, 5, 6}) scene.node(host).kill();
  scene.run_to_close(Seconds{30});
  empty_disk(scene, 0);
  scene.simulation.run_for(Seconds{120});
  EXPECT_THAT(scene.node(0).view().waits_because, testing::HasSubstr("its own among them"));
  ASSERT_EQ(vouch_for_the_lost_disks(scene), 0);
  scene.faults.vouch_for_the_loss(scene.node(0));
  scene.simulation.run_for(Seconds{60});
  EXPECT_TRUE(scene.node(0).holds_any_back());
}

TEST(LostDisks, AreVouchedForOnlyInTheStalledEpoch) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  const Machine& node = scene.node(0);
  const WallTime close = scene.state().closes_at;
  const auto refuses = [](const char* cause) { return testing::ThrowsMessage<Error>(testing::HasSubstr(cause)); };
  const auto word = [&](Epoch epoch, WallTime now) {
    return [=, &node] { inherit_tickets(*node.installation.network, node.disk, node.keys(), epoch, now); };
  };
  EXPECT_THAT(word({1}, close), refuses("gone on from epoch 1 to 2"));
  EXPECT_THAT(word({3}, close), refuses("yet to reach epoch 3"));
  EXPECT_THAT(word({2}, close - Seconds{1}), refuses("has not stalled"));
  EXPECT_NO_THROW(word({2}, close)());
}

// Why that takes an operator's word. The side with the seats and the new disks sees just what it does there.
TEST(LostTickets, OfHalfTheRelaysMayStillRestartTheLogElsewhereWithTheColluders) {
  Scene scene({.honest_nodes = 17,
               .honest_relays = 17,
               .colluding_nodes = 1,
               .colluding_relays = 3,
               .seats = 4,
               .epoch_length = Seconds{240},
               .term_epochs = 24});
  scene.adversary.pledges_for_all = scene.adversary.endorses_all = true;
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  std::vector<Machine*> old;
  Cut cut;
  for (Machine* node : scene.simulation.honest_machines()) {
    const bool is_taken_for_lost = node->view().seats.empty() && old.size() < 10;
    if (is_taken_for_lost) old.push_back(node);
    Machine& beside_the_seats = is_taken_for_lost ? scene.simulation.add_machine(node->installation) : *node;
    cut.sides[beside_the_seats.host] = 1;
  }
  scene.faults.partition(cut, kUntilHealed);
  for (const auto& [host, side] : cut.sides) {
    if (!scene.node(host).is_up()) empty_disk(scene, host);
  }
  scene.run_to_close(Seconds{60});
  const RestartRecord record = scene.restarter.propose().value();
  scene.restarter.publish(record, old);
  EXPECT_TRUE(
      scene.simulation.run_until([&] { return old.front()->head().epoch > record.first_epoch(); }, kTimeToHeal));
}

TEST(LostTickets, CostASeatThatHasJustDrawnOnlyThatEpoch) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-20});
  ASSERT_EQ(scene.node(0).disk.load<HeldTickets>(Table::kTickets).value().back().drawn_in, scene.open_epoch());
  empty_disk(scene, 0);
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  EXPECT_TRUE(scene.node(0).view().voting);
}

// The new disks have drawn meanwhile, and are gone.
TEST(LostTickets, ThatComeBackWithTheirDisksEndThePauseForGood) {
  for (const int seconds : {-100, -10}) {
    Scene scene(seven_nodes());
    scene.run_epochs(1);
    scene.run_to_close(Seconds{seconds});
    const std::array old{scene.node(0).disk, scene.node(1).disk, scene.node(2).disk};
    for (Host host = 0; host < old.size(); ++host) empty_disk(scene, host);
    EXPECT_THROW(scene.run_epochs(1), Paused);
    for (Host host = 0; host < old.size(); ++host)
      scene.faults.lose_disk(scene.node(host), Loss::kRolledBack, old[host]);
    EXPECT_NO_THROW(scene.run_epochs(3)) << seconds;
  }
}

// One node holds both of the colluders' seats, so as leader it can sign f lists.
Shape five_and_a_colluding_node() {
  Shape shape = five_and_two_colluders();
  shape.colluding_nodes = 1;
  return shape;
}

void run_until_a_colluder_leads(Scene& scene) {
  const auto leader = [](const Context& open) { return open.keys[open.leader({}).value]; };
  scene.run_epochs(1);
  while (!scene.simulation.population.colludes(leader(*scene.simulation.reference.open().context))) scene.run_epochs(1);
}

TEST(LostTickets, ThatComeBackCannotBeLeftOutByAColludingLeader) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Scene scene(five_and_a_colluding_node(), {{Trick::kDropReclaims, Trick::kEchoVotes}}, seed);
    run_until_a_colluder_leads(scene);
    const Epoch paused = scene.open_epoch();
    scene.run_to_close(Seconds{-100});
    const std::array old{scene.node(0).disk, scene.node(1).disk, scene.node(2).disk};
    for (Host host = 0; host < old.size(); ++host) empty_disk(scene, host);
    EXPECT_THROW(scene.run_epochs(1), Paused);
    for (Host host = 0; host < old.size(); ++host)
      scene.faults.lose_disk(scene.node(host), Loss::kRolledBack, old[host]);
    EXPECT_NO_THROW(scene.run_epochs(3));
    EXPECT_GT(scene.open_epoch(), paused + 1);
  }
}

// Every relay has a seat. With f + 1 of them lost, the rest must be 60% under version 5.
struct AnOldDisk : testing::TestWithParam<int> {
  Shape shape_with(std::uint32_t colluders) const {
    return on_version(GetParam(), {.honest_nodes = seats - colluders,
                                   .honest_relays = seats - colluders,
                                   .colluding_nodes = colluders,
                                   .colluding_relays = colluders,
                                   .seats = seats,
                                   .epoch_length = Seconds{240},
                                   .term_epochs = GetParam() == 4 ? 3U : 100U});
  }

  const std::uint32_t faulty = GetParam() == 4 ? 2 : 3;
  const std::uint32_t seats = 3 * faulty + 1;
};
INSTANTIATE_TEST_SUITE_P(Version, AnOldDisk, kBothVersions, testing::PrintToStringParamName());

// A limit. The others decide without that seat, and cannot know that its new disk is about to go.
TEST_P(AnOldDisk, ThatComesBackTooLateLeavesItsSeatWithTheNewOne) {
  Scene scene(shape_with(0));
  const auto silent = std::views::iota(seats - faulty, seats);
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-100});
  const Disk old = scene.node(0).disk;
  empty_disk(scene, 0);
  for (const Host host : silent) scene.node(host).kill();
  scene.run_to_close(Seconds{120});
  const Epoch stalled = scene.open_epoch();
  const Disk replaced = scene.node(0).disk;
  scene.node(0).kill();
  for (const Host host : silent) scene.node(host).start();
  scene.run_epochs(1);
  for (const Host host : silent) scene.node(host).kill();
  scene.faults.lose_disk(scene.node(0), Loss::kRolledBack, old);
  scene.run_to_close(Seconds{120});
  EXPECT_EQ(scene.open_epoch(), stalled + 1);
  EXPECT_THAT(scene.node(1).view().waits_because, testing::HasSubstr("1 more lack their tickets"));
  scene.faults.lose_disk(scene.node(0), Loss::kRolledBack, replaced);
  EXPECT_NO_THROW(scene.run_epochs(2));
}

// Why that old disk may not vote. The last f honest nodes see what they do there, and with it the colluders would make
// them a quorum.
TEST_P(AnOldDisk, ThatComesBackTooLateMayHaveASuccessorSealingElsewhere) {
  Scene scene(shape_with(faulty));
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-100});
  const Disk old = scene.node(0).disk;
  empty_disk(scene, 0);
  scene.run_epochs(1);
  scene.simulation.run_for(Seconds{10});
  const Epoch open = scene.open_epoch();
  Cut cut;
  for (Host host = 0; host <= faulty; ++host) cut.sides[host] = 1;
  scene.faults.partition(cut, kUntilHealed);
  Machine& returned = scene.simulation.add_machine(scene.node(0).installation);
  scene.faults.lose_disk(returned, Loss::kRolledBack, old);
  scene.run_to_close(kTimeToHeal);
  EXPECT_GT(scene.node(0).head().epoch, open);
  EXPECT_EQ(returned.head().epoch, open);
  EXPECT_THAT(scene.node(faulty + 1).view().waits_because, testing::HasSubstr("1 more lack their tickets"));
}

// Before the seats have drawn, after that, and after they have listed. Epoch 2 ends a term.
TEST(LostTickets, OfMoreThanFSeatsAreNamedByEveryNodeWheneverTheyWereLost) {
  for (const std::uint32_t epoch : {0, 1, 2}) {
    for (const int seconds : {-60, -10, 30}) {
      SCOPED_TRACE(fmt::format("epoch {}, {} s from the close", epoch, seconds));
      Scene scene({.honest_nodes = 10, .honest_relays = 10, .followers = 1, .seats = 4, .term_epochs = 3});
      scene.run_epochs(epoch);
      scene.simulation.run_for(Seconds{2});
      std::vector<Machine*> members;
      for (Machine& each : scene.simulation.machines) {
        if (!each.view().seats.empty()) members.push_back(&each);
      }
      for (const int late : {2, 3}) members.at(late)->kill();
      scene.run_to_close(Seconds{seconds});
      for (const int lost : {0, 1}) empty_disk(scene, members[lost]->host);
      for (const int late : {2, 3}) members[late]->start();
      EXPECT_THROW(scene.run_epochs(1), Paused);
      for (const Machine& each : scene.simulation.machines) {
        EXPECT_THAT(each.view().waits_because, testing::ContainsRegex("2 of the 4 seats lack their tickets.*restart"));
      }
    }
  }
}

TEST(LostTickets, AreNamedThoughTooFewSeatsAreLeftForAnyNodeToBeLevel) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  for (const Host host : {0, 1, 2, 3, 4, 5}) scene.node(host).kill();
  scene.run_to_close(Seconds{120});
  for (const Host host : {0, 1, 2}) empty_disk(scene, host);
  scene.simulation.run_for(Seconds{120});
  for (const Host host : {0, 1, 2, 6}) {
    ASSERT_FALSE(scene.node(host).view().caught_up);
    EXPECT_THAT(scene.node(host).view().waits_because, testing::HasSubstr("3 of the 7 seats lack their tickets"));
  }
}

TEST(LostTickets, DoNotComeBackWithAnImageOfTheNewDisk) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  for (const Host host : {0, 1, 2}) empty_disk(scene, host);
  scene.simulation.run_for(Seconds{20});
  scene.faults.lose_disk(scene.node(0), Loss::kRolledBack, Disk(scene.node(0).disk));
  EXPECT_THROW(scene.run_epochs(1), Paused);
}

TEST(LostTickets, ComeBackByVouchingOnlyIfTheyAreOnTheDisk) {
  const auto vouch_after = [](Loss loss, bool is_an_old_backup) {
    Scene scene(seven_nodes());
    scene.run_epochs(1);
    const Disk old_backup = scene.node(0).disk;
    scene.run_epochs(1);
    scene.simulation.run_for(Seconds{10});
    for (const Host host : {1, 2}) empty_disk(scene, host);
    scene.faults.lose_disk(scene.node(0), Loss::kDoubted, Disk(scene.node(0).disk));
    scene.simulation.run_for(Seconds{20});
    scene.faults.lose_disk(scene.node(0), loss, is_an_old_backup ? old_backup : Disk(scene.node(0).disk));
    scene.simulation.run_for(Seconds{20});
    scene.faults.vouch_for(scene.node(0));
    scene.run_epochs(1);
  };
  EXPECT_NO_THROW(vouch_after(Loss::kDoubted, false));
  EXPECT_THROW(vouch_after(Loss::kDoubted, true), Paused);
  EXPECT_THROW(vouch_after(Loss::kRestored, false), Paused);
  EXPECT_THROW(vouch_after(Loss::kRestored, true), Paused);
}

TEST(LostTickets, IncludeTheBlankOneOfAKeyThatMoved) {
  Scene scene(seven_nodes());
  scene.simulation.run_for(Seconds{10});
  for (const Host host : {0, 1}) empty_disk(scene, host);
  scene.faults.take_in(scene.node(2), 0, scene.node(3), Seconds{5});
  EXPECT_THROW(scene.run_epochs(1), Paused);
}

TEST(LostTickets, AreNamedThoughTheirListsOutliveThem) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  for (const Host host : {4, 5, 6}) scene.node(host).kill();
  scene.run_to_close(Seconds{30});
  for (const Host host : {0, 1, 2}) empty_disk(scene, host);
  for (const Host host : {4, 5, 6}) scene.node(host).start();
  EXPECT_THROW(scene.run_epochs(1), Paused);
  for (const Machine& each : scene.simulation.machines) {
    EXPECT_THAT(each.view().waits_because, testing::HasSubstr("3 of the 7 seats lack their tickets"));
  }
}

TEST(LostTickets, AreNamedBesideSeatsThatAreDownAndNoLongerOnceTheyAreRevived) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});  // They have pledged.
  for (const Host host : {0, 1, 2}) scene.node(host).kill();
  scene.faults.lose_disk(scene.node(3), Loss::kDoubted, scene.node(3).disk);
  scene.run_to_close(Seconds{60});
  EXPECT_THAT(scene.node(6).view().waits_because,
              testing::ContainsRegex("from 3 of the 7 .* 1 more lack.*--never-restored"));
  scene.faults.vouch_for(scene.node(3));
  scene.simulation.run_for(Seconds{60});
  EXPECT_EQ(scene.node(6).view().waits_because, "this node has heard from 4 of the 7 seats, and it takes 5");
}

// Of six seats two may be lost, and their lists are enough to demand the report.
TEST(LostTickets, WhoseListsOutliveTheOnlyCopyOfAReportHoldUpNothing) {
  Scene scene({.honest_nodes = 5, .honest_relays = 6, .seats = 6});
  scene.run_epochs(3);
  std::vector<Bytes> reports;
  scene.withhold_reports(0, reports);
  scene.run_to_close(Time{-1});
  for (Host host = 1; host < 5; ++host) scene.faults.pause(scene.node(host), Seconds{1});
  scene.node(0).submit(reports.at(0));  // It is announced at once, so the next must wait.
  scene.node(0).submit(reports.at(1));
  scene.simulation.run_for(Time{200});
  ASSERT_EQ(read_journal(scene.node(0).disk, scene.open_epoch()).items.held({Kind::kList}).count(), 2);
  empty_disk(scene, 0);
  scene.run_epochs(1);
  EXPECT_EQ(scene.last_sealed().block->header.reports, 4);
}

TEST(LostTickets, AreReplacedDespiteAFullQueueAndAColludingLeader) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Shape shape = five_and_two_colluders();
    shape.most_changes = 1;
    Scene scene(shape, {{Trick::kFillQueue, Trick::kDropCountry}}, seed);
    scene.run_epochs(2);
    empty_disk(scene, 0);
    scene.run_to_close(Seconds{-1});
    ASSERT_FALSE(scene.node(0).view().voting) << "seed " << seed;
    scene.run_epochs(1);
    EXPECT_FALSE(scene.node(0).holds_any_back()) << "seed " << seed;
    scene.run_to_close(Seconds{-1});
    EXPECT_TRUE(scene.node(0).view().voting) << "seed " << seed;
  }
}

// The epoch may wait, but must not fork, which the scene checks throughout.
TEST(LostTickets, OfFSeatsGiveFColludersNoFork) {
  int decided = 0;
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    Scene scene(five_and_two_colluders(), {{Trick::kFalseNonces, Trick::kEchoVotes, Trick::kEquivocate}}, seed);
    scene.run_epochs(1);
    scene.run_to_close(Time(50 * (seed % 8)));
    scene.faults.partition({{{0, 1}, {1, 1}, {2, 1}}}, Seconds{10});
    scene.simulation.run_for(Time(100 * (seed % 5)));
    empty_disk(scene, 0);
    if (seed <= 16) empty_disk(scene, seed % 2 == 0 ? 1 : 3);
    EXPECT_NO_THROW(scene.simulation.run_for(Seconds{60})) << "seed " << seed;
    decided += scene.record({1}).decided ? 1 : 0;
  }
  EXPECT_GT(decided, 0);
}

TEST(LostTickets, AreNotRevivedInADoubtedFolderOnceAnotherDiskHasRun) {
  for (const std::uint32_t recent_epochs : {20U, 2U}) {
    Scene scene({.term_epochs = 20, .recent_epochs = recent_epochs});
    Machine& node = scene.node(0);
    scene.run_epochs(1);
    scene.simulation.run_for(Seconds{10});
    const Disk unmounted = node.disk;
    empty_disk(scene, 0);
    scene.run_epochs(5);
    scene.simulation.run_for(Seconds{10});
    scene.faults.lose_disk(node, Loss::kRolledBack, unmounted);
    scene.faults.lose_disk(node, Loss::kDoubted, node.disk);
    ASSERT_TRUE(scene.simulation.run_until([&] { return node.is_up() && node.view().caught_up; }, Seconds{30}));
    scene.faults.vouch_for(node);
    scene.simulation.run_for(Seconds{5});
    EXPECT_TRUE(node.holds_any_back()) << recent_epochs;
  }
}

TEST(LostTickets, OfAKeyThatWasTakenInAreNotRevivedWithTheNodesOwn) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  Machine& node = scene.node(2);
  scene.faults.take_in(scene.node(0), 0, node, {});
  scene.simulation.run_for(Seconds{10});
  scene.faults.lose_disk(node, Loss::kDoubted, node.disk);
  scene.faults.vouch_for(node);
  scene.simulation.run_for(Seconds{5});
  EXPECT_FALSE(node.holds_back(node.installation.settings.relays.front().key.public_key()));
  EXPECT_TRUE(node.holds_back(node.installation.settings.relays.back().key.public_key()));
}

TEST(LostTickets, AreNotBlamedForSeatsThatAreDown) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});  // They have pledged.
  for (Host host = 0; host < 3; ++host) scene.node(host).kill();
  scene.run_to_close(Seconds{60});
  EXPECT_EQ(scene.node(6).view().waits_because, "this node has heard from 4 of the 7 seats, and it takes 5");
}

TEST(LostTickets, MeanNothingToAFollower) {
  Scene scene({.followers = 1});
  scene.run_epochs(1);
  empty_disk(scene, 4);
  scene.run_epochs(1);
  EXPECT_EQ(scene.node(4).view().abstains_because, "");
}

bool goes_on_after_three_of_seven_are(Loss loss) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  for (const Host host : {0, 1, 2}) scene.faults.lose_disk(scene.node(host), loss, scene.node(host).disk);
  scene.run_to_close(kTimeToHeal);
  return scene.open_epoch() > Epoch{2};
}

// Why the next test cannot pass: the side with the new disks sees just what it does there.
TEST(LostTickets, OfThreeSeatsOfSevenMayStillSealElsewhereWithFColluders) {
  Scene scene(five_and_two_colluders());
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  scene.faults.partition({{{0, 1}, {1, 1}, {2, 1}}}, kUntilHealed);
  for (const Host host : {0, 1, 2}) empty_disk(scene, scene.simulation.add_machine(scene.node(host).installation).host);
  scene.run_to_close(kTimeToHeal);
  EXPECT_EQ(scene.node(0).head().epoch, Epoch{3});
  EXPECT_THAT(scene.node(3).view().waits_because, testing::HasSubstr("3 of the 7 seats lack their tickets"));
}

TEST(LostTickets, OfThreeSeatsOfSevenStopNothing) {
  KNOWN_BUG("lost-tickets-pause-small-networks", goes_on_after_three_of_seven_are(Loss::kEmptied));
}

}  // namespace
}  // namespace lost_tickets_test
}  // namespace driftway::sim
