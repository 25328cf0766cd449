// One real member, and a peer that may hold the leader's key.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/table_delta.h"
#include "protocol/common/pieces.h"
#include "protocol/protocol.h"
#include "tests/log/chain.h"
#include "tests/support/heap.h"

namespace driftway::testing {
namespace faulty_peer_test {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

struct FailingArchive final : Archive {
  std::optional<Bytes> get(const Key& key) const override {
    if (fail) fail(key);
    return base.get(key);
  }

  MemoryArchive base;
  std::function<void(const Key&)> fail;
};

class FaultyPeer : public ::testing::Test {
 protected:
  void SetUp() override { chain.close(); }

  const Context& context() const { return *chain.context; }
  std::uint32_t relay_at(std::uint32_t seat) const { return context().relay_with(context().keys[seat])->value; }
  std::uint32_t leader() const { return context().leader({}).value; }

  void start(Milliseconds before_the_close = {}) {
    own = relay_at(context().leader({1}).value);
    store.base = chain.archive;
    Head head = store.load<Head>(Table::kHead).value();
    head.hosted = {key_of(own).public_key()};
    store.base.commit(std::array{write_of(Table::kHead, {}, head)});
    node = make_protocol(chain.network, {.relays = {{key_of(own), description_of(own)}}},
                         std::make_shared<const Directory>(), store, {});
    now = {context().state.closes_at - before_the_close, SteadyTime{std::chrono::hours{1}}};
    give(Tick{});
  }

  // Jobs never finish.
  void give(Event event) {
    const Effects effects = node->step(now, std::move(event));
    store.base.commit(effects.writes);
    for (const Send& send : effects.sends) heard[send.link].push_back(decode<Message>(*send.message));
    closed.insert(effects.closes.begin(), effects.closes.end());
    std::ranges::copy(effects.warnings, std::back_inserter(warnings));
  }
  void say(LinkId link, const Message& message) { give(Received{link, encode(message)}); }
  void wait(Milliseconds time = Milliseconds{20}) {
    now = {now.wall + time, now.steady + time};
    give(Tick{});
  }

  template <typename Kind>
  std::optional<Kind> take(LinkId link) {
    std::vector<Message>& messages = heard[link];
    const auto found = std::ranges::find(messages, Message(Kind{}).index(), &Message::index);
    if (found == messages.end()) return std::nullopt;
    Kind message = std::get<Kind>(*found);
    messages.erase(found);
    return message;
  }

  LinkId open(std::optional<std::uint32_t> seat) {
    const LinkId link{++links};
    give(LinkOpened{.link = link, .from = Ipv4{{192, 0, 2, 7}}});
    say(link, Hello{.network = chain.network->id});
    if (seat) {
      const KeyStatement statement{{take<Hello>(link)->challenge, description_of(own).peer_endpoint(kIpv4).value()},
                                   true};
      const Signature signature = chain.seat_key(*seat).sign(context().scope(Purpose::kLink), encode(statement));
      say(link, ProveKeys{context().epoch(), statement.link.dialled, {{context().keys[*seat], signature}}});
    }
    say(link, Progress{.epoch = context().epoch(), .member = true});
    return link;
  }

  void propose(LinkId link, const Header& header) {
    say(link, Progress{.epoch = context().epoch(), .member = true, .blocks = {header.hash()}});
    say(link, Items{context().epoch(),
                    {Kind::kProposal},
                    {chain.sign(chain.seat_key(leader()), Purpose::kProposal, 0, Proposal{{}, header.hash()})}});
    wait();
  }

  // Truly, one piece at a time. Returns the bytes of the pieces.
  std::size_t serve(LinkId link, const Block& block, int rounds) {
    const PiecedBlock pieced(std::make_shared<const Block>(block));
    std::size_t bytes = 0;
    for (; rounds > 0; --rounds) {
      if (take<GetOutline>(link)) {
        ++outlines;
        say(link, Outline::of(block));
      }
      if (const auto get = take<GetPieceTags>(link))
        say(link, PieceTags{get->block, get->salt, pieced.tags(get->salt)});
      if (const auto get = take<GetPieces>(link)) {
        const Pieces reply{get->block, {pieced.piece(get->pieces.front(), get->salt)}};
        bytes += encode(reply).size();
        say(link, reply);
      }
      wait();
    }
    return bytes;
  }

