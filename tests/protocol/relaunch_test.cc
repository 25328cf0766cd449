#include "protocol/relaunch.h"

#include <gmock/gmock.h>

#include "protocol/epoch/journal.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace relaunch_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Pair;
using ::testing::ThrowsMessage;

// Seven seats, of which two may collude, so five must be heard. The network stalls in epoch 2, and each store holds one
// seat.
class RelaunchTest : public ::testing::Test {
 protected:
  void SetUp() override {
    chain.close();
    sealed = chain.close().statement.block;
    for (std::uint32_t seat = 0; seat < stores.size(); ++seat) stop_here(seat, seat);
  }

  void edit_head(std::size_t store, const std::function<void(Head&)>& edit) {
    Head head = stores[store].load<Head>(Table::kHead).value();
    edit(head);
    stores[store].values[{Table::kHead}] = encode(head);
  }

  Block block_at(Seconds list_delay) const {
    return make_block(*chain.context, chain.body([&](std::uint32_t, List& list) { list.time += list_delay; }));
  }

  void journal_notarized(std::size_t store, const Block& block, View view) {
    const Vote vote{VoteKind::kNotarize, view, block.header.hash()};
    const Part item{view.value, encode(CertifiedVote{vote, chain.certify(Purpose::kVote, vote)})};
    const Epoch epoch = block.header.epoch;
    stores[store].values[{Table::kJournal, epoch, 0}] = encode(JournalRecord{block});
    stores[store].values[{Table::kJournal, epoch, 1}] =
        encode(JournalRecord{Items{epoch, {Kind::kNotarization}, {item}}});
  }

  // The chain's lists and certificates are those of the first seats, so their stores must have them too.
  void journal_own_promises(const std::vector<Vote>& votes) {
    for (MemoryArchive& store : stores) {
      const Head head = store.load<Head>(Table::kHead).value();
      const CommitteeKeys keys = keys_of(store.load<State>(Table::kState, head.epoch).value().committee);
      const auto seat = static_cast<std::uint32_t>(std::ranges::find(keys, head.hosted->front()) - keys.begin());
      const std::uint32_t relay = chain.context->relay_with(head.hosted->front()).value().value;
      std::vector topics{Topic{Kind::kList}, Topic{Kind::kReport}};
      for (const Vote& vote : votes) topics.push_back(Topic::of(vote));
      for (const Topic topic : topics) {
        store.values[{Table::kJournal, head.epoch, read_journal(store, head.epoch).records}] =
            encode(JournalRecord{Items{head.epoch, topic, {{topic.kind == Kind::kReport ? relay : seat}}}});
      }
    }
  }

  std::vector<OldFolder> folders() const {
    return {{"a", &stores[0]}, {"b", &stores[1]}, {"c", &stores[2]}, {"d", &stores[3]}, {"e", &stores[4]}};
  }

  Salvage salvaged(const SalvageOptions& options = {}) const { return salvage(chain.network, folders(), options); }

  static SalvageOptions surveying(const OutsideEvidence& survey) {
    return {.survey = [survey](const Term&, const std::vector<Entry>&) { return survey; }};
  }

  std::string refusal(const SalvageOptions& options = {}) const try {
    salvaged(options);
    return "none";
  } catch (const Error& error) {
    return error.what();
  }

  // The store stops where the chain is now, as that seat's.
  void stop_here(std::size_t store, std::uint32_t seat) {
    stores[store].values = chain.archive.values;
    edit_head(store, [&](Head& head) { head.hosted = {{chain.context->keys[seat]}}; });
  }

  static Genesis short_terms() {
    Genesis genesis = small_genesis(20, 7);
    genesis.term_epochs = 5;
    genesis.upgrade_notice_epochs = 2;
    return genesis;
  }

  Chain chain{short_terms()};
  Digest sealed;
  std::array<MemoryArchive, 5> stores;
};

TEST_F(RelaunchTest, StartsFromTheLastSealedBlockUnderANewHash) {
  const Salvage found = salvaged();
  EXPECT_FALSE(found.kept);
  const Genesis genesis = relaunched(chain.network->genesis, found, hash_of("seed", 1), chain.context->state.closes_at);
  EXPECT_EQ(genesis.predecessor, sealed);
  EXPECT_NE(genesis.network(), chain.network->id);
  EXPECT_EQ(genesis.founders.at(0).standing.witness, chain.context->state.roster.at(0).standing.witness);
}

