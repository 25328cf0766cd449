// The guard of networks that have yet to switch to tickets.
#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace {

struct OnVersion2 : Scene {
  explicit OnVersion2(const Shape& shape, TrickMix mix = {}, std::uint64_t seed = 1)
      : Scene(on_version_2(shape), std::move(mix), seed) {}
};

void empty_disk(Scene& scene, Host host) { scene.faults.lose_disk(scene.node(host), Loss::kEmptied, {}); }

class LostDisk : public testing::TestWithParam<Loss> {};

TEST_P(LostDisk, TheNodeVotesAgainInTheEpochAfterABlockHoldsItsNonce) {
  OnVersion2 scene(seven_nodes());
  scene.run_epochs(1);
  const Disk backup = scene.node(2).disk;
  scene.run_epochs(2);
  scene.faults.lose_disk(scene.node(2), GetParam(), backup);
  scene.run_to_close(Seconds{-1});
  EXPECT_FALSE(scene.node(2).view().voting);
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  EXPECT_TRUE(scene.node(2).view().voting);
  scene.run_epochs(1);
  EXPECT_EQ(scene.count("check: abstentions served"), 1);
  EXPECT_EQ(scene.count("check: votes in quarantine"), 0);
}

INSTANTIATE_TEST_SUITE_P(Disks, LostDisk, testing::Values(Loss::kEmptied, Loss::kRestored));

TEST(Quarantine, ACommitteeOfNodesThatLostTheirDisksJustBeforeTheHandoverSeals) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    OnVersion2 scene({.honest_nodes = 10, .honest_relays = 10, .seats = 4, .term_epochs = 3, .most_changes = 1}, {},
                     seed);
    scene.run_epochs(2);
    scene.run_to_close(Seconds{-15});
    for (Host host = 0; host < 10; ++host) {
      if (scene.node(host).view().seats.empty()) empty_disk(scene, host);
    }
    scene.run_epochs(3);
    EXPECT_TRUE(scene.last_sealed().statement->complete) << "seed " << seed;
    EXPECT_EQ(scene.count("check: votes in quarantine"), 0) << "seed " << seed;
  }
}

TEST(Quarantine, NeitherAFullQueueNorAColludingLeaderKeepsANonceOut) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Shape shape = five_and_two_colluders();
    shape.most_changes = 1;
    OnVersion2 scene(shape, {{Trick::kFillQueue, Trick::kDropCountry}}, seed);
    scene.run_epochs(2);
    empty_disk(scene, 0);
    scene.run_to_close(Seconds{-1});
    scene.run_epochs(1);
    EXPECT_FALSE(scene.node(0).has_quarantine()) << "seed " << seed;
  }
}

TEST(Quarantine, ANodeWithMoreThanFSeatsMayLoseItsDiskAtAnyMomentOfTheVoting) {
  OnVersion2 scene({.honest_nodes = 3, .honest_relays = 7, .seats = 7});
  for (Time offset{-100}; offset < Time{1000}; offset += Time{50}) {
    scene.run_epochs(1);
    scene.run_to_close(offset);
    empty_disk(scene, 0);
    scene.simulation.run_for(Seconds{5});
    scene.run_epochs(1);
  }
  scene.heal_and_recover();
  EXPECT_GT(scene.count("check: votes in quarantine"), 0);
}

// Their false nonces make the seats in quarantine think that they are needed. The epoch may wait, but must not fork.
TEST(Quarantine, FColludersWhoClaimToBeInItGetNoForkFromFLostDisks) {
  std::uint64_t followed = 0;
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    OnVersion2 scene(five_and_two_colluders(), {{Trick::kFalseNonces, Trick::kEchoVotes, Trick::kEquivocate}}, seed);
    scene.run_epochs(1);
    scene.run_to_close(Time(50 * (seed % 8)));
    scene.faults.partition({{{0, 1}, {1, 1}, {2, 1}}}, Seconds{10});
    scene.simulation.run_for(Time(100 * (seed % 5)));
    empty_disk(scene, 0);
    if (seed <= 16) empty_disk(scene, seed % 2 == 0 ? 1 : 3);  // With the colluders', too many to copy votes.
    scene.simulation.run_for(Seconds{60});
    followed += scene.count("check: votes in quarantine");
  }
  EXPECT_GT(followed, 0);
}

