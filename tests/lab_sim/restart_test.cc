// A stalled log goes on under a new committee. trial_test.cc has the same under drawn faults.
#include "log/replay.h"
#include "log/restarting.h"
#include "protocol/common/signing_rights.h"
#include "roster/absence.h"
#include "tests/lab_sim/scene.h"
#include "tests/support/known_bug.h"

namespace driftway::sim {
namespace restart_test {
namespace {

using testing::HasSubstr;

// The four seats are two fifths of the relays.
Shape ten_nodes() {
  return {.honest_nodes = 10, .honest_relays = 10, .seats = 4, .epoch_length = Seconds{240}, .term_epochs = 6};
}

std::vector<Machine*> nodes_where(Scene& scene, bool have_seats) {
  std::vector<Machine*> nodes = scene.restarter.nodes_on(0);
  std::erase_if(nodes, [&](const Machine* node) { return node->view().seats.empty() == have_seats; });
  return nodes;
}

void cut_off(Scene& scene, const std::vector<Machine*>& nodes) {
  Cut cut;
  for (const Machine* node : nodes) cut.sides[node->host] = 1;
  scene.faults.partition(cut, kUntilHealed);
}

// Epoch 2 has its pledges, and only the four seats can decide it.
struct CutOffCommittee : testing::Test {
  CutOffCommittee() {
    scene.senders.share = 0.3;
    scene.senders.timings = {Timing::kInTime};
    scene.run_epochs(2);
    scene.run_to_close(Seconds{-2});
    members = nodes_where(scene, true);
    others = nodes_where(scene, false);
    cut_off(scene, members);
    scene.simulation.run_for(Seconds{30});
  }

  Scene scene{ten_nodes()};
  std::vector<Machine*> members;
  std::vector<Machine*> others;
};

TEST(Pledges, RideInTheReportsOfACalmNetwork) {
  Scene scene(ten_nodes());
  scene.run_epochs(4);
  scene.run_to_close(Seconds{-10});
  for (Machine& node : scene.simulation.machines) {
    EXPECT_EQ(node.view().restart.pledged_percent, 100);
    EXPECT_EQ(node.view().counters["bare_pledges"], 0);
    EXPECT_EQ(node.view().restart.last_pledged_percent, 100);
  }
}

TEST(Pledges, OfRelaysWithOutsideProbersComeBeforeTheClose) {
  Scene scene(ten_nodes());
  scene.senders.share = 1;
  scene.senders.timings = {Timing::kInTime};
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-1});
  for (Machine& node : scene.simulation.machines) EXPECT_GE(node.view().restart.pledged_percent, 60);
}

TEST(Pledges, OfTooFewHoldUpACommitteeThatIsWholeUntilOneMoreReturns) {
  Scene scene(ten_nodes());
  scene.run_epochs(2);
  std::vector<Machine*> lost = nodes_where(scene, false);
  lost.pop_back();
  for (Machine* node : lost) scene.faults.kill(*node, kUntilHealed);
  scene.run_to_close(Seconds{300});
  ASSERT_EQ(scene.open_epoch(), Epoch{2});
  for (const Machine* node : scene.restarter.nodes_on(0)) {
    EXPECT_THAT(node->view().waits_because, HasSubstr("50% of the regulars have pledged"));
    EXPECT_FALSE(node->view().caught_up);
  }
  lost.front()->start();
  scene.run_epochs(2);
  EXPECT_TRUE(scene.last_sealed().statement->complete);
}

TEST(Pledges, AreNotTakenInAPostedReport) {
  Scene scene(ten_nodes());
  scene.run_epochs(2);
  std::vector<Bytes> reports;
  scene.withhold_reports(0, reports);
  scene.run_to_close(Seconds{-5});
  auto report = body_of<Report>(reports.at(0));
  report.pledges = true;
  const Scope scope = scene.simulation.reference.open().context->scope(Purpose::kReport);
  const Bytes pledging = encode(Signed<Report>::by(scene.node(0).installation.settings.relays[0].key, scope, report));
  const Admission refusal = scene.node(0).submit(pledging).value();
  EXPECT_EQ(refusal.kind, Admission::Kind::kInvalid);
  EXPECT_THAT(refusal.cause, HasSubstr("carries a pledge"));
  EXPECT_EQ(scene.node(0).submit(reports.at(0)).value().kind, Admission::Kind::kPending);
}

// Its old disk may still endorse a record from the base before. spec/restart.pml has the fork.
TEST(Pledges, ForARecordsFirstEpochDoNotComeFromADiskThatTheBaseNamed) {
  Scene scene({.honest_nodes = 20, .honest_relays = 20, .seats = 4, .epoch_length = Seconds{240}, .term_epochs = 6});
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  Machine& renewed = *nodes_where(scene, false).front();
  scene.faults.lose_disk(renewed, Loss::kEmptied, {});
  scene.run_epochs(1);
  scene.simulation.run_for(Seconds{10});
  ASSERT_FALSE(renewed.holds_any_back());
  for (Machine* node : nodes_where(scene, true)) scene.faults.kill(*node, kUntilHealed);
  scene.run_to_close(Seconds{30});

  RestartRecord record = scene.restarter.propose().value();
  const Context& stalled = *scene.record({3}).context;
  Bitmap absent;
  for (const PublicKey& seat : stalled.keys) absent.add(stalled.relay_with(seat).value().value);
  record.attempts = {best_attempt(stalled.electorate, stalled.state.beacon, absent, record.first_epoch())};
  scene.restarter.publish(record, scene.restarter.nodes_on(0));
  scene.simulation.run_for(Seconds{200});
  ASSERT_EQ(renewed.head().epoch, record.first_epoch());
  EXPECT_EQ(renewed.view().restart.pledged_percent, 75);
}

// Eight of twenty have died with the seats, and the log has been restarted.
struct TwoFifthsGone : testing::Test {
  TwoFifthsGone() {
    scene.run_epochs(2);
    scene.simulation.run_for(Seconds{10});
    dead = nodes_where(scene, true);
    for (Machine* node : dead) scene.faults.kill(*node, kUntilHealed);
    scene.run_to_close(Seconds{30});
    record = scene.restarter.restart();
    scene.simulation.run_for(Seconds{10});
  }

