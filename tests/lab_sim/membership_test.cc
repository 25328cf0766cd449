#include "protocol/common/outbox.h"
#include "tests/lab_sim/scene.h"
#include "tests/support/known_bug.h"

namespace driftway::sim {
namespace membership_test {
namespace {

void unlist(Scene& scene, const std::string& id, Host nodes) {
  for (Host host = 0; host < nodes; ++host) {
    auto directory = std::make_shared<Directory>(*scene.node(host).installation.directory);
    directory->by_id.erase(id);
    scene.node(host).set_directory(directory);
  }
}

TEST(Membership, ANewRelayJoinsAsANewcomerAndReportsInTheNextEpoch) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  const HostedRelay& relay = scene.start_newcomer();
  scene.list(relay);
  scene.run_epochs(1);
  ASSERT_NE(scene.enrolled(relay.description.id), nullptr);
  EXPECT_EQ(scene.enrolled(relay.description.id)->standing, KeptStanding{});
  scene.run_epochs(1);
  EXPECT_EQ(scene.last_sealed().block->header.reports, 8);
}

TEST(Membership, ARelayLeavesButServesOutItsSeat) {
  Shape shape = seven_nodes();
  shape.term_epochs = 4;
  Scene scene(shape);
  scene.run_epochs(1);
  HostedRelay& relay = scene.node(3).installation.settings.relays.front();
  relay.leaving = true;
  scene.node(3).restart();
  scene.run_epochs(1);
  EXPECT_EQ(scene.enrolled(relay.description.id), nullptr);
  EXPECT_TRUE(scene.node(3).view().voting);

  scene.node(0).kill();  // With two others down, there is no quorum without it.
  scene.node(1).kill();
  scene.run_epochs(2);
  EXPECT_EQ(std::ranges::count(scene.state().committee, relay.key.public_key(), &Entry::key), 0);
}

TEST(Membership, ANewClaimTakesEffectAndCostsTheStanding) {
  Scene scene(seven_nodes());
  scene.run_epochs(2);
  Description& description = scene.node(3).installation.settings.relays.front().description;
  description.claim = {{{'I', 'S'}}, {641, -219}};
  scene.node(3).restart();
  scene.run_epochs(1);
  EXPECT_EQ(scene.enrolled(description.id)->entry.description.claim, description.claim);
  EXPECT_EQ(scene.enrolled(description.id)->standing, KeptStanding{});
}

TEST(Membership, AMemberMovesToANewAddressAndIsMeasuredThere) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  Installation& moved = scene.node(3).installation;
  HostedRelay& relay = moved.settings.relays.front();
  relay.description.addresses = moved.addresses = scene.simulation.population.empty_node().addresses;
  scene.list(relay);
  scene.node(3).restart();
  scene.run_epochs(2);
  const Verdict verdict = scene.verdict(scene.open_epoch() - 1);
  EXPECT_EQ(verdict.relays.at(3).addresses, moved.addresses);
  EXPECT_EQ(verdict.findings.at(3).status, Status::kVerified);
}

TEST(Membership, ANewKeyReplacesTheOldWhichServesOutItsSeat) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  std::vector<HostedRelay>& relays = scene.node(3).installation.settings.relays;
  const Description description = relays.front().description;
  relays.front().leaving = true;
  relays.push_back({scene.simulation.population.new_key(description.id), description});
  scene.list(relays.back());
  scene.node(3).restart();
  scene.run_epochs(1);
  EXPECT_EQ(scene.enrolled(description.id)->entry.key, relays.back().key.public_key());
  EXPECT_TRUE(scene.node(3).view().voting);
  scene.run_epochs(2);
  EXPECT_THAT(keys_of(scene.state().committee), testing::Contains(relays.back().key.public_key()));
  EXPECT_EQ(scene.last_sealed().block->header.reports, 7);
}

TEST(Membership, FDirectoriesCannotAdmitARelayAndAQuorumOfThemDoes) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  const HostedRelay& relay = scene.start_newcomer();
  scene.list(relay, 2);
  scene.run_epochs(3);
  EXPECT_EQ(scene.enrolled(relay.description.id), nullptr);
  scene.list(relay, 5);
  scene.run_epochs(1);
  EXPECT_NE(scene.enrolled(relay.description.id), nullptr);
}