TEST(Quarantine, MoreThanFSeatsInItWaitForEveryOtherSeat) {
  OnVersion2 scene(seven_nodes());
  scene.run_epochs(2);
  for (Host host = 0; host < 3; ++host) empty_disk(scene, host);
  scene.faults.kill(scene.node(6), kUntilHealed);
  scene.run_to_close(Seconds{100});
  EXPECT_FALSE(scene.record({2}).decided);
  scene.heal_and_recover();
}

TEST(Quarantine, AQuorumThatHasForgottenDecidesNothing) {
  OnVersion2 scene(seven_nodes());
  scene.run_epochs(2);
  for (Host host = 0; host < 5; ++host) empty_disk(scene, host);
  scene.run_to_close(Seconds{300});
  EXPECT_FALSE(scene.record({2}).decided);
}

// With one colluder they would be a quorum.
TEST(Quarantine, FourOfSevenSeatsInItPauseTheLogAndSaySo) {
  OnVersion2 scene(seven_nodes());
  scene.run_epochs(2);
  for (Host host = 0; host < 4; ++host) empty_disk(scene, host);
  EXPECT_THROW(scene.run_epochs(1), Paused);
  EXPECT_FALSE(scene.record({2}).decided);
  EXPECT_EQ(scene.count("check: votes in quarantine"), 0);
}

// Of five seats, a quorum's lists must include two of the lost node's, which is enough to demand the report.
TEST(Quarantine, AListThatOutlivesTheOnlyCopyOfAReportHoldsUpNothing) {
  OnVersion2 scene({.honest_nodes = 3, .honest_relays = 5, .seats = 5});
  scene.faults.take_in(scene.node(1), 0, scene.node(0), {});
  scene.run_epochs(3);
  std::vector<Bytes> reports;
  scene.withhold_reports(0, reports);
  scene.run_to_close(Seconds{-10});
  scene.node(0).submit(reports.at(0));
  scene.run_to_close(Time{-1});
  for (const Host host : {1, 2}) scene.faults.pause(scene.node(host), Seconds{1});
  scene.node(0).submit(reports.at(1));  // It is announced at once, so the next must wait.
  scene.node(0).submit(reports.at(2));
  scene.simulation.run_for(Time{200});
  empty_disk(scene, 0);
  scene.run_epochs(1);
  EXPECT_EQ(scene.last_sealed().block->header.reports, 4);
}

TEST(Quarantine, StatusSaysHowManySeatsAStalledEpochLacks) {
  OnVersion2 scene(seven_nodes());
  scene.run_epochs(1);
  for (Host host = 0; host < 3; ++host) scene.node(host).kill();
  scene.run_to_close(Seconds{60});
  EXPECT_EQ(scene.node(6).view().waits_because, "this node has heard from 4 of the 7 seats, and it takes 5");
}

void let_two_seats_leave(Scene& scene) {
  scene.run_epochs(1);
  for (const Host host : {0, 1}) {
    scene.node(host).installation.settings.relays.front().leaving = true;
    scene.node(host).restart();
  }
  scene.run_epochs(2);
  ASSERT_EQ(scene.state().roster.size(), 2);
}

TEST(Quarantine, SeatsWhoseRelaysHaveLeftCanDeclareIt) {
  OnVersion2 scene({.term_epochs = 8});
  let_two_seats_leave(scene);
  for (const Host host : {0, 1}) empty_disk(scene, host);
  scene.run_epochs(6);
}

TEST(Quarantine, ADeclarationWithoutASlotOutlivesARollback) {
  OnVersion2 scene({.term_epochs = 8});
  let_two_seats_leave(scene);
  const Disk backup = scene.node(0).disk;
  for (const Host host : {0, 1}) empty_disk(scene, host);
  scene.run_to_close(Seconds{-10});
  scene.faults.lose_disk(scene.node(0), Loss::kRolledBack, backup);
  scene.simulation.run_for(Seconds{4});
  scene.node(0).kill();
  scene.run_epochs(1);
  EXPECT_GT(scene.count("check: votes in quarantine"), 0);
}

TEST(Quarantine, ASeatWhoseRelayHasLeftDoesNotTakeAFreeOneWithIt) {
  OnVersion2 scene({.honest_nodes = 3, .honest_relays = 4, .seats = 4, .term_epochs = 8});
  std::vector<HostedRelay>& leavers = scene.node(0).installation.settings.relays;
  ASSERT_EQ(leavers.size(), 2);
  scene.run_epochs(1);
  for (HostedRelay& relay : leavers) relay.leaving = true;
  scene.node(0).restart();
  scene.run_epochs(2);
  ASSERT_EQ(scene.state().roster.size(), 2);
  while (!leavers.empty()) scene.faults.take_in(scene.node(0), 0, scene.node(1), {});
  EXPECT_NO_THROW(scene.run_epochs(6));
}