  Scene scene{{.honest_nodes = 20, .honest_relays = 20, .seats = 8, .epoch_length = Seconds{240}, .term_epochs = 24}};
  std::vector<Machine*> dead;
  RestartRecord record;
};

TEST_F(TwoFifthsGone, TheLogBearsTheLossOfAnotherTenthFromTheFirstVerdictOn) {
  const std::vector<Machine*> survivors = scene.restarter.nodes_on(0);
  for (Machine* node : std::span(survivors).first(2)) scene.faults.kill(*node, kUntilHealed);
  scene.run_epochs(4);
  EXPECT_EQ(scene.last_sealed().block->header.reports, 10);
  scene.faults.kill(*survivors[2], kUntilHealed);
  scene.simulation.run_for(3 * scene.simulation.shape.epoch_length);
  EXPECT_THAT(survivors.back()->view().waits_because, HasSubstr("55% of the regulars have pledged"));
}

TEST_F(TwoFifthsGone, ASurvivorThatMissedOneCloseStillCountsBesideTheExcused) {
  const std::vector<Machine*> survivors = scene.restarter.nodes_on(0);
  survivors[2]->kill();
  scene.run_epochs(1);
  survivors[2]->start();
  for (Machine* node : std::span(survivors).first(2)) scene.faults.kill(*node, kUntilHealed);
  scene.run_epochs(3);
  EXPECT_EQ(scene.last_sealed().block->header.reports, 10);
}

// Then `lost` of the twelve survivors die, and `returning` of the eight come back, the two excused first.
struct SomeOfTwoFifthsReturn : TwoFifthsGone {
  void exchange(std::size_t lost, std::size_t returning) {
    const std::vector<Machine*> survivors = scene.restarter.nodes_on(0);
    for (Machine* node : std::span(survivors).first(lost)) scene.faults.kill(*node, kUntilHealed);
    const Context& context = *scene.simulation.reference.open().context;
    const Bitmap excused = Absence::among(context.electorate.current, context.state.roster).excused;
    ASSERT_EQ(excused.count(), 2);
    std::ranges::stable_partition(dead, [&](const Machine* node) {
      return excused.has(context.relay_with(node->installation.settings.relays.front().key.public_key())->value);
    });
    for (Machine* node : std::span(dead).first(returning)) node->start();
    scene.simulation.run_for(Seconds{60});
  }
};

TEST_F(SomeOfTwoFifthsReturn, AndTheExcusedAmongThemCompleteARestart) {
  exchange(6, 6);
  scene.restarter.restart();
}

TEST_F(SomeOfTwoFifthsReturn, AndTheExcusedSignNothingWhileTheOthersCouldPassAGate) {
  exchange(7, 7);
  scene.restarter.publish(scene.restarter.propose().value(), scene.restarter.nodes_on(0));
  scene.simulation.run_for(Seconds{100});
  for (const Machine* node : scene.restarter.nodes_on(0)) EXPECT_EQ(node->view().restart.endorsed_percent, 50);
}

// The test above is why: five survivors are under half of the twelve.
TEST_F(SomeOfTwoFifthsReturn, AndAnyThreeFifthsCompleteARestart) {
  exchange(7, 7);
  record = scene.restarter.propose().value();
  scene.restarter.publish(record, scene.restarter.nodes_on(0));
  KNOWN_BUG("the-excused-cannot-end-a-stall",
            scene.simulation.run_until([&] { return scene.open_epoch() > record.first_epoch(); }, kTimeToHeal));
}

Bitmap places(std::uint32_t first, std::uint32_t end) {
  Bitmap some;
  for (std::uint32_t place = first; place < end; ++place) some.add(place);
  return some;
}

// Or the six others and both of the excused could endorse a record, with the survivors that seem lost.
TEST(Absence, OfTheOthersAddsNoPledgeToThoseOfTheExcused) {
  const Absence absence{places(0, 20), places(0, 8), places(0, 2)};
  EXPECT_EQ(absence.counted_at_the_gate(places(8, 18)).count(), 12);
  EXPECT_EQ(absence.counted_at_the_gate(places(7, 17)).count(), 11);
  EXPECT_EQ(absence.counted_at_the_gate(places(0, 12)).count(), 12);
}

// No split of twenty relays lets a gate and a record share fewer than four who really did both.
TEST(Absence, LeavesAGateAndARecordAFifthInCommon) {
  for (std::uint32_t away = 7; away <= 8; ++away) {
    const std::uint32_t excused = away - 6;
    const Absence absence{places(0, 20), places(0, away), places(0, excused)};
    const std::array<std::uint32_t, 3> firsts{0, excused, away};
    const std::array<std::uint32_t, 3> sizes{excused, away - excused, 20 - away};
    std::vector<Bitmap> gates;
    std::vector<Bitmap> records;
    for (std::uint32_t choice = 0; choice < (sizes[0] + 1) * (sizes[1] + 1) * (sizes[2] + 1); ++choice) {
      Bitmap lowest;
      Bitmap highest;
      for (std::uint32_t kind = 0, left = choice; kind < 3; left /= sizes.at(kind++) + 1) {
        const std::uint32_t count = left % (sizes.at(kind) + 1);
        lowest |= places(firsts.at(kind), firsts.at(kind) + count);
        highest |= places(firsts.at(kind) + sizes.at(kind) - count, firsts.at(kind) + sizes.at(kind));
      }
      if (absence.counted_at_the_gate(lowest).count() >= 12) gates.push_back(lowest);
      if (absence.signers_among(highest).count() >= 12) records.push_back(absence.signers_among(highest));
    }
    std::size_t least = 20;
    for (const Bitmap& gate : gates) {
      for (const Bitmap& record : records) least = std::min(least, (gate & record).count());
    }
    EXPECT_EQ(least, 4) << away;
  }
}

// The old keys are half of the former regulars.
TEST(Pledges, GoOnThoughHalfOfTheRelaysLeaveOrChangeKeysInOneBlock) {
  for (const bool have_successors : {false, true}) {
    Scene scene({.term_epochs = 2});
    scene.run_epochs(2);
    std::vector<PublicKey> old_keys;
    for (const Host host : {0, 1}) {
      std::vector<HostedRelay>& relays = scene.node(host).installation.settings.relays;
      const Description description = relays.front().description;
      relays.front().leaving = true;
      old_keys.push_back(relays.front().key.public_key());
      if (have_successors)
        scene.list(relays.emplace_back(scene.simulation.population.new_key(description.id), description));
      scene.node(host).restart();
    }
    scene.run_epochs(1);
    scene.simulation.run_for(Seconds{5});
    ASSERT_EQ(scene.state().participation.value().departed.size(), 2);
    EXPECT_NE(scene.node(0).view().leaving.at(old_keys[0]), "");
    scene.run_epochs(3);
    EXPECT_TRUE(scene.last_sealed().statement->complete);
  }
}

TEST_F(CutOffCommittee, SealsOneOrphanAndSaysThatItMayHaveBeenReplaced) {
  const RestartRecord record = scene.restarter.restart();
  EXPECT_EQ(record.base, Epoch{1});
  EXPECT_EQ(record.first_epoch(), Epoch{6});
  scene.simulation.run_for(Seconds{1000});
  for (const Machine* member : members) {
    EXPECT_EQ(member->head().epoch, Epoch{3});
    EXPECT_EQ(member->head().last_complete, Epoch{2});
    EXPECT_FALSE(member->view().caught_up);
    EXPECT_THAT(member->view().waits_because, HasSubstr("may have gone on without this node"));
  }

  scene.heal_and_recover();
  EXPECT_THAT(scene.simulation.timeline.trace(SIZE_MAX), HasSubstr("Epoch 2 is kept as an orphan"));
  for (Machine& node : scene.simulation.machines) {
    EXPECT_EQ(node.view().restart.last, record);
    const Bitmap saved = slots_of(node.disk.load<Block>(Table::kBlock, {2}).value().body[Section::kReports]);
    EXPECT_EQ(saved.count(), 10);
    EXPECT_TRUE(ReceiptBook::open(node.disk, {2}));
    scene.simulation.reference.check_recompute(node);
  }
}

TEST_F(CutOffCommittee, LearnsOfTheRestartFromOneNodeBeforeItsNextClose) {
  scene.restarter.publish(scene.restarter.propose().value(), others);
  scene.simulation.run_for(Seconds{40});
  members.push_back(others.front());
  cut_off(scene, members);
  scene.simulation.run_for(Seconds{40});
  for (const Machine* member : members) EXPECT_GE(member->head().epoch, Epoch{6});
}

// As `init --restore` writes one. That committee has sealed the base too.
TEST_F(CutOffCommittee, ACheckpointAtItsOrphanLeadsAcrossTheRestart) {
  scene.restarter.restart();
  Machine& node = scene.simulation.add_machine(scene.simulation.population.empty_node());
  node.installation.settings.checkpoint = {{2}, committee_hash(scene.record({2}).context->keys)};
  node.start();
  EXPECT_TRUE(scene.simulation.run_until([&] { return node.view().caught_up; }, Seconds{60}));
}

TEST_F(CutOffCommittee, IsNotReplacedByATimeoutOrByHalfOfTheRelays) {
  const RestartRecord record = scene.restarter.propose().value();
  scene.simulation.run_for(Seconds{1000});
  scene.restarter.publish(record, {others.begin() + 1, others.end()});
  scene.simulation.run_for(Seconds{300});
  EXPECT_EQ(scene.simulation.reference.newest_restart(), Epoch{0});
  EXPECT_EQ(others.back()->view().restart.endorsed_percent, 50);

  for (Machine* node : others) node->restart();
  scene.restarter.publish(record, {others.front()});
  scene.simulation.run_for(Seconds{60});
  EXPECT_EQ(scene.simulation.reference.newest_restart(), Epoch{6});
}

TEST_F(CutOffCommittee, EndorsersRefuseWhatWouldBreakTheirPromise) {
  Machine& node = *others.front();
  const RestartRecord record = scene.restarter.propose().value();
  const auto answer_to = [&](const std::function<void(RestartRecord&)>& change) {
    RestartRecord changed = record;
    change(changed);
    const Admission admission = node.endorse(changed).value();
    return admission.kind == Admission::Kind::kPending ? "endorsed" : admission.cause;
  };
  const auto rival = [](RestartRecord& each) { each.attempts[0].draw ^= 1; };
  EXPECT_THAT(answer_to([](RestartRecord& each) { each.base_hash = {}; }), HasSubstr("does not continue"));
  EXPECT_THAT(answer_to([](RestartRecord& each) { each.base = {0}; }), HasSubstr("the log has gone on"));
  EXPECT_THAT(answer_to([](RestartRecord& each) { each.base = {2}; }), HasSubstr("yet to reach"));
  EXPECT_THAT(answer_to([](RestartRecord& each) { each.attempts.clear(); }), HasSubstr("no committee"));
  EXPECT_THAT(answer_to([](RestartRecord& each) { each.attempts[0].struck_out = {}; }), HasSubstr("the seats"));
  EXPECT_THAT(answer_to([](RestartRecord& each) { each.attempts[0].first_epoch = {6000}; }), HasSubstr("too many"));

  const Disk backup = node.disk;
  EXPECT_EQ(answer_to([](RestartRecord&) {}), "endorsed");
  scene.simulation.run_for(Seconds{1});
  node.lose_power();
  node.start();
  EXPECT_THAT(answer_to(rival), HasSubstr("must begin later"));
  for (const Loss loss : {Loss::kDoubted, Loss::kRestored}) {
    scene.faults.lose_disk(node, loss, backup);
    scene.simulation.run_for(Seconds{30});
    EXPECT_THAT(answer_to(rival), HasSubstr("whose tickets its store holds"));
  }
}

TEST_F(CutOffCommittee, EndorsersWhoSplitBetweenTwoRecordsJoinInAThird) {
  RestartRecord record = scene.restarter.propose().value();
  scene.restarter.publish(record, {others.begin(), others.begin() + 3});
  record.attempts[0].draw ^= 1;
  scene.restarter.publish(record, {others.begin() + 3, others.end()});
  scene.simulation.run_for(Seconds{100});
  EXPECT_EQ(scene.restarter.restart().first_epoch(), Epoch{12});
  scene.heal_and_recover();
}

TEST_F(CutOffCommittee, ARecordThatSeatsTheAbsentCostsASecond) {
  RestartRecord record = scene.restarter.propose().value();
  Bitmap absent;
  const Context& stalled = *scene.record({2}).context;
  for (const PublicKey& seat : stalled.keys) absent.add(stalled.relay_with(seat).value().value);
  record.attempts = {best_attempt(stalled.electorate, stalled.state.beacon, absent, record.first_epoch())};
  scene.restarter.publish(record, others);
  scene.simulation.run_for(Seconds{200});
  ASSERT_EQ(scene.open_epoch(), Epoch{6});
  EXPECT_EQ(scene.restarter.restart().attempts.size(), 2);
  scene.heal_and_recover();
}

// The side has a quorum of seats only with a colluder, who answers their calls and does not vote.
TEST(Restart, LeavesNoLatestWithACommitteeThatSeemsAboutToDecide) {
  Shape shape = ten_nodes();
  shape.honest_nodes = shape.honest_relays = 9;
  shape.colluding_nodes = shape.colluding_relays = 1;
  for (std::uint64_t seed = 1;; ++seed) {
    Scene scene(shape, {{Trick::kStall}}, seed);
    if (std::ranges::none_of(keys_of(scene.state().committee), std::bind_front(&Machine::hosts, &scene.node(9))))
      continue;
    scene.adversary.pledges_for_all = scene.adversary.endorses_all = true;
    scene.run_epochs(2);
    scene.run_to_close(Seconds{-2});
    std::vector<Machine*> members = nodes_where(scene, true);
    members.pop_back();
    cut_off(scene, members);
    scene.simulation.run_for(Seconds{100});
    EXPECT_TRUE(members.front()->view().caught_up);
    scene.restarter.restart();
    EXPECT_FALSE(members.front()->view().caught_up);
    return;
  }
}

// Colluders complete a record and hold it back. The others go on from its orphan, which one node has never seen.
TEST(Restart, ANodeThatTookTheBaseForAnOrphanFetchesItsState) {
  Shape shape = ten_nodes();
  shape.honest_nodes = shape.honest_relays = 9;
  shape.colluding_nodes = shape.colluding_relays = 1;
  Scene scene(shape);
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-2});
  std::vector<Machine*> members = nodes_where(scene, true);
  std::vector<Machine*> endorsers = nodes_where(scene, false);
  endorsers.resize(5);
  cut_off(scene, members);
  scene.restarter.publish(scene.restarter.propose().value(), endorsers);
  scene.simulation.run_for(Seconds{60});
  const PromiseWatch::Endorsed withheld = scene.simulation.promises.records().begin()->second;

  Machine& stray = *endorsers.front();
  cut_off(scene, {&stray});
  scene.simulation.run_for(Seconds{60});
  RestartRecord second = scene.restarter.propose().value();
  ASSERT_EQ(second.base, Epoch{2});
  scene.restarter.publish(second, scene.restarter.nodes_on(0));
  ASSERT_TRUE(scene.simulation.run_until([&] { return scene.open_epoch() == second.first_epoch(); }, Seconds{60}));
  const std::vector<Machine*> rest = scene.restarter.nodes_on(0);
  ASSERT_TRUE(
      scene.simulation.run_until([&] { return rest.front()->head().epoch == second.first_epoch(); }, Seconds{5}));
  for (Machine* node : rest) node->kill();
  scene.adversary.show_restart(withheld);
  ASSERT_TRUE(scene.simulation.run_until([&] { return stray.head().epoch == Epoch{6}; }, Seconds{60}));

  scene.faults.heal();
  rest.front()->start();
  EXPECT_TRUE(scene.simulation.run_until([&] { return stray.head().epoch == second.first_epoch(); }, Seconds{60}));
  for (Machine* node : rest) node->start();
  scene.heal_and_recover();
  scene.simulation.reference.check_recompute(stray);
  EXPECT_TRUE(stray.disk.has(Table::kVerdict, {2}));
}

