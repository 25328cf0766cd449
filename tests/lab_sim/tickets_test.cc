#include "tests/lab_sim/scene.h"

namespace driftway::sim {
namespace tickets_test {
namespace {

using testing::HasSubstr;

std::vector<HostedRelay>& relays_on(Machine& machine) { return machine.installation.settings.relays; }
PublicKey first_key_on(Machine& machine) { return relays_on(machine).front().key.public_key(); }

bool holds_any_seat_back(const Machine& machine) { return !machine.view().abstains_because.empty(); }

void doubt(Scene& scene, Machine& machine) { scene.faults.lose_disk(machine, Loss::kDoubted, machine.disk); }

Machine& first_without_a_seat(Scene& scene) {
  return *std::ranges::find_if(scene.simulation.machines,
                               [](const Machine& node) { return node.view().seats.empty(); });
}

// As an image of its whole disk, on another machine.
Machine& clone_of(Scene& scene, Machine& original, const Disk& image) {
  Installation copy = original.installation;
  copy.accepts_links = false;
  Machine& clone = scene.simulation.add_machine(copy);
  clone.disk = image;
  scene.simulation.checker.on_clone(original, clone);
  clone.start();
  return clone;
}

void drop_from_directories(Scene& scene, const HostedRelay& relay) {
  for (Machine& machine : scene.simulation.machines) {
    auto directory = std::make_shared<Directory>(*machine.installation.directory);
    directory->by_id.erase(relay.description.id);
    machine.set_directory(directory);
  }
}

TEST(Tickets, AreRenewedBySeatsAndIncomingSeatsAlone) {
  Scene scene({.honest_nodes = 12, .honest_relays = 12, .seats = 4});
  scene.run_epochs(1);
  EXPECT_EQ(scene.last_sealed().block->body[Section::kNonces].size(), 12);  // Nobody keeps the blank one.
  for (int epoch = 0; epoch < 6; ++epoch) {
    scene.run_epochs(1);
    const Context& context = *scene.last_sealed().context;
    std::set<PublicKey> expected(context.keys.begin(), context.keys.end());
    expected.insert(context.next_keys.begin(), context.next_keys.end());
    std::set<PublicKey> renewed;
    for (const Part& part : scene.last_sealed().block->body[Section::kNonces]) {
      renewed.insert(key_in_slot(context.state, part.slot));
    }
    EXPECT_EQ(renewed, expected);
    for (Machine& machine : scene.simulation.machines) {
      EXPECT_FALSE(machine.holds_any_back());
      EXPECT_LE(machine.disk.load<HeldTickets>(Table::kTickets).value().size(), 4);  // Three states', and one new.
    }
  }
  scene.simulation.reference.check_recompute(scene.node(0));
}

TEST(Tickets, CostALostOrRestoredDiskOneEpoch) {
  for (const Loss loss : {Loss::kEmptied, Loss::kRestored}) {
    Scene scene(seven_nodes());
    scene.run_epochs(2);
    scene.simulation.run_for(Seconds{10});
    scene.faults.lose_disk(scene.node(2), loss, Disk(scene.node(2).disk));
    scene.run_to_close(Seconds{-1});
    EXPECT_FALSE(scene.node(2).view().voting);
    scene.run_epochs(1);
    scene.run_to_close(Seconds{-1});
    EXPECT_TRUE(scene.node(2).view().voting);
  }
}

TEST(Tickets, OutlastAPowerCutEverywhereAtAnyMoment) {
  Scene scene(seven_nodes());
  for (const int offset_ms : {-60'000, -10'001, -10'000, -9'990, -100, 0, 100, 200, 300, 400, 600}) {
    scene.run_epochs(1);
    scene.run_to_close(Time{offset_ms});
    scene.faults.cut_all_power(Seconds{20});
    scene.simulation.run_for(Seconds{30});
    scene.run_epochs(1);
    for (Machine& machine : scene.simulation.machines) ASSERT_FALSE(machine.holds_any_back()) << offset_ms;
  }
}

// Three sound seats of four are up. The first has left the roster, or is unlisted.
TEST(Tickets, LetASoundSeatVoteAtOnceAfterASkip) {
  for (const bool has_left : {false, true}) {
    Scene scene({.term_epochs = 20, .recent_epochs = 2});
    HostedRelay& relay = relays_on(scene.node(0)).front();
    scene.run_epochs(1);
    relay.leaving = has_left;
    if (!has_left) drop_from_directories(scene, relay);
    scene.node(0).restart();
    scene.run_epochs(2);
    scene.node(0).kill();
    scene.run_epochs(5);
    scene.node(1).kill();
    scene.node(0).start();
    const Epoch open = scene.open_epoch();
    scene.run_to_close(Seconds{30});
    EXPECT_GT(scene.open_epoch(), open) << has_left;
  }
}

TEST(Tickets, HoldBackADiskThatSkipsThoughTheOtherLeftNoReport) {
  Scene scene({.term_epochs = 20, .recent_epochs = 2});
  Machine& node = scene.node(0);
  scene.run_epochs(1);
  scene.simulation.run_for(Seconds{10});
  const Disk unmounted = node.disk;
  scene.faults.lose_disk(node, Loss::kEmptied, {});
  scene.run_epochs(1);
  ASSERT_FALSE(node.holds_any_back());
  scene.faults.kill(node, kUntilHealed);
  scene.run_epochs(5);
  scene.faults.lose_disk(node, Loss::kRolledBack, unmounted);
  scene.simulation.run_for(Seconds{20});
  ASSERT_EQ(node.head().epoch, scene.open_epoch());
  EXPECT_FALSE(node.view().voting);
}

TEST(Tickets, GiveASeatWhoseRelayHasLeftItsVoteBack) {
  Scene scene({.term_epochs = 20});
  Machine& node = scene.node(0);
  relays_on(node).front().leaving = true;
  scene.run_epochs(2);
  ASSERT_FALSE(scene.simulation.reference.open().context->relay_with(first_key_on(node)));
  scene.faults.lose_disk(node, Loss::kEmptied, {});
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  EXPECT_TRUE(node.view().voting);
}

struct TicketsOfAJoiner : testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Version, TicketsOfAJoiner, kBothVersions, testing::PrintToStringParamName());

TEST_P(TicketsOfAJoiner, LetItVoteThoughItMissesTheEpochThatDrawsIt) {
  Scene scene(with_room_for_a_joiner(GetParam(), {}));
  scene.run_epochs(1);
  scene.start_joiner();
  scene.run_epochs(1);
  Machine& joiner = scene.node(4);
  joiner.kill();
  ASSERT_EQ(scene.state().roster.size(), 5);
  scene.run_epochs(1);
  ASSERT_EQ(scene.state().committee.size(), 5);
  joiner.start();
  scene.run_to_close(Seconds{-1});
  EXPECT_TRUE(joiner.view().voting);
}

TEST(Tickets, EndAnImagesVoteWithTheEpochAfterItWasTaken) {
  Scene scene({.term_epochs = 20});
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  const Disk image = scene.node(0).disk;
  scene.run_epochs(2);
  Machine& clone = clone_of(scene, scene.node(0), image);
  scene.simulation.run_for(Seconds{20});
  ASSERT_TRUE(clone.view().caught_up);
  EXPECT_FALSE(clone.view().voting);
  EXPECT_TRUE(scene.node(0).view().voting);
}

// The original is down for the term's last epoch, and so comes to its seat with the ticket that the image has too.
TEST(Tickets, EndTheVoteOfAnImageThatWasTakenWithoutASeat) {
  for (const std::uint32_t recent_epochs : {48U, 2U}) {
    for (const bool reports : {true, false}) {
      SCOPED_TRACE(fmt::format("{} recent epochs, reports: {}", recent_epochs, reports));
      Scene scene({.honest_nodes = 12, .honest_relays = 12, .term_epochs = 7, .recent_epochs = recent_epochs});
      scene.run_epochs(2);
      scene.simulation.disturb(kUntilHealed);
      scene.simulation.run_for(Seconds{10});
      std::map<Host, Disk> images;
      for (const Machine& each : scene.simulation.machines) {
        if (each.view().seats.empty()) images[each.host] = each.disk;
      }
      if (!reports) scene.simulation.on_results = [](Machine&, ProbeResults& results) { results.relays.clear(); };
      scene.run_epochs(4);
      const CommitteeKeys incoming = scene.simulation.reference.open().context->next_keys;
      std::erase_if(images, [&](const auto& image) {
        return std::ranges::count(incoming, relays_on(scene.node(image.first)).front().key.public_key()) == 0;
      });
      for (const auto& [host, image] : images) scene.node(host).kill();
      scene.run_epochs(1);
      for (const auto& [host, image] : images) scene.node(host).start();
      scene.simulation.run_for(Seconds{20});

      ASSERT_FALSE(images.empty());
      Machine& node = scene.node(images.begin()->first);
      EXPECT_TRUE(node.view().voting);
      scene.faults.lose_disk(node, Loss::kRolledBack, images.begin()->second);
      scene.simulation.run_for(Seconds{30});
      ASSERT_EQ(node.head().epoch, scene.open_epoch());
      EXPECT_TRUE(node.holds_any_back());
      scene.run_epochs(1);
      EXPECT_FALSE(node.holds_any_back());
    }
  }
}

TEST(Tickets, OfAnImageAreSuspendedThoughItIsRestartedInTheOneEpochThatOutdatesIt) {
  Scene scene({.honest_nodes = 6, .honest_relays = 6, .term_epochs = 20});
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  Machine& node = first_without_a_seat(scene);
  const Disk image = node.disk;
  scene.run_epochs(2);
  scene.faults.lose_disk(node, Loss::kRolledBack, image);
  for (int ms = 0; ms < 20'000 && node.head().epoch == Epoch{2}; ++ms) scene.simulation.run_for(Time{1});
  ASSERT_EQ(node.head().epoch, Epoch{3});
  node.restart();
  scene.simulation.run_for(Seconds{20});
  EXPECT_TRUE(node.holds_any_back());
}

TEST(Tickets, OfAnImageAreSuspendedByTheReportOfItsOwnEpoch) {
  Scene scene({.honest_nodes = 6, .honest_relays = 6, .term_epochs = 20});
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  Machine& node = first_without_a_seat(scene);
  const Disk image = node.disk;
  scene.run_to_close(Seconds{-1});
  node.kill();
  scene.run_epochs(1);
  node.start();
  scene.simulation.run_for(Seconds{20});
  EXPECT_FALSE(node.holds_any_back());
  scene.faults.lose_disk(node, Loss::kRolledBack, image);
  scene.simulation.run_for(Seconds{20});
  EXPECT_TRUE(node.holds_any_back());
}

TEST(Tickets, StayWithASeatWhoseOperatorReportsWhileItsNodeIsOffForTerms) {
  Scene scene({.recent_epochs = 2});
  Machine& node = scene.node(0);
  scene.run_epochs(2);
  scene.faults.kill(node, kUntilHealed);
  for (; scene.open_epoch() < Epoch{9}; scene.run_epochs(1)) {
    scene.simulation.run_for(Seconds{10});
    const Context& context = *scene.simulation.reference.open().context;
    const Report report{context.epoch(), {0}, {1}, std::vector<RoundTrip>(context.schedule.partners_of({0}).size())};
    scene.node(1).submit(encode(Signed<Report>::by(relays_on(node)[0].key, context.scope(Purpose::kReport), report)));
  }
  ASSERT_EQ(scene.state().roster[0].last_report, Epoch{8});
  node.start();
  scene.simulation.run_for(Seconds{20});
  EXPECT_TRUE(node.view().voting);
}

TEST(Tickets, StayWithANodeWithAnOutsideProberThatIsOffOverTheClose) {
  Scene scene({.honest_nodes = 6, .honest_relays = 6, .term_epochs = 20});
  scene.run_epochs(2);
  Machine& node = first_without_a_seat(scene);
  std::vector<Bytes> reports;
  scene.withhold_reports(node.host, reports);
  scene.run_to_close(Seconds{-20});
  node.submit(reports.at(0));
  scene.run_to_close(Seconds{-2});
  scene.faults.kill(node, Seconds{10});
  scene.simulation.run_for(Seconds{30});
  ASSERT_EQ(node.head().epoch, Epoch{3});
  EXPECT_FALSE(node.holds_any_back());
}

// An image would see a report that pledges, or a newer ticket.
TEST(Tickets, StayWithANodeThatStartsAfterTheCloseAndFindsOutsideReports) {
  Scene scene({.honest_nodes = 6, .honest_relays = 18, .term_epochs = 20});
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{5});
  const std::vector<Machine*> nodes = scene.simulation.honest_machines();
  const auto with_one_seat = std::ranges::find(nodes, 1, [](const Machine* each) { return each->view().seats.size(); });
  ASSERT_NE(with_one_seat, nodes.end());
  Machine& node = **with_one_seat;
  node.kill();
  const Context& context = *scene.record({2}).context;
  for (const HostedRelay& hosted : node.installation.settings.relays) {
    const RelayIndex relay = context.relay_with(hosted.key.public_key()).value();
    const std::vector round_trips(context.schedule.partners_of(relay).size(), RoundTrip::of(Milliseconds{9}));
    scene.node((node.host + 1) % 6)
        .submit(
            encode(Signed<Report>::by(hosted.key, context.scope(Purpose::kReport), {{2}, relay, {1}, round_trips})));
  }
  scene.run_to_close(Seconds{-1});
  for (Machine* other : nodes) {
    if (other != &node) scene.faults.slow_disk(*other, Seconds{5}, Seconds{30});
  }
  scene.run_to_close(Seconds{2});
  node.start();
  scene.run_epochs(1);
  ASSERT_FALSE(scene.simulation.checker.inbox(node.host, {2}).empty());
  EXPECT_FALSE(node.holds_any_back());
}

TEST(Tickets, StayWithARunningNodeAtEveryHandoverWheneverASecondMachineStarts) {
  for (const std::uint32_t starts_in : {3, 4, 5}) {
    for (const bool is_clone : {false, true}) {
      SCOPED_TRACE(fmt::format("from epoch {}, a clone: {}", starts_in, is_clone));
      Scene scene({.honest_nodes = 4, .honest_relays = 32, .seats = 10});
      scene.run_epochs(starts_in);
      scene.simulation.run_for(Seconds{10});
      Machine& first = *std::ranges::find_if(scene.simulation.machines, [](auto& each) { return each.view().voting; });
      Machine& second = clone_of(scene, first, first.disk);
      if (!is_clone) scene.faults.lose_disk(second, Loss::kEmptied, {});
      for (int epoch = 0; epoch < 10; ++epoch) {
        scene.run_epochs(1);
        if (epoch >= 5) std::ranges::for_each(std::array{&first, &second}, &Machine::restart);
        scene.simulation.run_for(Seconds{20});
        ASSERT_EQ(first.view().abstains_because, "") << scene.open_epoch().value;
      }
    }
  }
}

TEST(Tickets, StayWithANewDiskThoughASecondMachineStartsJustAfterItHasTakenThem) {
  for (const std::uint32_t lost_in : {3, 4}) {
    Scene scene({.honest_nodes = 4, .honest_relays = 32, .seats = 13});
    scene.run_epochs(lost_in);
    scene.simulation.run_for(Seconds{10});
    Machine& node = *std::ranges::min_element(scene.simulation.machines, {},
                                              [](const Machine& each) { return each.view().seats.size(); });
    scene.faults.lose_disk(node, Loss::kEmptied, {});
    scene.run_epochs(1);
    scene.faults.lose_disk(clone_of(scene, node, node.disk), Loss::kEmptied, {});
    for (int epoch = 0; epoch < 8; ++epoch) {
      scene.run_epochs(1);
      scene.simulation.run_for(Seconds{20});
      ASSERT_EQ(node.view().abstains_because, "") << lost_in << ", in epoch " << scene.open_epoch().value;
    }
  }
}

// The epoch after a stall closes as soon as it opens.
TEST(Tickets, StayWithARunningNodeBesideTwoOtherMachinesAfterAStall) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Scene scene({.honest_nodes = 4, .honest_relays = 32, .seats = 10}, {}, seed);
    scene.run_epochs(3 + seed % 2);
    Machine& first = scene.node(0);
    for (int other = 0; other < 2; ++other)
      scene.faults.lose_disk(clone_of(scene, first, first.disk), Loss::kEmptied, {});
    first.extra_sync_time = Seconds{1};
    scene.run_to_close(Seconds{-1});
    const Epoch stalled = scene.open_epoch();
    scene.faults.partition({.sides = {{1, 1}, {2, 2}, {3, 3}}}, Seconds{150});
    scene.simulation.run_for(Seconds{150});
    ASSERT_EQ(scene.open_epoch(), stalled);
    while (scene.open_epoch() < Epoch{6}) scene.run_epochs(1);
    scene.simulation.run_for(Seconds{20});
    EXPECT_EQ(first.view().abstains_because, "") << "seed " << seed;
  }
}