TEST_F(RelaunchTest, KeepsTheHighestNotarizedBlockThoughOnlyOneStoreSawIt) {
  const Block later = block_at(Seconds{2});
  journal_notarized(0, block_at(Seconds{1}), {0});
  journal_notarized(2, later, {3});
  journal_own_promises({{VoteKind::kNotarize, {0}}, {VoteKind::kNotarize, {3}}});
  const Salvage found = salvaged();
  EXPECT_EQ(found.last_block, later.header.hash());
  EXPECT_EQ(decode<Block>(found.kept.value()).body[Section::kReports].size(), 20U);
}

TEST_F(RelaunchTest, KeepsABlockThatOneStoreSawDecided) {
  const Digest decided = chain.close().statement.block;
  for (const Table table : {Table::kDecision, Table::kBlock})
    stores[1].values[{table, {2}}] = chain.archive.values.at({table, {2}});
  journal_own_promises({{VoteKind::kFinalize, {0}}});
  EXPECT_EQ(salvaged().last_block, decided);
}

TEST_F(RelaunchTest, GoesOnFromANetworkThatMovedToRulesThatNobodyRuns) {
  while (chain.context->state.rules <= kNewestRules) {
    Body body = chain.body();
    for (Part& report : body[Section::kReports])
      report = chain.report(report.slot, Microseconds{900}, kNewestRules + 1);
    sealed = chain.close(body).statement.block;
  }
  for (std::uint32_t seat = 0; seat < stores.size(); ++seat) stop_here(seat, seat);
  const Genesis genesis = relaunched(chain.network->genesis, salvaged(), {}, chain.context->state.closes_at);
  EXPECT_EQ(genesis.predecessor, sealed);
  Chain successor(genesis);
  successor.close();
  EXPECT_TRUE(successor.close().statement.complete);
}

TEST_F(RelaunchTest, NamesTheRelaysThatCannotBeFoundersAndKeepsTheirStanding) {
  Salvage found = salvaged();
  const Roster before = found.roster;
  found.roster[0].entry.description.addresses = parse_addresses("169.254.0.1");
  found.roster[1].entry.key = {};  // A point of order four.
  Directory directory;
  for (const Relay& relay : found.roster) {
    directory.by_id[relay.id()] = {relay.entry.key, relay.entry.description.addresses};
  }
  directory.by_id.erase(before[2].id());

  EXPECT_THAT(remove_unfit(found, directory),
              ElementsAre(Pair(before[0].id(), HasSubstr("169.254.0.1")), Pair(before[1].id(), HasSubstr("Ed25519")),
                          Pair(before[2].id(), HasSubstr("directory"))));
  State first = first_state(relaunched(chain.network->genesis, found, {}, chain.context->state.closes_at));
  EXPECT_EQ(first.roster.size(), before.size() - 3);
  const Entry& returning = before[2].entry;
  EXPECT_TRUE(reclaim(first.former, returning.description, returning.key).value().witness);
}

TEST_F(RelaunchTest, RefusesStoresThatCouldAllHaveMissedAFinalBlock) {
  edit_head(1, [](Head& head) { head.quarantine = Quarantine{}; });
  EXPECT_THAT([&] { salvaged(); }, ThrowsMessage<Error>(HasSubstr("hold 4 seats")));
}

TEST_F(RelaunchTest, GoesOnWithTooFewSeatsOnlyIfTheLossIsNamed) {
  for (std::size_t store = 0; store < stores.size(); ++store) {
    edit_head(store, [](Head& head) { head.quarantine = Quarantine{}; });
  }
  EXPECT_THAT(refusal(), HasSubstr("--accept-loss-from 2 "));
  EXPECT_THROW(salvaged({.accept_loss_from = Epoch{1}}), Error);
  const Salvage found = salvaged({.accept_loss_from = Epoch{2}});
  EXPECT_EQ(found.lost_from, Epoch{2});
  EXPECT_EQ(found.last_block, sealed);
}

TEST_F(RelaunchTest, AStoreDoesNotSpeakForAKeyThatSignedInALaterEpoch) {
  chain.close();
  chain.close();
  for (const std::uint32_t seat : {1U, 2U, 3U, 4U}) stop_here(seat, seat);
  EXPECT_THAT(refusal(), HasSubstr("hold 4 seats"));
}

TEST_F(RelaunchTest, AStoreDoesNotSpeakForAKeyWhoseReportOfThatEpochItLacks) {
  stop_here(0, 6);  // That seat is in no list or certificate.
  chain.close();
  for (const std::uint32_t seat : {1U, 2U, 3U, 4U}) stop_here(seat, seat);
  EXPECT_THAT(refusal(), HasSubstr("hold 4 seats"));
}