// Node 0's old key has a seat and no slot, so a nonce in the new key's slot frees it.
PublicKey replace_key(Scene& scene) {
  scene.run_epochs(1);
  std::vector<HostedRelay>& relays = scene.node(0).installation.settings.relays;
  const HostedRelay old = relays.front();
  relays.front().leaving = true;
  scene.list(relays.emplace_back(scene.simulation.population.new_key(old.description.id), old.description));
  scene.node(0).restart();
  scene.run_epochs(2);
  return old.key.public_key();
}

// It replays the block of the other disk's nonce, or skips it.
TEST(Quarantine, ADiskThatComesBackAbstainsWithASeatWhoseRelayHasLeft) {
  for (const auto& [recent_epochs, epochs_away] : {std::pair{48U, 1}, std::pair{2U, 5}}) {
    OnVersion2 scene({.term_epochs = 20, .recent_epochs = recent_epochs});
    const PublicKey old = replace_key(scene);
    Machine& node = scene.node(0);
    node.kill();
    const Disk first = node.disk;
    empty_disk(scene, 0);
    scene.run_epochs(epochs_away);
    scene.simulation.run_for(Seconds{10});
    ASSERT_FALSE(node.holds_back(old));
    scene.faults.lose_disk(node, Loss::kRolledBack, first);
    ASSERT_TRUE(scene.simulation.run_until([&] { return node.has_quarantine(); }, Seconds{60}));
    EXPECT_TRUE(node.holds_back(old)) << "away for " << epochs_away;
    scene.run_epochs(3);
    EXPECT_FALSE(node.has_quarantine());
  }
}

// Node 0 runs on another disk for five epochs, and then its first disk is back, and skips them.
void bring_back_a_disk_that_skips(Scene& scene, const PublicKey& key) {
  Machine& node = scene.node(0);
  node.kill();
  const Disk first = node.disk;
  empty_disk(scene, 0);
  scene.run_epochs(5);
  scene.simulation.run_for(Seconds{10});
  ASSERT_FALSE(node.holds_back(key));
  const Epoch left = first.load<Head>(Table::kHead)->epoch;
  scene.faults.lose_disk(node, Loss::kRolledBack, first);
  ASSERT_TRUE(scene.simulation.run_until([&] { return node.head().epoch > left + 2; }, Seconds{60}));
}

void unlist(Scene& scene, const HostedRelay& relay) {
  for (Machine& machine : scene.simulation.machines) {
    auto directory = std::make_shared<Directory>(*machine.installation.directory);
    directory->by_id.erase(relay.description.id);
    machine.set_directory(directory);
  }
}

TEST(Quarantine, ADiskThatSkipsTheDepartureOfItsRelayAbstainsWithItsSeat) {
  for (const bool has_new_key : {false, true}) {
    OnVersion2 scene({.term_epochs = 20, .recent_epochs = 2});
    scene.run_epochs(1);
    scene.simulation.run_for(Seconds{10});
    std::vector<HostedRelay>& relays = scene.node(0).installation.settings.relays;
    const HostedRelay old = relays.front();
    relays.front().leaving = true;
    if (has_new_key) {
      scene.list(relays.emplace_back(scene.simulation.population.new_key(old.description.id), old.description));
    }
    bring_back_a_disk_that_skips(scene, old.key.public_key());
    EXPECT_TRUE(scene.node(0).holds_back(old.key.public_key())) << has_new_key;
    scene.run_epochs(3);
    EXPECT_EQ(scene.node(0).has_quarantine(), !has_new_key);
  }
}

// The state does not show such a relay's reports. It is in arrears at one end of the skip, or at both.
TEST(Quarantine, ADiskThatSkipsAbstainsWithARelayInArrears) {
  for (const std::uint32_t unlisted_epochs : {0U, 1U, 2U}) {
    OnVersion2 scene({.term_epochs = 20, .recent_epochs = 2});
    const HostedRelay relay = scene.node(0).installation.settings.relays.front();
    scene.run_epochs(1);
    unlist(scene, relay);
    scene.run_epochs(unlisted_epochs);
    scene.simulation.run_for(Seconds{10});
    if (unlisted_epochs != 0) scene.list(relay);  // Otherwise the arrears begin while the disk is away.
    bring_back_a_disk_that_skips(scene, relay.key.public_key());
    EXPECT_TRUE(scene.node(0).holds_back(relay.key.public_key())) << unlisted_epochs;
    scene.run_epochs(3);
    EXPECT_FALSE(scene.node(0).has_quarantine());
  }
}