// One of the four seats is dead. Another hears the rest sign the statement, is not heard itself, and then dies.
TEST(Restart, KeepsWhatWasSavedByTheOnlyNodeThatSealedIt) {
  Scene scene(ten_nodes());
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-2});
  std::vector<Machine*> members = nodes_where(scene, true);
  scene.faults.kill(*members.back(), kUntilHealed);
  members.pop_back();
  Machine& sealer = *members.front();
  const auto has_decided = [](const Machine* member) { return member->view().stage >= Stage::kDecided; };
  while (std::ranges::none_of(members, has_decided)) scene.simulation.run_for(Milliseconds{1});
  scene.faults.partition({{{sealer.host, 1}}, true}, kUntilHealed);
  scene.simulation.run_for(Seconds{30});
  ASSERT_TRUE(ReceiptBook::open(sealer.disk, {2}));
  scene.faults.kill(sealer, kUntilHealed);
  ASSERT_EQ(scene.restarter.restart().base, Epoch{1});
  scene.run_epochs(3);
  for (const Machine* survivor : scene.restarter.nodes_on(0)) {
    EXPECT_FALSE(survivor->disk.has(Table::kSeal, {2}));
    EXPECT_EQ(survivor->disk.get({Table::kBlock, {2}}), sealer.disk.get({Table::kBlock, {2}})) << survivor->host;
    EXPECT_TRUE(survivor->disk.has(Table::kDecision, {2}));
  }
  scene.heal_and_recover();
  for (const Machine& node : scene.simulation.machines) EXPECT_TRUE(ReceiptBook::open(node.disk, {2}));
}