TEST(Tickets, StayWithARunningNodeBesideTwoOtherMachines) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Scene scene({.honest_nodes = 4, .honest_relays = 32, .seats = 10}, {}, seed);
    scene.run_epochs(3 + (seed - 1) % 3);
    Machine& first = scene.node(0);
    for (int other = 0; other < 2; ++other)
      scene.faults.lose_disk(clone_of(scene, first, first.disk), Loss::kEmptied, {});
    first.extra_sync_time = Seconds{2};
    bool has_kept_them = true;
    for (int epoch = 0; epoch < 12; ++epoch) {
      scene.run_epochs(1);
      scene.simulation.run_for(Seconds{20});
      has_kept_them &= first.view().abstains_because.empty();
    }
    EXPECT_TRUE(has_kept_them) << "seed " << seed;
  }
}

TEST(Tickets, StayWithANodeWithoutSeatsBesideItsFreshImage) {
  Scene scene({.honest_nodes = 12, .honest_relays = 12, .term_epochs = 20});
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  std::vector<Machine*> originals = scene.simulation.honest_machines();
  std::erase_if(originals, [](const Machine* each) { return each->view().voting; });
  for (Machine* original : originals) clone_of(scene, *original, original->disk);
  // Any second machine can have the ticket of a key without a seat for one epoch, which keeps both alarms raised.
  std::map<Host, bool> lacked_it;
  for (int epoch = 0; epoch < 12; ++epoch) {
    scene.run_epochs(1);
    for (const Machine* each : originals) {
      const bool lacks_it = each->holds_any_back();
      EXPECT_FALSE(std::exchange(lacked_it[each->host], lacks_it) && lacks_it) << each->host << " in " << epoch;
    }
  }
}