// Another disk may have enrolled it and left again.
TEST(Quarantine, ANodeWhoseRelaysHadAllLeftAbstainsAfterASkip) {
  OnVersion2 scene({.term_epochs = 20, .recent_epochs = 2});
  scene.run_epochs(1);
  scene.node(0).installation.settings.relays.front().leaving = true;
  scene.node(0).restart();
  scene.run_epochs(2);
  scene.node(0).kill();
  scene.run_epochs(5);
  scene.drop_block_everywhere(scene.node(0).head().epoch);
  scene.node(0).start();
  scene.run_epochs(2);
  EXPECT_TRUE(scene.node(0).has_quarantine());
}

// Node 0 is killed with its nonce on the way into a block. Returns its disk.
Disk lose_a_disk_in_quarantine(Scene& scene) {
  empty_disk(scene, 0);
  scene.simulation.run_for(Seconds{20});
  scene.node(0).kill();
  return scene.node(0).disk;
}

void expect_to_stay_in_quarantine(Scene& scene, const Disk& first) {
  const Epoch open = scene.open_epoch();
  scene.faults.lose_disk(scene.node(0), Loss::kRolledBack, first);
  scene.simulation.run_for(Seconds{20});
  ASSERT_EQ(scene.node(0).head().epoch, open);
  ASSERT_TRUE(scene.node(0).view().caught_up);
  EXPECT_TRUE(scene.node(0).has_quarantine());
  scene.run_epochs(3);
  EXPECT_FALSE(scene.node(0).has_quarantine());
}

// The other disk's nonce is in the open epoch, or in the block before it. That disk has saved no report.
TEST(Quarantine, ASkippedBlockDoesNotFreeAKeyThatAnotherDiskHasAskedForSince) {
  for (const std::uint32_t sealed : {0U, 1U}) {
    SCOPED_TRACE(sealed);
    OnVersion2 scene({.term_epochs = 20, .recent_epochs = 2});
    scene.run_epochs(1);
    const Disk first = lose_a_disk_in_quarantine(scene);
    scene.run_epochs(6);
    lose_a_disk_in_quarantine(scene);
    scene.run_epochs(sealed);
    expect_to_stay_in_quarantine(scene, first);
  }
}

// The arrears hide the other disk's reports, and end just as the first disk is back.
TEST(Quarantine, ASkippedBlockDoesNotFreeAKeyThatWasInArrears) {
  OnVersion2 scene({.term_epochs = 20, .recent_epochs = 2});
  const HostedRelay relay = scene.node(0).installation.settings.relays.front();
  scene.run_epochs(1);
  unlist(scene, relay);
  scene.run_epochs(2);
  scene.list(relay);
  const Disk first = lose_a_disk_in_quarantine(scene);
  scene.run_epochs(1);
  empty_disk(scene, 0);
  while (scene.enrolled(relay.description.id)->arrears != 0) scene.run_epochs(1);
  expect_to_stay_in_quarantine(scene, first);
}

// The arrears begin and end within the skip, so only the last block shows the other disk, by its list.
TEST(Quarantine, ASkippedBlockDoesNotFreeAKeyThatHasSignedAListSince) {
  OnVersion2 scene({.term_epochs = 20, .recent_epochs = 2});
  const HostedRelay relay = scene.node(0).installation.settings.relays.front();
  scene.run_epochs(1);
  const Disk first = lose_a_disk_in_quarantine(scene);
  scene.run_epochs(1);
  unlist(scene, relay);
  empty_disk(scene, 0);
  scene.run_epochs(2);
  scene.list(relay);
  while (scene.enrolled(relay.description.id)->arrears > 1) scene.run_epochs(1);
  scene.node(1).kill();
  scene.run_epochs(1);
  scene.node(1).start();
  expect_to_stay_in_quarantine(scene, first);
}