// After two restarts, with more than a term after each.
struct RestartedTwice : testing::Test {
  RestartedTwice() {
    scene.run_epochs(2);
    for (int restarts = 0; restarts < 2; ++restarts) {
      scene.simulation.run_for(Seconds{10});
      std::vector<Machine*> members = nodes_where(scene, true);
      members.resize(3);
      for (Machine* member : members) scene.faults.kill(*member, kUntilHealed);
      scene.run_to_close(Seconds{30});
      records.push_back(scene.restarter.restart());
      scene.faults.heal();
      scene.run_epochs(3);
    }
  }

  Machine& new_node(const std::function<void(NodeSettings&)>& set) {
    Machine& node = scene.simulation.add_machine(scene.simulation.population.empty_node());
    set(node.installation.settings);
    node.start();
    return node;
  }

  Scene scene{{.honest_nodes = 10, .honest_relays = 10, .seats = 4, .term_epochs = 3, .recent_epochs = 3}};
  std::vector<RestartRecord> records;
};

TEST_F(RestartedTwice, NewNodesSkipOrReplayAcrossBoth) {
  Machine& skipper = new_node([](NodeSettings&) {});
  Machine& archive = new_node([](NodeSettings& settings) { settings.archive = true; });
  Machine& checked = new_node([&](NodeSettings& settings) {
    const Epoch first = records.front().first_epoch();
    settings.checkpoint = {first, committee_hash(scene.record(first).context->keys)};
  });
  scene.heal_and_recover();
  for (const Machine* node : {&skipper, &archive, &checked}) {
    EXPECT_EQ(Gaps::of(node->disk).all.size(), 2);
    EXPECT_EQ(node->disk.count(Table::kSeal), scene.node(0).disk.count(Table::kSeal));
    scene.simulation.reference.check_recompute(*node);
  }
  EXPECT_LT(skipper.disk.count(Table::kVerdict), archive.disk.count(Table::kVerdict));
  EXPECT_EQ(archive.disk.count(Table::kVerdict), archive.disk.count(Table::kSeal));
}