TEST(Tickets, ComeBackToARunningNodeThoughItsFirstDrawMissesTheBlock) {
  Scene scene({.honest_nodes = 12, .honest_relays = 12, .term_epochs = 20});
  scene.run_epochs(3);
  Machine& first = first_without_a_seat(scene);
  scene.faults.lose_disk(clone_of(scene, first, first.disk), Loss::kEmptied, {});
  while (!first.holds_any_back()) scene.run_epochs(1);
  scene.faults.partition({{{first.host, 1}}, true}, scene.simulation.shape.epoch_length + Seconds{5});
  scene.run_epochs(1);
  ASSERT_TRUE(first.holds_any_back());
  for (bool lacked_it = true; scene.open_epoch() < Epoch{15};) {
    scene.run_epochs(1);
    EXPECT_FALSE(std::exchange(lacked_it, first.holds_any_back()) && first.holds_any_back());
  }
}

// In each epoch of a term, before the reports and after them.
TEST(Tickets, GiveNoLaterSeatToAnImageOfARunningNodeWithoutSeats) {
  for (std::uint32_t seed = 0; seed < 9; ++seed) {
    Scene scene({.honest_nodes = 10, .honest_relays = 10}, {}, seed);
    scene.run_epochs(3 + seed % 3);
    scene.run_to_close(Seconds{std::array{-100, -20, -5}.at(seed / 3)});
    std::vector<Machine*> originals = scene.simulation.honest_machines();
    std::erase_if(originals, [](const Machine* each) { return each->view().voting; });
    for (Machine* original : originals) clone_of(scene, *original, original->disk);
    for (int epoch = 0; epoch < 8; ++epoch) {
      scene.run_epochs(1);
      scene.simulation.run_for(Seconds{20});
      ASSERT_TRUE(std::ranges::none_of(originals, [](const Machine* each) { return holds_any_seat_back(*each); }))
          << "seed " << seed << ", epoch " << scene.open_epoch().value;
    }
  }
}