// Its enrolment frees a key that has no slot, so the other disk needs no nonce.
TEST(Quarantine, ADiskThatComesBackAbstainsWithAKeyThatAnotherHasEnrolledAgain) {
  OnVersion2 scene({.term_epochs = 20});
  Machine& node = scene.node(0);
  HostedRelay& relay = node.installation.settings.relays.front();
  scene.run_epochs(1);
  relay.leaving = true;
  node.restart();
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  node.kill();
  const Disk first = node.disk;
  relay.leaving = false;
  empty_disk(scene, 0);
  scene.run_epochs(1);
  scene.simulation.run_for(Seconds{10});
  ASSERT_FALSE(node.has_quarantine());
  scene.faults.lose_disk(node, Loss::kRolledBack, first);
  ASSERT_TRUE(scene.simulation.run_until([&] { return node.head().epoch == scene.open_epoch(); }, Seconds{60}));
  EXPECT_TRUE(node.has_quarantine());
  scene.run_epochs(3);
  EXPECT_FALSE(node.has_quarantine());
}

TEST(Quarantine, TwoNodesThatShareTheirSlotsDoNotBothFreeASeatWhoseRelayHasLeft) {
  OnVersion2 scene({.honest_nodes = 6, .honest_relays = 7, .seats = 7, .term_epochs = 20});
  const PublicKey old = replace_key(scene);
  Machine& node = scene.node(0);
  ASSERT_EQ(node.installation.settings.relays.size(), 3);
  Installation copy = node.installation;
  copy.accepts_links = false;
  copy.settings.relays.pop_back();
  Machine& twin = scene.simulation.add_machine(copy);
  node.kill();
  twin.prepare(Origin::kRecovered);
  twin.start();
  scene.simulation.run_for(Seconds{10});
  empty_disk(scene, 0);
  scene.run_epochs(1);
  scene.simulation.run_for(Seconds{10});
  EXPECT_TRUE(node.holds_back(old) || twin.holds_back(old));
}

TEST(Quarantine, ANodeThatCopiesVotesSaysSo) {
  OnVersion2 scene({.honest_nodes = 3, .honest_relays = 7, .seats = 7});
  scene.run_epochs(2);
  empty_disk(scene, 0);
  scene.run_to_close(Seconds{-1});
  EXPECT_FALSE(scene.node(0).view().voting);
  EXPECT_THAT(scene.node(0).view().abstains_because, testing::HasSubstr("only copy"));
}

void doubt_folder(Scene& scene, Machine& machine) {
  scene.faults.kill(machine, {});
  machine.prepare(Origin::kDoubted);
  scene.simulation.checker.on_recovery(machine);
  machine.start();
}

void vouch_for(Scene& scene, Machine& machine) {
  machine.kill();
  machine.prepare(Origin::kVouched);
  scene.simulation.checker.on_revival(machine);
  machine.start();
}

TEST(Doubt, CostsANodeItsVotesForAnEpoch) {
  OnVersion2 scene(seven_nodes());
  scene.run_epochs(2);
  doubt_folder(scene, scene.node(2));
  scene.run_to_close(Seconds{-1});
  EXPECT_FALSE(scene.node(2).view().voting);
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  EXPECT_TRUE(scene.node(2).view().voting);
}

TEST(Doubt, OnEveryNodeAtAnyMomentOfTheVotingPausesTheLogUntilTheyAreVouchedFor) {
  OnVersion2 scene(seven_nodes());
  for (Time offset{-100}; offset < Time{400}; offset += Time{50}) {
    scene.run_epochs(1);
    scene.run_to_close(offset);
    for (int remount = 0; remount < 2; ++remount) {
      for (Machine& machine : scene.simulation.machines) doubt_folder(scene, machine);
      scene.simulation.run_for(Seconds{300});
    }
    const Epoch paused = scene.open_epoch();
    ASSERT_THAT(scene.node(0).view().waits_because, testing::HasSubstr("--never-restored"));
    for (Machine& machine : scene.simulation.machines) vouch_for(scene, machine);
    scene.simulation.run_for(Seconds{60});
    ASSERT_GT(scene.open_epoch(), paused);
    for (Machine& machine : scene.simulation.machines) ASSERT_FALSE(machine.has_quarantine());
  }
}