bool leads_first_view(Scene& scene, Host host) {
  const Context& context = *scene.simulation.reference.open().context;
  return scene.node(host).hosts(context.keys[context.leader({}).value]);
}

TEST(Membership, ALeaderWhoseDirectoryLagsAdmitsARelayThatTheOthersList) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  while (!leads_first_view(scene, 5) && !leads_first_view(scene, 6)) scene.run_epochs(1);
  const HostedRelay& relay = scene.start_newcomer();
  scene.list(relay, 5);
  scene.run_epochs(1);
  EXPECT_NE(scene.enrolled(relay.description.id), nullptr);
}

TEST(Membership, MembersThatListARelayAfterItsRequestAdmitItInThatEpoch) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  const HostedRelay& relay = scene.start_newcomer();
  scene.run_to_close(Seconds{-60});
  scene.list(relay);
  scene.run_epochs(1);
  EXPECT_NE(scene.enrolled(relay.description.id), nullptr);
}

// The blocks that colluders forge are valid, and have no changes.
TEST(Membership, ALeaderCannotLeaveOutAJoinThatEveryListNames) {
  Scene scene(five_and_two_colluders(), {{Trick::kEquivocate}});
  scene.run_epochs(1);
  for (int joins = 0; joins < 3; ++joins) {
    while (!leads_first_view(scene, 5) && !leads_first_view(scene, 6)) scene.run_epochs(1);
    const HostedRelay& relay = scene.start_newcomer();
    scene.list(relay);
    scene.run_epochs(1);
    EXPECT_NE(scene.enrolled(relay.description.id), nullptr);
  }
}

TEST(Membership, ABlockThatLeavesOutAJoinIsInvalid) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  const HostedRelay& relay = scene.start_newcomer();
  scene.list(relay);
  const EpochRecord& record = scene.simulation.reference.open();
  scene.run_epochs(1);
  Body body = record.block->body;
  ASSERT_EQ(std::exchange(body[Section::kChanges], {}).size(), 1);
  const Block without = make_block(*record.context, std::move(body));
  EXPECT_THROW(check_block(*record.context, without), Invalid);
}

TEST(Membership, RestartsKeepTheOrderOfTheQueue) {
  Scene scene({.followers = 1, .term_epochs = 20, .most_changes = 1});
  scene.run_epochs(1);
  Installation& joiners = scene.node(4).installation;
  const auto add_four = [&] {
    for (int added = 0; added < 4; ++added) {
      scene.list(joiners.settings.relays.emplace_back(scene.simulation.population.new_relay(joiners.addresses)));
    }
    scene.node(4).restart();
  };
  add_four();
  scene.run_epochs(1);
  scene.simulation.run_for(Seconds{5});
  for (Host host = 0; host < 4; ++host) scene.node(host).restart();
  add_four();
  scene.run_epochs(3);
  for (int early = 0; early < 4; ++early)
    EXPECT_NE(scene.enrolled(joiners.settings.relays[early].description.id), nullptr);
}

TEST(Membership, FDirectoriesCannotEvictARelayAndAQuorumOfThemDoesAfterADay) {
  Scene scene(seven_nodes());
  const std::string id = scene.state().roster.back().id();
  unlist(scene, id, 2);
  scene.run_epochs(3);
  EXPECT_EQ(scene.enrolled(id)->unlisted_epochs, 0);
  unlist(scene, id, 5);
  scene.run_epochs(kUnlistedEpochsUntilEviction - 1);
  EXPECT_NE(scene.enrolled(id), nullptr);
  scene.run_epochs(1);
  EXPECT_EQ(scene.enrolled(id), nullptr);
  scene.run_epochs(2);
  EXPECT_EQ(scene.enrolled(id), nullptr);
}

TEST(Membership, ARelayCannotUndoItsEvictionByEnrollingInTheSameBlock) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  Description& description = scene.node(6).installation.settings.relays.front().description;
  unlist(scene, description.id, 6);
  scene.run_epochs(kUnlistedEpochsUntilEviction - 1);
  ++description.claim.position.latitude_tenths;
  scene.node(6).restart();
  scene.run_epochs(1);
  EXPECT_EQ(scene.enrolled(description.id), nullptr);
}