// The disk that was there first returns after the other has run for some epochs.
TEST(Tickets, StayWithARunningNodeAtEveryHandoverWhenTheMachineThatItReplacedReturns) {
  Scene scene({.honest_nodes = 4, .honest_relays = 32, .seats = 13});
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  Machine& node = *std::ranges::min_element(scene.simulation.machines, {},
                                            [](const Machine& each) { return each.view().seats.size(); });
  const Disk old = node.disk;
  scene.faults.lose_disk(node, Loss::kEmptied, {});
  scene.run_epochs(3);
  clone_of(scene, node, old);
  for (int epoch = 0; epoch < 8; ++epoch) {
    scene.run_epochs(1);
    scene.simulation.run_for(Seconds{20});
    ASSERT_EQ(node.view().abstains_because, "") << scene.open_epoch().value;
  }
}

// The block that it has missed is the one that moved its tickets, in each epoch of a term.
TEST(Tickets, StayWithARunningNodeWhenTheMachineThatItReplacedReturnsInTheNextEpoch) {
  for (const std::uint32_t lost_in : {3, 4, 5}) {
    Scene scene({.honest_nodes = 4, .honest_relays = 32, .seats = 13});
    scene.run_epochs(lost_in);
    scene.simulation.run_for(Seconds{10});
    Machine& node = *std::ranges::min_element(scene.simulation.machines, {},
                                              [](const Machine& each) { return each.view().seats.size(); });
    const Disk old = node.disk;
    scene.faults.lose_disk(node, Loss::kEmptied, {});
    scene.run_epochs(1);
    scene.simulation.run_for(Seconds{10});
    clone_of(scene, node, old);
    for (int epoch = 0; epoch < 6; ++epoch) {
      scene.run_epochs(1);
      scene.simulation.run_for(Seconds{20});
      ASSERT_EQ(node.view().abstains_because, "") << lost_in << ", " << scene.open_epoch().value;
    }
  }
}