TEST(Doubt, LetsNoKeyBeRevivedThatWasInQuarantineForAnotherCause) {
  OnVersion2 scene(seven_nodes());
  scene.run_epochs(2);
  Machine& node = scene.node(2);
  const PublicKey own = node.installation.settings.relays.front().key.public_key();
  scene.faults.take_in(scene.node(0), 0, node, {});
  const PublicKey taken_in = node.installation.settings.relays.back().key.public_key();
  scene.simulation.run_for(Seconds{10});
  doubt_folder(scene, node);
  vouch_for(scene, node);
  EXPECT_FALSE(node.holds_back(own));
  EXPECT_TRUE(node.holds_back(taken_in));

  doubt_folder(scene, node);
  node.kill();
  node.prepare(Origin::kRecovered);
  vouch_for(scene, node);
  EXPECT_TRUE(node.holds_back(own));
}

// A disk comes back with new inodes, and was never restored. It replays the epochs in between, or skips them.
TEST(Doubt, LetsNoKeyBeRevivedThatWasSeenToRunElsewhere) {
  for (const std::uint32_t recent_epochs : {20U, 2U}) {
    OnVersion2 scene({.term_epochs = 20, .recent_epochs = recent_epochs});
    Machine& node = scene.node(0);
    scene.run_epochs(1);
    scene.simulation.run_for(Seconds{10});
    node.kill();
    const Disk unmounted = node.disk;
    empty_disk(scene, 0);
    scene.run_epochs(5);
    scene.simulation.run_for(Seconds{10});
    scene.faults.kill(node, {});
    node.disk = unmounted;
    scene.simulation.checker.on_rollback(node);
    doubt_folder(scene, node);
    ASSERT_TRUE(scene.simulation.run_until([&] { return node.view().caught_up; }, Seconds{30}));
    vouch_for(scene, node);
    scene.simulation.run_for(Seconds{5});
    EXPECT_TRUE(node.has_quarantine()) << recent_epochs;
  }
}

TEST(Doubt, IsForgottenOnceTheLogHasFreedTheKey) {
  OnVersion2 scene(seven_nodes());
  scene.run_epochs(2);
  Machine& node = scene.node(2);
  doubt_folder(scene, node);
  scene.run_epochs(2);
  ASSERT_FALSE(node.has_quarantine());
  node.kill();
  Head head = node.head();
  head.hosted->clear();  // As on meeting a signature from elsewhere.
  node.disk.commit(std::array{write_of(Table::kHead, {}, head)});
  node.prepare(Origin::kVouched);
  EXPECT_TRUE(node.has_quarantine());
}

TEST(Quarantine, AFollowerHasNothingToForget) {
  OnVersion2 scene({.followers = 1});
  scene.run_epochs(1);
  empty_disk(scene, 4);
  scene.run_epochs(1);
  EXPECT_EQ(scene.node(4).view().abstains_because, "");
}

void expect_a_returned_disk_to_abstain(bool must_skip) {
  OnVersion2 scene({.term_epochs = 20, .recent_epochs = 2});
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  const Disk unmounted = scene.node(0).disk;
  scene.simulation.on_results = [](Machine& node, ProbeResults& results) {
    if (node.host == 0) results.relays.clear();
  };
  empty_disk(scene, 0);
  scene.run_epochs(6);
  scene.faults.kill(scene.node(0), kUntilHealed);
  scene.run_epochs(1);
  if (must_skip) scene.drop_block_everywhere({2});
  scene.faults.lose_disk(scene.node(0), Loss::kRolledBack, unmounted);
  scene.simulation.run_for(Seconds{60});
  ASSERT_EQ(scene.node(0).head().epoch, scene.open_epoch());
  EXPECT_TRUE(scene.node(0).has_quarantine()) << must_skip;
}

TEST(Quarantine, ADiskThatReturnsAfterLongAbstainsThoughTheOtherLeftNoReport) {
  for (const bool must_skip : {false, true}) expect_a_returned_disk_to_abstain(must_skip);
}

TEST(Quarantine, ASoundSeatThatWasUnlistedAndOffForLongVotesAtOnce) {
  OnVersion2 scene({.term_epochs = 20, .recent_epochs = 2});
  scene.run_epochs(2);
  scene.faults.kill(scene.node(0), kUntilHealed);
  for (Machine& machine : scene.simulation.machines) {
    auto directory = std::make_shared<Directory>(*machine.installation.directory);
    directory->by_id.erase(scene.node(0).installation.settings.relays.front().description.id);
    machine.set_directory(directory);
  }
  scene.run_epochs(5);
  scene.node(0).start();
  scene.simulation.run_for(Seconds{30});
  EXPECT_TRUE(scene.node(0).view().voting);
}

}  // namespace
}  // namespace driftway::sim