TEST_F(RestartedTwice, ANodeStopsRatherThanSkipItsCheckpoint) {
  const Epoch skipped = records.front().first_epoch() - 1;
  ASSERT_LT(records.front().base, scene.simulation.population.network()->genesis.term_start(skipped));
  new_node([&](NodeSettings& settings) {
    settings.checkpoint = {skipped, committee_hash(scene.record({0}).context->keys)};
  });
  EXPECT_THAT([&] { scene.simulation.run_for(Seconds{60}); },
              testing::ThrowsMessage<Violation>(HasSubstr("which `checkpoint` names")));
}

// The orphan's committee is known only from the handover, which the line does not need.
TEST(Restart, FromTheEndOfATermIsSkippedByANodeThatMissedTheHandover) {
  Scene scene({.honest_nodes = 20, .honest_relays = 20, .seats = 4, .term_epochs = 6, .recent_epochs = 2});
  scene.run_epochs(1);
  Machine& absent = *nodes_where(scene, false).front();
  absent.kill();
  scene.run_epochs(5);
  scene.run_to_close(Seconds{-2});
  cut_off(scene, nodes_where(scene, true));
  scene.simulation.run_for(Seconds{30});
  ASSERT_EQ(scene.restarter.restart().base, Epoch{5});
  scene.faults.heal();
  scene.run_epochs(6);
  absent.start();
  scene.heal_and_recover();
  EXPECT_TRUE(absent.disk.has(Table::kBlock, {6}));
  scene.simulation.reference.check_recompute(absent);
}