TEST_F(RelaunchTest, AStoreDoesNotSpeakForAKeyThatAnotherHasInQuarantine) {
  MemoryArchive other = stores[0];
  auto head = other.load<Head>(Table::kHead).value();
  head.quarantine = Quarantine{};
  other.values[{Table::kHead}] = encode(head);
  std::vector<OldFolder> all = folders();
  all.push_back({"other", &other});
  EXPECT_THAT([&] { salvage(chain.network, all); }, ThrowsMessage<Error>(HasSubstr("hold 4 seats")));
}

TEST_F(RelaunchTest, AQuarantineInAFolderThatWasGivenUpLongAgoTakesNoSeat) {
  MemoryArchive old = stores[0];
  old.values[{Table::kHead}] = encode(Head{
      .network = chain.network->id, .epoch = {1}, .quarantine = Quarantine{}, .hosted = {{chain.context->keys[0]}}});
  const WallTime now = chain.context->state.closes_at;
  stores[0].values[{Table::kSealedAt, {1}}] = encode(now);
  std::vector<OldFolder> all = folders();
  all.push_back({"old", &old});
  old.values[{Table::kSealedAt, {0}}] = encode(now - Seconds{1});
  EXPECT_EQ(salvage(chain.network, all).seats_heard, 5U);
  old.values[{Table::kSealedAt, {0}}] = encode(now + Seconds{1});
  EXPECT_THROW(salvage(chain.network, all), Error);
}

TEST_F(RelaunchTest, RefusesFoldersThatMeetEveryQuorumOnlyIfNoneIsAColluders) {
  chain.close();  // Sealed without seats 2 and 3. Seats 0 and 1 voted, and hand in their folders of before.
  EXPECT_THAT([&] { salvage(chain.network, std::span<const OldFolder>(folders()).first(4)); },
              ThrowsMessage<Error>(HasSubstr("it takes 5")));
}

TEST_F(RelaunchTest, RefusesAFolderThatPassesOffAnOldDecisionAsTheLast) {
  stores[4].values[{Table::kDecision, {2}}] = chain.archive.values.at({Table::kDecision, {1}});
  EXPECT_EQ(refusal({.accept_loss_from = Epoch{3}}), "e: its last decision is of another epoch");
}

TEST_F(RelaunchTest, GivesUpBlocksThatOthersShowToBeFinalOnlyIfTheLastIsNamed) {
  EXPECT_EQ(refusal(surveying({.final_blocks = {{"a mirror", Epoch{1}, sealed}}})), "none");
  SalvageOptions options = surveying({.final_blocks = {{"a client", Epoch{2}}, {"a mirror", Epoch{4}}}});
  EXPECT_THAT(refusal(options), HasSubstr("a mirror shows that epoch 4 is final"));
  options.accept_loss_from = Epoch{2};
  EXPECT_THAT(refusal(options), HasSubstr("--accept-loss-through 4 "));
  options.accept_loss_through = Epoch{3};
  EXPECT_NE(refusal(options), "none");
  options.accept_loss_through = Epoch{4};
  EXPECT_EQ(salvaged(options).lost_from, Epoch{2});
}

TEST_F(RelaunchTest, RefusesToKeepAnotherBlockThanOthersShowToBeFinal) {
  const Block notarized = block_at(Seconds{1});
  journal_notarized(0, notarized, {0});
  journal_own_promises({{VoteKind::kNotarize, {0}}});
  EXPECT_EQ(refusal(surveying({.final_blocks = {{"a mirror", Epoch{2}, notarized.header.hash()}}})), "none");
  EXPECT_THAT(refusal(surveying({.final_blocks = {{"a mirror", Epoch{2}, block_at(Seconds{2}).header.hash()}}})),
              HasSubstr("without that block"));
}

TEST_F(RelaunchTest, AStoreDoesNotSpeakForAKeyThatIsStillRunning) {
  EXPECT_THAT(refusal(surveying({.running_keys = {{chain.context->keys[0], Endpoint{}}}})), HasSubstr("hold 4 seats"));
}

// All five stop, and nobody else answers. Whether or not one of their keys then goes on from a copy of its folder, they
// hold the same bytes.
TEST_F(RelaunchTest, CannotSeeThatAKeyMovedAfterEveryFolderHadStopped) {
  const Salvage if_nothing_went_on = salvaged();
  ASSERT_NE(chain.close().statement.block, if_nothing_went_on.last_block);
  EXPECT_EQ(salvaged().last_block, if_nothing_went_on.last_block);
}