TEST(Membership, ClientsAreNotOfferedARelayThatIsUnlistedAtTwoClosesRunning) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  const HostedRelay& relay = scene.node(6).installation.settings.relays.front();
  const auto next_finding = [&] {
    scene.run_epochs(1);
    return scene.verdict(scene.open_epoch() - 1).findings.at(6);
  };
  unlist(scene, relay.description.id, 7);
  EXPECT_EQ(next_finding().status, Status::kVerified);
  const Finding withheld = next_finding();
  EXPECT_EQ(withheld.status, Status::kUnverified);
  EXPECT_EQ(withheld.reason, Reason::kUnlisted);
  scene.list(relay);
  EXPECT_EQ(next_finding().status, Status::kVerified);
}

TEST(Membership, ARelayThatWasEvictedByMistakeComesBackWithItsStanding) {
  Scene scene(seven_nodes());
  const HostedRelay& relay = scene.node(6).installation.settings.relays.front();
  unlist(scene, relay.description.id, 7);
  scene.run_epochs(kUnlistedEpochsUntilEviction + 3);
  ASSERT_EQ(scene.enrolled(relay.description.id), nullptr);
  scene.list(relay);
  scene.run_epochs(1);
  ASSERT_NE(scene.enrolled(relay.description.id), nullptr);
  EXPECT_NE(scene.enrolled(relay.description.id)->standing, KeptStanding{});
}

TEST(Membership, AnOldKeyMeasuresUntilTheNewOneIsListedAndThenGivesItItsStanding) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  std::vector<HostedRelay>& relays = scene.node(3).installation.settings.relays;
  const Description description = relays.front().description;
  relays.front().leaving = true;
  relays.push_back({scene.simulation.population.new_key(description.id), description});
  scene.node(3).restart();
  scene.run_epochs(2);
  EXPECT_EQ(scene.last_sealed().block->header.reports, 7);
  scene.list(relays.back());
  scene.run_epochs(1);
  EXPECT_EQ(scene.enrolled(description.id)->entry.key, relays.back().key.public_key());
  EXPECT_NE(scene.enrolled(description.id)->standing, KeptStanding{});
}

TEST(Membership, AnOldKeyThatWasForgottenCanStillGiveItsStandingLater) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  std::vector<HostedRelay>& relays = scene.node(3).installation.settings.relays;
  const HostedRelay old = relays.front();
  relays.front().key = scene.simulation.population.new_key(old.description.id);
  scene.list(relays.front());
  scene.node(3).restart();
  scene.run_epochs(1);
  ASSERT_EQ(scene.enrolled(old.description.id)->standing, KeptStanding{});
  scene.run_epochs(4);  // Until the old key has no seat.
  const KeptStanding earned = scene.state().former.at(0).standing;
  relays.push_back({old.key, old.description, true});
  scene.node(3).restart();
  scene.run_epochs(1);
  EXPECT_EQ(scene.enrolled(old.description.id)->standing, earned);
  scene.run_epochs(1);
  EXPECT_TRUE(scene.last_sealed().block->body[Section::kChanges].empty());
}

TEST(Membership, GoingBackToAForgottenKeyKeepsItsStandingThoughTheInterimKeyHasSomeToo) {
  Shape shape = seven_nodes();
  shape.real_audit = true;
  Scene scene(shape);
  scene.run_epochs(1);
  std::vector<HostedRelay>& relays = scene.node(3).installation.settings.relays;
  const HostedRelay first = relays.front();
  const auto enrolled = [&] { return scene.enrolled(first.description.id); };
  ASSERT_TRUE(enrolled()->standing.witness);
  relays.front().key = scene.simulation.population.new_key(first.description.id);
  scene.list(relays.front());
  scene.node(3).restart();
  scene.run_epochs(2);
  ASSERT_NE(enrolled()->standing, KeptStanding{});
  ASSERT_FALSE(enrolled()->standing.witness);

  relays.front().leaving = true;
  relays.push_back(first);
  scene.list(first);
  scene.node(3).restart();
  for (int epoch = 0; epoch < 2; ++epoch) {  // By the second, the interim key's standing is a former relay's.
    scene.run_epochs(1);
    EXPECT_EQ(enrolled()->entry.key, first.key.public_key());
    EXPECT_TRUE(enrolled()->standing.witness);
  }
}