TEST(Restart, ThatIsFalseIsFetchedOnceFromEachNeighbourWhileTheLogMoves) {
  Scene scene(five_and_two_colluders());
  scene.run_epochs(2);
  scene.simulation.run_for(Seconds{10});
  scene.adversary.show_restart({scene.restarter.propose().value()});
  scene.run_to_close(Seconds{-1});
  EXPECT_LE(scene.node(3).view().counters["invalid_messages"], 2);
  scene.simulation.disturb(kUntilHealed);
  for (const Host host : {0, 1, 2}) scene.node(host).kill();
  scene.run_to_close(Seconds{30});
  EXPECT_GT(scene.node(3).view().counters["invalid_messages"], 2);
}

// As if the keys of a past roster had all leaked.
TEST(Restart, FromAnOldBaseIsIgnoredHoweverManyEndorseIt) {
  Scene scene(five_and_two_colluders());
  scene.run_epochs(4);
  const Context& then = *scene.record({2}).context;
  PromiseWatch::Endorsed forged{{{1}, scene.record({1}).statement->hash()}};
  forged.record.attempts = {best_attempt(then.electorate, then.state.beacon, {}, {12})};
  for (std::uint32_t place = 0; const PublicKey& key : then.electorate.keys) {
    const Scope scope = endorsement_scope(then.network->id, forged.record);
    forged.signatures[place++] = scene.simulation.population.secret_of(key).sign(scope, encode(forged.record.hash()));
  }
  scene.adversary.show_restart(forged);
  scene.simulation.disturb(kUntilHealed);
  for (const Host host : {0, 1, 2}) scene.node(host).kill();
  scene.run_to_close(Seconds{60});
  EXPECT_EQ(scene.open_epoch(), Epoch{4});
}