TEST_F(RelaunchTest, AStoreThatStoppedLongAgoSpeaksForAKeyThatHasBeenSilentSince) {
  stop_here(0, 6);
  const std::uint32_t relay = chain.context->relay_with(chain.context->keys[6]).value().value;
  for (int epoch = 0; epoch < 2; ++epoch) {
    Body body = chain.body([&](std::uint32_t, List& list) {
      Bitmap silent;
      silent.add(relay);
      list.reports = list.reports - silent;
    });
    std::erase_if(body[Section::kReports], [&](const Part& report) { return report.slot == relay; });
    chain.close(body);
  }
  for (const std::uint32_t seat : {1U, 2U, 3U, 4U}) stop_here(seat, seat);
  EXPECT_EQ(salvaged().seats_heard, 5U);
}

TEST_F(RelaunchTest, AStoreDoesNotSpeakForAKeyWhoseVoteItLacks) {
  journal_notarized(2, block_at(Seconds{1}), {0});
  const MemoryArchive rolled_back = stores[0];
  journal_own_promises({{VoteKind::kNotarize, {0}}});
  EXPECT_EQ(salvaged().seats_heard, 5U);
  stores[0] = rolled_back;
  EXPECT_THAT(refusal(), HasSubstr("hold 4 seats"));
}

TEST_F(RelaunchTest, AStoreDoesNotSpeakForAKeyThatTheDirectoryHasElsewhere) {
  const Entry& entry = chain.context->state.committee[0];
  const Directory directory{{{entry.description.id, {entry.key, parse_addresses("192.0.2.99")}}}};
  EXPECT_THAT([&] { salvaged({.directory = &directory}); }, ThrowsMessage<Error>(HasSubstr("hold 4 seats")));
}

TEST_F(RelaunchTest, RefusesToDropATermWhoseSealAStoreFetchedAhead) {
  while (chain.context->epoch() < Epoch{5}) chain.close();
  stores[1].values[{Table::kSeal, {4}}] = chain.archive.values.at({Table::kSeal, {4}});
  EXPECT_THAT(refusal(), HasSubstr("b shows that epoch 4 was sealed"));
}

TEST_F(RelaunchTest, ANotarizedBlockAtATermsEndNeedsTheNextCommitteeToo) {
  while (chain.context->epoch() < Epoch{4}) chain.close();
  const CommitteeKeys next = keys_of(next_committee_of(*chain.network, chain.context->state));
  std::vector<std::uint32_t> seats = first_slots(next.size()).members();
  std::ranges::partition(seats,
                         [&](std::uint32_t seat) { return std::ranges::count(next, chain.context->keys[seat]) == 0; });
  for (std::size_t store = 0; store < stores.size(); ++store) stop_here(store, seats[store]);
  EXPECT_EQ(salvaged().epoch, Epoch{4});
  journal_notarized(0, block_at(Seconds{1}), {0});
  journal_own_promises({{VoteKind::kNotarize, {0}}});
  EXPECT_THAT(refusal(), HasSubstr("seats of the committee of epoch 5"));
}

TEST_F(RelaunchTest, ReadsNoOldBlock) {
  for (MemoryArchive& store : stores) store.values.at({Table::kBlock, {1}}).assign(3, 0);
  EXPECT_EQ(salvaged().last_block, sealed);
}

TEST_F(RelaunchTest, RefusesStandingThatWasNotSealedAndNamesTheFolder) {
  State state = chain.context->state;
  state.roster.back().standing.moved = true;
  stores[0].values[{Table::kState, {2}}] = encode(state);
  EXPECT_EQ(refusal(), "a: the newest state is not the sealed one");
}

TEST_F(RelaunchTest, ASecondRelaunchKeepsThePredecessorOfANetworkWithNoBlock) {
  const Chain second(relaunched(chain.network->genesis, salvaged(), {}, chain.context->state.closes_at));
  MemoryArchive store = second.archive;
  store.values[{Table::kHead}] = encode(Head{.network = second.network->id, .hosted = second.context->keys});
  EXPECT_EQ(salvage(second.network, std::array{OldFolder{"all", &store}}).last_block, sealed);
}

TEST_F(RelaunchTest, ThoseThatWereVerifiedStillAreAndSomebodyMustBeAWitness) {
  Salvage found = salvaged();
  found.roster[0].standing.verified_since = Epoch{1};
  found.roster[1].standing.verified_since.reset();
  const Genesis genesis = relaunched(chain.network->genesis, found, {}, chain.context->state.closes_at);
  EXPECT_EQ(genesis.founders[0].standing.verified_since, Epoch{0});
  EXPECT_FALSE(genesis.founders[1].standing.verified_since);

  for (Relay& relay : found.roster) relay.standing.witness = false;
  EXPECT_THAT([&] { relaunched(chain.network->genesis, found, {}, chain.context->state.closes_at); },
              ThrowsMessage<Error>(HasSubstr("no founder would be a witness")));
}

}  // namespace
}  // namespace relaunch_test
}  // namespace driftway::testing