TEST(Membership, ANewKeyGetsTheStandingOfAnEarlierClaimToo) {
  Scene scene(seven_nodes());
  scene.run_epochs(1);
  std::vector<HostedRelay>& relays = scene.node(3).installation.settings.relays;
  const Description first = relays.front().description;
  relays.front().leaving = true;
  relays.push_back({scene.simulation.population.new_key(first.id), first});
  relays.back().description.claim = {{{'I', 'S'}}, {641, -219}};
  scene.list(relays.back());
  scene.node(3).restart();
  scene.run_epochs(6);  // Until the old key has no seat.
  relays.erase(relays.begin());
  relays.back().description = first;
  scene.node(3).restart();
  scene.run_epochs(2);
  EXPECT_TRUE(scene.enrolled(first.id)->standing.witness);
}

TEST(Membership, ARelayFollowsTheDirectoryAsThatDropsAndListsItsSecondAddress) {
  Shape shape = seven_nodes();
  shape.families = {kIpv4 | kIpv6};
  Scene scene(shape);
  scene.run_epochs(1);
  HostedRelay listed = scene.node(3).installation.settings.relays.front();
  const Addresses both = listed.description.addresses;
  for (const Addresses& addresses : {both.only(kIpv4), both}) {
    listed.description.addresses = addresses;
    scene.list(listed);
    scene.run_epochs(3);
    const Relay* enrolled = scene.enrolled(listed.description.id);
    EXPECT_EQ(enrolled->entry.description.addresses, addresses);
    EXPECT_EQ(enrolled->unlisted, 0);
  }
}

TEST(Membership, AJoinGetsThroughAQueueThatColludersKeepFull) {
  Scene scene({.honest_nodes = 6,
               .honest_relays = 34,
               .colluding_nodes = 1,
               .colluding_relays = 6,
               .seats = 19,
               .most_changes = 2},
              {{Trick::kFillQueue}});
  scene.run_epochs(2);
  EXPECT_EQ(scene.last_sealed().block->body[Section::kChanges].size(), 2);
  const HostedRelay& relay = scene.start_newcomer();
  scene.list(relay);
  scene.run_epochs(4);  // Six are ahead of it, and a block takes two.
  EXPECT_NE(scene.enrolled(relay.description.id), nullptr);
}

TEST(Joins, ThatTheDirectoriesListLateAreAllTakenInThatEpoch) {
  Scene scene({.honest_relays = 160, .most_changes = 2});
  Machine& fleet = scene.simulation.add_machine(scene.simulation.population.empty_node());
  Installation& own = fleet.installation;
  while (own.settings.relays.size() < 10) {
    own.settings.relays.push_back(scene.simulation.population.new_relay(own.addresses));
    fleet.set_directory(with_listing(*own.directory, own.settings.relays.back()));
  }
  scene.run_epochs(1);
  fleet.start();
  scene.simulation.run_for(Seconds{40});
  for (const HostedRelay& relay : own.settings.relays) scene.list(relay);
  scene.run_epochs(1);
  EXPECT_EQ(scene.state().roster.size(), 170);
}

// Nobody reports in epoch 0, or in the epoch after a stall.
TEST(SmallNetworks, KeepAllTheirSeatsThoughTheCloseBeforeTheDrawWasEmpty) {
  Scene young({.term_epochs = 2});
  young.run_epochs(2);
  EXPECT_EQ(young.state().committee.size(), 4);

  Scene scene({.term_epochs = 4});
  scene.run_epochs(2);
  scene.simulation.on_results = [](Machine&, ProbeResults& results) { results.relays.clear(); };
  scene.run_epochs(2);
  EXPECT_EQ(scene.state().committee.size(), 4);
}

}  // namespace
}  // namespace membership_test
}  // namespace driftway::sim