// Its proof takes two pages, and the node that returns has none of the endorsements.
TEST(Restart, OfALargeNetworkSeats256) {
  Scene scene({.honest_nodes = 5, .honest_relays = 10'000, .epoch_length = Seconds{600}, .term_epochs = 24});
  scene.run_epochs(1);
  scene.simulation.run_for(Seconds{10});
  std::vector<Machine*> members = nodes_where(scene, true);
  members.resize(2);
  for (Machine* member : members) scene.faults.kill(*member, kUntilHealed);
  scene.run_to_close(Seconds{30});
  const RestartRecord record = scene.restarter.restart();
  EXPECT_EQ(scene.state().committee.size(), 256);
  Machine& returned = *members.front();
  returned.start();
  EXPECT_TRUE(scene.simulation.run_until([&] { return returned.head().epoch == scene.open_epoch(); }, Seconds{60}));
  EXPECT_GT(returned.disk.get({Table::kRestart, record.first_epoch()}).value().size(), kPageBytes);
}

// The overlay's draws then hardly ever join two regulars. If those have no address family in common, or take no links,
// only the newcomers can.
TEST(Restart, GathersEndorsementsAmongManyNewcomers) {
  enum class Regulars : std::uint8_t { kUsual, kOfTwoFamilies };
  for (const Regulars regulars : {Regulars::kUsual, Regulars::kOfTwoFamilies}) {
    Shape shape = ten_nodes();
    shape.newcomer_nodes = 20;
    shape.newcomer_relays = shape.most_changes = 400;
    if (regulars == Regulars::kOfTwoFamilies) shape.families = {kIpv4, kIpv6};
    Scene scene(shape);
    scene.run_epochs(3);
    ASSERT_EQ(scene.state().roster.size(), 410);
    for (Machine* member : nodes_where(scene, true)) scene.faults.kill(*member, kUntilHealed);
    scene.run_to_close(Seconds{200});
    std::vector<Machine*> asked = scene.restarter.nodes_on(0);
    if (regulars == Regulars::kUsual) asked.resize(6);
    scene.restarter.publish(scene.restarter.propose().value(), asked);
    EXPECT_TRUE(
        scene.simulation.run_until([&] { return scene.node(29).view().restart.last.has_value(); }, Seconds{120}));
  }
}

TEST_F(CutOffCommittee, ANodeWithoutAVoicePassesEndorsementsOnAndSignsNone) {
  Machine& renewed = *others.front();
  scene.faults.lose_disk(renewed, Loss::kEmptied, {});
  scene.simulation.run_for(Seconds{60});
  scene.restarter.publish(scene.restarter.propose().value(), others);
  scene.simulation.run_for(Seconds{100});
  EXPECT_EQ(renewed.view().restart.endorsed_percent, 50);
  EXPECT_EQ(renewed.view().restart.floor, Epoch{0});
}

TEST_F(CutOffCommittee, ItsOrphanIsJudgedByEachNodeThatFetchesIt) {
  scene.restarter.restart();
  scene.heal_and_recover();
  const Key verdict{Table::kVerdict, {2}};
  const Bytes sealed = members.front()->disk.get(verdict).value();
  for (const Machine* node : others) EXPECT_EQ(node->disk.get(verdict), sealed);

  Machine& node = *others.front();  // As if it had been stopped before it came to that.
  node.kill();
  node.disk.commit(std::array{Write{verdict}});
  node.start();
  scene.run_epochs(2);
  EXPECT_EQ(node.disk.get(verdict), sealed);
}

TEST_F(CutOffCommittee, ItsOrphanIsFetchedAgainWhereItHasRotted) {
  scene.restarter.restart();
  scene.heal_and_recover();
  Machine& node = *others.front();
  for (const Table table : {Table::kSeal, Table::kBlock}) {
    node.disk.rotten = {{table, {2}}};
    scene.run_epochs(2);
    EXPECT_THAT(node.disk.rotten, testing::IsEmpty());
  }
}

TEST(Restart, IsFollowedAtAnyTimeBeforeAnHourlyClose) {
  for (const Seconds before_close : {Seconds{148}, Seconds{30}, Seconds{10}}) {
    Shape shape = ten_nodes();
    shape.epoch_length = std::chrono::hours{1};
    Scene scene(shape);
    scene.run_epochs(2);
    scene.run_to_close(Seconds{-2});
    const std::vector<Machine*> members = nodes_where(scene, true);
    cut_off(scene, members);
    scene.simulation.run_for(Seconds{30});
    scene.restarter.publish(scene.restarter.propose().value(), scene.restarter.nodes_on(0));
    scene.simulation.run_for(scene.record({3}).closes_at() - before_close - scene.simulation.timeline.now());
    ASSERT_EQ(members.front()->head().epoch, Epoch{3});
    scene.faults.heal();
    scene.simulation.run_for(Seconds{60});
    for (const Machine* member : members) EXPECT_GE(member->head().epoch, Epoch{6}) << before_close.count();
  }
}

TEST(Restart, MarksABaseThatWasSealedLate) {
  Shape shape = ten_nodes();
  shape.deadline = Seconds{20};
  Scene scene(shape);
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-1});
  const std::vector<Machine*> members = nodes_where(scene, true);
  for (Machine* member : members) scene.faults.pause(*member, Seconds{30});
  scene.simulation.run_for(Seconds{60});
  ASSERT_EQ(scene.open_epoch(), Epoch{2});
  for (Machine* member : members) scene.faults.kill(*member, kUntilHealed);
  scene.run_to_close(Seconds{30});
  EXPECT_TRUE(scene.record(scene.restarter.restart().first_epoch()).block->header.previous_was_late);
}

// It has never seen the state of the base, whose ticket it needs in the record's first epoch.
TEST(Restart, HasThePledgeOfANodeThatSkippedToTheOrphan) {
  Shape shape = ten_nodes();
  shape.term_epochs = 12;
  shape.recent_epochs = 2;
  Scene scene(shape);
  scene.run_epochs(2);
  Machine& skipper = *nodes_where(scene, false).front();
  skipper.kill();
  scene.run_epochs(4);
  scene.run_to_close(Seconds{-2});
  std::vector<Machine*> old_side = nodes_where(scene, true);
  old_side.push_back(&skipper);
  cut_off(scene, old_side);
  scene.simulation.run_for(Seconds{30});
  skipper.start();
  scene.simulation.run_for(Seconds{60});
  ASSERT_THAT(scene.simulation.timeline.trace(SIZE_MAX), HasSubstr("skipped from epoch 2 to 6"));
  const std::vector<NamedTicket> named = load_lately_named(skipper.disk);
  EXPECT_EQ(std::ranges::count(named, Epoch{5}, &NamedTicket::state), 1);
}