  // The memory that the node keeps for so many links that have each said this and gone.
  std::size_t bytes_kept_for(int visits, std::optional<std::uint32_t> seat, const Message& message) {
    const std::size_t before = heap_bytes();
    for (; visits > 0; --visits) {
      const LinkId link = open(seat);
      say(link, message);
      give(LinkClosed{link});
      heard.clear();
    }
    return heap_bytes() - std::min(before, heap_bytes());
  }

  Chain chain{small_genesis(7, 7)};
  FailingArchive store;
  std::uint32_t own = 0;
  std::unique_ptr<Protocol> node;
  Now now;
  std::uint64_t links = 0;
  int outlines = 0;
  std::map<LinkId, std::vector<Message>> heard;
  std::set<LinkId> closed;
  std::vector<std::string> warnings;
};

TEST_F(FaultyPeer, ALeaderThatOffersAPieceWhichItsBlockLacksIsNotAskedForIt) {
  start();
  Block block = make_block(context(), chain.body());
  block.body = {{block.body[Section::kReports]}};
  const LinkId first = open(leader());
  const std::array newer{open(leader()), open(leader()), open(leader()), open(leader())};
  propose(first, block.header);
  serve(first, block, 2);
  Bitmap offered;
  offered.add(pieces_of(Outline::of(block)).bound());
  say(first, Progress{.epoch = context().epoch(), .member = true});
  wait();
  say(first, HavePieces{block.header.hash(), offered});
  say(first, Unavailable{context().epoch()});
  for (const LinkId link : newer) give(LinkClosed{link});
  wait();
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(FaultyPeer, NothingIsFetchedUnderAHeaderThatDoesNotFitTheEpoch) {
  const std::vector<std::function<void(Header&)>> edits{
      [](Header& header) { header.relays = kMostRelays; }, [](Header& header) { header.state = {}; },
      [](Header& header) { header.previous_block = {}; }, [](Header& header) { header.has_parts_tree = false; }};
  for (const auto& edit : edits) {
    for (const bool is_pushed : {false, true}) {
      start();
      Block block = make_block(context(), chain.body());
      edit(block.header);
      const LinkId link = open(leader());
      if (is_pushed) say(link, Outline::of(block));
      propose(link, block.header);
      EXPECT_NE(take<GetOutline>(link).has_value(), is_pushed);
      say(link, Outline::of(block));
      wait();
      EXPECT_FALSE(take<GetPieceTags>(link) || take<GetPieces>(link));
      EXPECT_THAT(std::exchange(warnings, {}),
                  Contains(AllOf(HasSubstr(description_of(relay_at(leader())).id), HasSubstr("invalid block"))));
    }
  }
}

TEST_F(FaultyPeer, NoProposalIsFetchedUntilAnHonestSeatHasListed) {
  start(std::chrono::minutes{30});
  const Block block = make_block(context(), chain.body());
  const LinkId link = open(leader());
  propose(link, block.header);
  EXPECT_FALSE(take<GetOutline>(link));
  say(link, Items{context().epoch(), {Kind::kList}, block.body[Section::kLists]});
  EXPECT_TRUE(take<GetOutline>(link));
}

// Each piece has a true path to a true header, and so outlives the guide that named it.
TEST_F(FaultyPeer, AFetchEndsOnceItsPiecesOutweighAnyValidBlock) {
  start();
  Block block = make_block(context(), chain.body());
  block.body[Section::kLists].clear();
  for (std::uint32_t slot = 0; slot < 200; slot += 2) block.body[Section::kLists].push_back({slot, Bytes(20'000)});
  block.header.other_parts = other_parts_tree(block.body).root();
  const LinkId link = open(leader());
  propose(link, block.header);
  const std::size_t bytes = serve(link, block, 300);
  EXPECT_GT(bytes, 20'000);
  EXPECT_LT(bytes, 50'000);
  EXPECT_THAT(warnings, Contains(HasSubstr("larger than any valid one")));
}

TEST_F(FaultyPeer, TheBlockOfARestartsLargeCommitteeIsFetchedInOneGo) {
  chain = Chain(small_genesis(520, 4));
  chain.close();
  chain.close();
  chain.restart();
  ASSERT_EQ(context().keys.size(), kRestartSeats);
  start();
  Body body;
  for (std::uint32_t relay = 0; relay < context().state.roster.size(); ++relay) {
    body[Section::kReports].push_back({relay, Bytes(kUsualReportBytes)});
  }
  for (std::uint32_t seat = 0; seat < context().sharing.threshold; ++seat) {
    body[Section::kDealings].push_back({seat, Bytes(kRestartSeats * sizeof(Digest))});
  }
  Block block{{chain.network->id, context().epoch(), context().state.previous_block, context().state_hash}, body};
  block.header.relays = context().state.roster.size();
  block.header.has_parts_tree = block.header.has_paged_state = true;
  block.header.report_root = report_tree(body, block.header.relays).root();
  block.header.other_parts = other_parts_tree(body).root();
  const LinkId link = open(leader());
  say(link,
      Decision{block.header, {}, chain.certify(Purpose::kVote, Vote{VoteKind::kFinalize, {}, block.header.hash()})});
  say(link, Progress{context().epoch(), Stage::kDecided});
  serve(link, block, 100);
  EXPECT_EQ(outlines, 1);
  EXPECT_EQ(node->view().stage, Stage::kDecided);
}

TEST_F(FaultyPeer, ASeatIsNamedWhenItIsDroppedHoweverManyStrangersWereBefore) {
  start();
  for (int stranger = 0; stranger < 4; ++stranger) give(Received{open({}), {255}});
  const LinkId link = open(leader());
  give(Received{link, {255}});
  EXPECT_TRUE(closed.contains(link));
  EXPECT_THAT(warnings.back(), AllOf(HasSubstr("192.0.2.7"), HasSubstr(description_of(relay_at(leader())).id)));
}

TEST_F(FaultyPeer, ADamagedOldBlockIsRefusedToThePeerThatAsks) {
  start(std::chrono::minutes{59} + Seconds{59});
  store.fail = [](const Key& key) {
    if (key.table == Table::kBlock) throw Error("the store is damaged");
  };
  const LinkId link = open({});
  say(link, GetOutline{{0}});
  EXPECT_TRUE(take<Unavailable>(link));
  EXPECT_THAT(closed, IsEmpty());
  EXPECT_THAT(warnings, Contains(HasSubstr("the store is damaged")));
}

TEST_F(FaultyPeer, WhatLinksSayOfRestartsEndsWithThem) {
  start(Seconds{1});
  const Restarted news{std::vector<Restarted::Name>(Restarted::kMostNames, {{1}, {4}})};
  EXPECT_LT(bytes_kept_for(1000, {}, news), 200'000);
}

TEST_F(FaultyPeer, WhatOnlyOldReleasesSendClosesNoLink) {
  start(Seconds{1});
  const LinkId link = open({});
  for (const std::uint8_t kind : {11, 21, 26}) give(Received{link, {kind, 1, 0, 0, 0}});
  EXPECT_THAT(closed, IsEmpty());
}

TEST_F(FaultyPeer, PushedTablesDoNotPileUpBehindTheOneThatIsBeingChecked) {
  start();
  client::RefreshFile file;
  file.seal.statement = {.epoch = context().epoch(), .complete = true};
  file.packed.resize(kPageBytes);
  EXPECT_LT(bytes_kept_for(50, leader(), file), 6 << 20);
}

TEST_F(FaultyPeer, APushedTableIsRefusedAsSoonAsItOutgrowsTheRoster) {
  start();
  const Statement statement{.network = chain.network->id, .epoch = context().epoch(), .complete = true};
  const auto seal =
      AggregateSeal::of({statement, chain.certify(Purpose::kStatement, statement.hash())}, context().keys);
  const auto push = [&](const Bytes& packed) {
    const Message file = client::RefreshFile{.seal = seal, .packed = packed};
    for (const Job& job : node->step(now, Received{open(leader()), encode(file)}).jobs) give(job());
  };
  Verdict table;
  for (int row = 1000; row < 2000; ++row) table.relays.push_back({std::to_string(row)});
  table.findings.resize(table.relays.size());
  push(client::update_to(nullptr, encode(table))->packed);
  EXPECT_THAT(warnings, Contains(HasSubstr("names a row that does not exist")));
  push(client::packed({Bytes(2 << 20)}));
  EXPECT_THAT(warnings, Contains(HasSubstr("a plausible size")));
}

TEST_F(FaultyPeer, AStrangersProofOfARestartIsCutOffUnlessItHasATrueSeal) {
  start();
  const LinkId link = open({});
  say(link, Restarted{{{{0}, {4}}}});
  std::size_t bytes = 0;
  for (; const auto get = take<GetRestart>(link); bytes += kPageBytes) {
    say(link, RestartPage{get->epoch, get->page, Bytes(kPageBytes)});
  }
  EXPECT_TRUE(closed.contains(link));
  EXPECT_LT(bytes, 12 << 20);
}

TEST_F(FaultyPeer, AMessageThatDecodesToFarMoreThanItsBytesIsRefused) {
  start();
  Bitmap last;
  last.add(Bitmap::kCapacity - 1);
  const LinkId link = open({});
  Pieces pieces{{}, std::vector<Piece>(200, {.as_held = last})};
  pieces.pieces.front().parts = {{0, Bytes(kPageBytes)}};
  say(link, pieces);
  EXPECT_TRUE(closed.contains(link));
}

TEST_F(FaultyPeer, HoldingsAreKeptOnlyAsFarAsTheLogGoes) {
  chain.archive.values.erase({Table::kOpenings, {0}});
  start();
  EXPECT_LT(bytes_kept_for(8, {}, Holdings{{std::vector<std::uint64_t>(100'000, ~std::uint64_t{0})}}), 100'000);
}

// A short list adds a request of its own, beyond the most.
TEST_F(FaultyPeer, RequestsForOfferedItemsStayBounded) {
  start();
  const LinkId link = open(leader());
  std::uint32_t view = kMostViews;
  const auto offer = [&](int items) {
    const std::size_t before = heap_bytes();
    for (; items > 0; --items) {
      Bitmap slot;
      slot.add(--view);
      say(link, Have{context().epoch(), {{{Kind::kNotarization}, slot}}});
      heard.clear();
    }
    return heap_bytes() - std::min(before, heap_bytes());
  };
  offer(4096);
  say(link, ShortLists{context().epoch(), {{{leader()}}}});
  EXPECT_LT(offer(1000), 100'000);
}

// An offer of a restart is looked at in a later step, which then reads a committee.
class LaterFailure : public FaultyPeer {
 protected:
  void offer_a_restart_and(const std::function<void()>& fail) {
    start();
    wait(Seconds{10});
    bystander = open({});
    store.fail = [this, fail](const Key& key) {
      if (key.table == Table::kCommittee && !std::exchange(has_failed, true)) fail();
    };
    say(open({}), Restarted{{{{0}, {4}}}});
    wait(Seconds{1});
  }

  LinkId bystander;
  bool has_failed = false;
};

TEST_F(LaterFailure, FromADefectDropsThePeersAndTheNodeGoesOn) {
  offer_a_restart_and([] { throw std::out_of_range("map::at"); });
  EXPECT_TRUE(closed.contains(bystander));
  EXPECT_THAT(warnings, Contains(AllOf(HasSubstr("started afresh"), HasSubstr("map::at"))));
  const LinkId link = open({});
  say(link, GetDecision{{0}});
  EXPECT_TRUE(take<Decision>(link));
  EXPECT_EQ(node->view().peers, 1);
}

TEST_F(LaterFailure, OfTheNodesOwnDiskStopsIt) {
  EXPECT_THROW(offer_a_restart_and([] { throw Error("the disk has failed"); }), Error);
}

TEST_F(LaterFailure, ThatComesAgainBeforeAnyPeerHasSpokenStopsTheNode) {
  EXPECT_THROW(offer_a_restart_and([this] {
                 store.base.values.at({Table::kState, context().epoch()}).pop_back();
                 throw std::out_of_range("map::at");
               }),
               Invalid);
}

}  // namespace
}  // namespace faulty_peer_test
}  // namespace driftway::testing