// Two seats of seven are down, so the log needs the original's vote. Images from just before a close hold two tickets.
TEST(Tickets, MakeACloneGiveWayToItsRunningOriginal) {
  for (const int offset_ms : {-200'000, -20'000, -1'000, -100, 0, 100, 300}) {
    Scene scene(seven_nodes());
    scene.run_epochs(3);
    for (const Host host : {5, 6}) scene.faults.kill(scene.node(host), kUntilHealed);
    scene.run_to_close(Time{offset_ms});
    const Epoch open = scene.open_epoch();
    Machine& clone = clone_of(scene, scene.node(0), scene.node(0).disk);
    scene.simulation.run_for(Seconds{10});
    EXPECT_TRUE(clone.holds_any_back()) << offset_ms;
    EXPECT_TRUE(!clone.view().signed_elsewhere.empty() || clone.view().counters.contains("forgotten_signatures"))
        << offset_ms;
    EXPECT_FALSE(scene.node(0).view().counters.contains("forgotten_signatures")) << offset_ms;
    EXPECT_TRUE(scene.simulation.run_until([&] { return scene.open_epoch() > open + 1; }, Seconds{500})) << offset_ms;
  }
}

TEST(Tickets, AreNotGivenUpToANodeThatHasTheKeyAndNoTicket) {
  Scene scene({.term_epochs = 20});
  scene.run_epochs(3);
  scene.faults.lose_disk(clone_of(scene, scene.node(0), scene.node(0).disk), Loss::kEmptied, {});
  scene.simulation.run_for(Seconds{20});
  scene.node(0).restart();
  scene.run_to_close(Seconds{-1});
  EXPECT_TRUE(scene.node(0).view().voting);
}

TEST(Tickets, StayWithALargeNodeWhileASecondMachineComesAndGoes) {
  for (const bool is_clone : {false, true}) {
    Scene scene({.honest_nodes = 3, .honest_relays = 7, .seats = 7, .term_epochs = 20});
    scene.run_epochs(3);
    scene.simulation.run_for(Seconds{10});
    Machine& second = clone_of(scene, scene.node(0), scene.node(0).disk);
    if (!is_clone) scene.faults.lose_disk(second, Loss::kEmptied, {});
    scene.simulation.run_for(Seconds{20});
    EXPECT_FALSE(scene.node(0).view().signed_elsewhere.empty());
    second.kill();
    EXPECT_NO_THROW(scene.run_epochs(3));
  }
}

TEST(Tickets, MoveWithTheirFolderAndEndAStallAtAnyMomentOfTheVoting) {
  for (Time offset{-50}; offset < Time{700}; offset += Time{75}) {
    Scene scene({.honest_nodes = 4, .honest_relays = 5, .seats = 5});
    scene.run_epochs(1);
    scene.run_to_close(offset);
    scene.node(0).kill();
    scene.simulation.run_for(Seconds{20});
    Machine& successor = clone_of(scene, scene.node(0), scene.node(0).disk);
    doubt(scene, successor);
    scene.faults.vouch_for(successor);
    EXPECT_NO_THROW(scene.run_epochs(2));
  }
}

TEST(Tickets, LetOneOfTwoMachinesVoteAndAlarmBothWithinTwoEpochs) {
  for (const bool is_clone : {false, true}) {
    for (const bool has_seat : {false, true}) {
      Scene scene({.honest_nodes = 6, .honest_relays = 6, .term_epochs = 20});
      scene.run_epochs(2);
      scene.simulation.run_for(Seconds{2});
      Machine& first = *std::ranges::find_if(scene.simulation.machines,
                                             [&](const Machine& each) { return each.view().voting == has_seat; });
      Machine& second = clone_of(scene, first, first.disk);
      if (!is_clone) scene.faults.lose_disk(second, Loss::kEmptied, {});
      std::set<const Machine*> alarmed;
      for (int epoch = 0; epoch < 5; ++epoch) {
        scene.run_epochs(1);
        scene.simulation.run_for(Seconds{20});
        ASSERT_TRUE(first.holds_any_back() || second.holds_any_back() || (is_clone && !has_seat && epoch == 0));
        for (const Machine* machine : {&first, &second}) {
          if (!machine->view().signed_elsewhere.empty()) alarmed.insert(machine);
        }
        EXPECT_TRUE(epoch == 0 || alarmed.size() == 2) << is_clone << has_seat << epoch;
      }
    }
  }
}

TEST(Tickets, InDoubtEverywherePauseTheLogUntilTheNodesAreVouchedFor) {
  Scene scene(seven_nodes());
  for (Time offset{-100}; offset < Time{400}; offset += Time{100}) {
    scene.run_epochs(1);
    scene.run_to_close(offset);
    for (Machine& machine : scene.simulation.machines) doubt(scene, machine);
    scene.simulation.run_for(Seconds{600});
    const Epoch paused = scene.open_epoch();
    ASSERT_THAT(scene.node(0).view().abstains_because, HasSubstr("--never-restored"));
    for (Machine& machine : scene.simulation.machines) scene.faults.vouch_for(machine);
    scene.simulation.run_for(Seconds{60});
    ASSERT_GT(scene.open_epoch(), paused);
  }
}

TEST(Tickets, OfARestoredBackupStaySuspendedWhenItIsMoved) {
  Scene scene({});
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  const std::array backups{scene.node(0).disk, scene.node(1).disk};
  scene.faults.kill(scene.node(3), kUntilHealed);
  scene.run_epochs(1);
  scene.faults.kill(scene.node(2), kUntilHealed);
  for (const Host host : {0, 1}) scene.faults.lose_disk(scene.node(host), Loss::kDoubted, backups.at(host));
  scene.node(3).start();
  scene.simulation.run_for(Seconds{30});
  for (const Host host : {0, 1}) {
    scene.node(host).kill();
    scene.node(host).prepare(Origin::kMoved);
    scene.node(host).start();
  }
  scene.simulation.run_for(Seconds{60});
  EXPECT_EQ(scene.node(3).head().epoch, Epoch{2});
}

TEST(Tickets, ThatWereErasedAreNotRevived) {
  Scene scene({});
  scene.run_epochs(2);
  Machine& node = scene.node(0);
  doubt(scene, node);
  node.kill();
  node.prepare(Origin::kRecovered);
  node.prepare(Origin::kVouched);
  node.start();
  scene.run_to_close(Seconds{-1});
  EXPECT_FALSE(node.view().voting);
}

TEST(Tickets, AreErasedByAnImageThatMeetsItsOwnList) {
  Scene scene({});
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-1});
  const Disk image = scene.node(0).disk;
  for (const Host host : {2, 3}) scene.faults.kill(scene.node(host), kUntilHealed);
  scene.simulation.run_for(Seconds{30});
  scene.faults.lose_disk(scene.node(0), Loss::kRolledBack, image);
  scene.simulation.run_for(Seconds{30});
  EXPECT_TRUE(scene.node(0).holds_any_back());
}