// One that joins later, and one that was away, have gone past it unseen. Its committee may be known only from the
// handover that the line does not need.
TEST(Restart, LeavesAnOrphanThatEveryNodeLearnsOfHoweverLate) {
  for (const std::uint32_t orphan : {2, 3}) {
    Scene scene({.honest_nodes = 14, .honest_relays = 14, .followers = 1, .seats = 4, .recent_epochs = 2});
    scene.run_epochs(1);
    Machine& absent = scene.node(14);
    absent.kill();
    scene.run_epochs(orphan - 1);
    scene.run_to_close(Seconds{-2});
    cut_off(scene, nodes_where(scene, true));
    scene.simulation.run_for(Seconds{30});
    scene.restarter.restart();
    scene.faults.heal();
    scene.run_epochs(4);
    Machine& joiner = scene.simulation.add_machine(scene.simulation.population.empty_node());
    for (Machine* node : {&absent, &joiner}) node->start();
    ASSERT_TRUE(scene.simulation.run_until([&] { return joiner.view().restart.last.has_value(); }, Seconds{60}));
    EXPECT_THAT(joiner.view().restart.unsought_orphans, testing::ElementsAre(Epoch{orphan}));
    scene.run_epochs(2);
    for (const Machine* node : {&absent, &joiner}) {
      EXPECT_TRUE(node->disk.has(Table::kSeal, {orphan})) << orphan;
      EXPECT_THAT(node->view().restart.unsought_orphans, testing::IsEmpty());
    }
  }
}

// A follower and an archive take a record that nobody else sees. The others go on from its orphan, which ends a term.
TEST(Restart, ThatIsPassedOverCostsANodeNoHandoverAndAnArchiveNoVerdict) {
  Shape shape{.honest_nodes = 9, .honest_relays = 9, .colluding_nodes = 1, .colluding_relays = 1, .followers = 1};
  shape.epoch_length = Seconds{240};
  Scene scene(shape);
  Machine& archive = scene.node(10);
  archive.installation.settings.archive = true;
  scene.run_epochs(2);
  scene.run_to_close(Seconds{-2});
  std::vector<Machine*> endorsers = nodes_where(scene, false);
  endorsers.resize(5);
  cut_off(scene, nodes_where(scene, true));
  scene.restarter.publish(scene.restarter.propose().value(), endorsers);
  scene.simulation.run_for(Seconds{60});
  const PromiseWatch::Endorsed withheld = scene.simulation.promises.records().begin()->second;
  cut_off(scene, {&archive});
  scene.simulation.run_for(Seconds{60});
  ASSERT_EQ(scene.restarter.restart().base, Epoch{2});

  scene.adversary.show_restart(withheld);
  const std::vector<Machine*> rest = scene.restarter.nodes_on(0);
  for (Machine* node : rest) node->kill();
  scene.faults.kill(scene.node(9), Seconds{1});
  ASSERT_TRUE(scene.simulation.run_until([&] { return archive.head().epoch == Epoch{6}; }, Seconds{60}));
  scene.simulation.run_for(Seconds{300});
  for (Machine* node : rest) node->start();
  scene.heal_and_recover();
  EXPECT_TRUE(archive.disk.has(Table::kCommittee, {3}));
  EXPECT_TRUE(archive.disk.has(Table::kVerdict, {2}));
}

TEST(Restart, IsNotAdvisedWhereNoneIsPossible) {
  for (const int version : {4, 5}) {
    for (const std::uint32_t epoch : {0, 1}) {
      Scene scene(on_version(version, ten_nodes()));
      scene.run_epochs(epoch);
      scene.simulation.run_for(Seconds{5});
      const std::vector<Machine*> members = nodes_where(scene, true);
      for (const int lost : {0, 1}) scene.faults.lose_disk(*members.at(lost), Loss::kEmptied, {});
      scene.run_to_close(Seconds{120});
      const NodeView view = members.front()->view();
      const bool is_possible = version == 5 && epoch != 0;
      EXPECT_THAT(view.waits_because, HasSubstr(is_possible ? "until a restart" : "it takes a new launch"));
      EXPECT_EQ(view.abstains_because.contains("restart"), is_possible);
    }
  }
}

TEST(Restart, CouldGoBackToThePledgeOfARelayThatHasJustLeft) {
  Scene scene(ten_nodes());
  scene.run_epochs(1);
  Machine& leaver = *nodes_where(scene, false).front();
  HostedRelay& relay = leaver.installation.settings.relays.front();
  relay.leaving = true;
  leaver.restart();
  scene.run_epochs(1);
  scene.run_to_close(Seconds{-2});
  ASSERT_EQ(scene.state().participation.value().departed.size(), 1);
  std::vector<Machine*> old_side = nodes_where(scene, true);
  old_side.push_back(&leaver);
  cut_off(scene, old_side);
  scene.simulation.run_for(Seconds{30});
  ASSERT_EQ(leaver.head().epoch, Epoch{3});
  EXPECT_THAT(leaver.view().leaving.at(relay.key.public_key()), HasSubstr("a restart could go back"));
}

}  // namespace
}  // namespace restart_test
}  // namespace driftway::sim