// If both drew the same, the log would name two stores.
TEST(Tickets, OfAnImageAndItsOriginalDifferThoughBothDrawInOneEpoch) {
  Scene scene({});
  Machine& node = scene.node(0);
  const auto newest = [&] { return node.disk.load<HeldTickets>(Table::kTickets).value().back(); };
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-17});
  ASSERT_LT(newest().drawn_in, scene.open_epoch());
  const Disk image = node.disk;
  scene.faults.partition({{{0, 1}}}, Seconds{4});
  scene.simulation.run_for(Seconds{3});
  const HeldTicket unheard = newest();
  scene.faults.reset_links(node);
  scene.faults.lose_disk(node, Loss::kRolledBack, image);
  scene.run_to_close(Time{-100});
  ASSERT_EQ(unheard.drawn_in, scene.open_epoch());
  ASSERT_EQ(newest().drawn_in, scene.open_epoch());
  EXPECT_NE(newest().ticket, unheard.ticket);
}

TEST(Tickets, AreDrawnAtOnceByARelayWithoutASeatThatHasLostItsDisk) {
  Scene scene({.honest_nodes = 6, .honest_relays = 6, .term_epochs = 20});
  scene.run_epochs(2);
  Machine& node = first_without_a_seat(scene);
  scene.faults.lose_disk(node, Loss::kEmptied, {});
  scene.run_epochs(1);
  EXPECT_FALSE(node.holds_any_back());
}

// Without tickets such a network goes on, by copying votes.
TEST(Tickets, LostByMoreThanFSeatsPauseTheLogUntilARelaunch) {
  Scene scene({.honest_nodes = 3, .honest_relays = 7, .seats = 7, .term_epochs = 20});
  scene.run_epochs(2);
  Machine& large = scene.node(0);
  ASSERT_EQ(relays_on(large).size(), 3);
  scene.faults.lose_disk(large, Loss::kEmptied, {});
  EXPECT_THROW(scene.run_epochs(1), Paused);
  EXPECT_THAT(large.view().abstains_because, HasSubstr("restart"));
  EXPECT_THAT(scene.node(1).view().waits_because, HasSubstr("3 of the 7 seats lack their tickets"));
}

}  // namespace
}  // namespace tickets_test
}  // namespace driftway::sim
