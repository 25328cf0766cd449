#include "protocol/peers/block_fetch.h"

#include <gtest/gtest.h>

#include "log/memory_archive.h"
#include "protocol/epoch/view_timer.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace block_fetch_test {
namespace {

constexpr std::uint32_t kSeats = 4;

Part filled_part(std::uint32_t slot, std::uint8_t version) { return {slot, encode(slot, Bytes(200, version))}; }

// Only the hashes matter here, so nothing is signed. One relay in 31 has no report.
Block block_of(std::uint32_t relays) {
  Block block{{.relays = relays}};
  for (std::uint32_t slot = 0; slot < relays; ++slot) {
    if (slot % 31 != 30) block.body[Section::kReports].push_back(filled_part(slot, 1));
  }
  for (const std::uint32_t slot : {0, 1, 5}) {
    for (const Section section : {Section::kDealings, Section::kLists, Section::kChanges, Section::kNonces}) {
      block.body[section].push_back(filled_part(slot, 1));
    }
  }
  const Body& body = block.body;
  block.header.report_root = report_tree(body, relays).root();
  block.header.other_parts = hash_of("other-parts", body[Section::kDealings], body[Section::kLists],
                                     body[Section::kChanges], body[Section::kNonces]);
  return block;
}

class BlockFetchTest : public ::testing::Test {
 protected:
  using Answer = std::function<std::optional<Message>(const Message&)>;
  static constexpr Milliseconds kStep{10};

  static Answer serving(const Block& served) {
    const auto whole = std::make_shared<const Block>(served);
    return [whole, pieced = PiecedBlock(whole)](const Message& request) -> std::optional<Message> {
      const Digest hash = whole->header.hash();
      if (std::holds_alternative<GetOutline>(request)) return Outline::of(*whole);
      if (const auto* get = std::get_if<GetPieceTags>(&request))
        return PieceTags{hash, get->salt, pieced.tags(get->salt)};
      const auto* get = std::get_if<GetPieces>(&request);
      if (get == nullptr) return std::nullopt;
      Pieces reply{hash};
      for (const WantedPiece& wanted : get->pieces) reply.pieces.push_back(pieced.piece(wanted, get->salt));
      return reply;
    };
  }

  // The first peer serves this, one piece at a time, and each a little later than the last.
  Answer trickling(const Block& served) {
    return [this, answer = serving(served)](const Message& request) {
      std::optional<Message> reply = answer(request);
      if (auto* pieces = reply ? std::get_if<Pieces>(&*reply) : nullptr) {
        pieces->pieces.resize(1);
        Milliseconds& delay = scripts.at({1}).second;
        delay += delay / 8;
      }
      return reply;
    };
  }

  Block with_made_up_lists() const {
    Block forged = block;
    for (std::uint32_t slot = 6; slot < 1024; ++slot) forged.body[Section::kLists].push_back(filled_part(slot, 3));
    return forged;
  }

  // The first is asked first.
  void add_peer(Answer answer, Milliseconds delay = Milliseconds{100}) {
    const LinkId link{scripts.size() + 1};
    const Hello hello{.network = chain.network->id, .session = link.value};
    peers.on_opened({link, description_of(link.value).peer_endpoint(kIpv4)});
    peers.on_message(link, hello);
    peers.on_message(link, Progress{{1}});
    scripts[link] = {std::move(answer), delay};
    outbox.end();
  }

  // Every `differs`-th report is held in another version.
  void hold_block(std::uint32_t differs) {
    for (const Section section : kSections) {
      for (const Part& part : block.body[section]) {
        const bool is_other = section == Section::kReports && part.slot % differs == 0;
        pool.add(Topic::of(section), is_other ? filled_part(part.slot, 2) : part);
      }
    }
  }

  // Returns how long it took until `advance` said that it was done.
  Milliseconds run(const std::function<void(LinkId, const Message&)>& on_message,
                   const std::function<bool()>& advance) {
    std::multimap<Milliseconds, std::pair<LinkId, Bytes>> replies;
    for (Milliseconds time{}; time < Seconds{120}; time += kStep) {
      outbox.begin({{}, outbox.now.steady + kStep});
      while (!replies.empty() && replies.begin()->first <= time) {
        const std::pair<LinkId, Bytes> reply = replies.extract(replies.begin()).mapped();
        received_bytes += reply.second.size();
        if (!peers.all().contains(reply.first)) continue;
        if (objection_to([&] { on_message(reply.first, decode<Message>(reply.second)); })) peers.close(reply.first);
      }
      if (advance()) return time;
      for (const Effects effects = outbox.end(); const Send& send : effects.sends) {
        const auto& [answer, delay] = scripts.at(send.link);
        if (const auto reply = answer(decode<Message>(*send.message))) {
          replies.emplace(time + delay, std::pair(send.link, encode(*reply)));
        }
      }
    }
    ADD_FAILURE() << "it never ended";
    return Milliseconds::max();
  }

  Milliseconds fetch_block(bool is_pushed = false) {
    BlockFetch fetch(outbox, peers, pool, {}, kSeats, block.header.hash());
    std::optional<Block> fetched = is_pushed ? fetch.begin_with({1}, Outline::of(block)) : std::nullopt;
    const Milliseconds took = run(
        [&](LinkId link, const Message& message) {
          if (!fetched) fetched = fetch.on_message(link, message);
        },
        [&] {
          if (!fetched) fetch.advance(true, LinkId{1});
          return fetched.has_value();
        });
    EXPECT_EQ(encode(fetched.value()), encode(block));
    return took;
  }

  // The first view's, in a network as large as the block. Its leader sends so many pieces, one a second.
  Milliseconds view_length(int pieces) {
    add_peer(
        [honest = serving(block), pieces](Message request) mutable -> std::optional<Message> {
          auto* get = std::get_if<GetPieces>(&request);
          if (get != nullptr) get->pieces.resize(1);
          return get != nullptr && pieces-- <= 0 ? std::nullopt : honest(request);
        },
        Seconds{1});
    const Chain large(small_genesis(block.header.relays, 4));
    for (std::uint32_t seat = 0; seat < 4; ++seat) pool.add({Kind::kList}, {seat});
    pool.add({Kind::kProposal},
             large.sign(large.seat_key(0), Purpose::kProposal, 0, Proposal{{}, block.header.hash()}));
    const Roles roles(*large.context, settings);
    Journal journal(outbox, pool, {});
    const Bitmap valid_dealings;
    Candidates candidates(large.context, outbox, peers, pool, journal, valid_dealings);
    const MemoryArchive archive;
    ViewTimer timer(*large.context, roles, outbox, peers, pool, candidates, archive);
    return run([&](LinkId link, const Message& message) { candidates.on_message(link, message); },
               [&] {
                 candidates.pursue_final(block.header.hash());
                 return timer.has_run_out({});
               });
  }

  Chain chain{small_genesis(10, kSeats)};
  Block block = block_of(3000);
  NodeSettings settings;
  Outbox outbox{Timeouts(Seconds{3600}), {}};
  Peers peers{outbox, settings, chain.context};
  Pool pool;
  std::map<LinkId, std::pair<Answer, Milliseconds>> scripts;
  std::size_t received_bytes = 0;
};

TEST_F(BlockFetchTest, BringsAWholeBlockOfAnySize) {
  for (const std::uint32_t relays : {0, 1, 2, 3, 64, 65, 127, 128, 129, 130, 256, 257, 385, 1025}) {
    SCOPED_TRACE(relays);
    block = block_of(relays);
    if (scripts.empty()) add_peer({});
    scripts.at({1}).first = serving(block);
    fetch_block();
  }
}

TEST_F(BlockFetchTest, TakesLittleForOneReportThatDiffers) {
  hold_block(3000);
  add_peer(serving(block));
  fetch_block();
  EXPECT_LT(received_bytes, 1500);
}

TEST_F(BlockFetchTest, TakesLittleMoreThanTheReportsThatDiffer) {
  hold_block(7);
  for (int peer = 0; peer < 4; ++peer) add_peer(serving(block));
  fetch_block();
  EXPECT_LT(received_bytes, 6 * encode(block).size() / 7 / 5);
}

class ProposedBlockTest : public BlockFetchTest {
 protected:
  void propose(std::uint32_t relays) {
    block = block_of(relays);
    block.header.has_parts_tree = true;
    block.header.other_parts = other_parts_tree(block.body).root();
    add_peer([this, honest = serving(block)](const Message& request) {
      tag_requests += std::holds_alternative<GetPieceTags>(request) ? 1 : 0;
      std::optional<Message> reply = honest(request);
      if (auto* sent = reply && drops_paths ? std::get_if<Pieces>(&*reply) : nullptr) {
        for (Piece& piece : sent->pieces) piece.path.clear();
      }
      return reply;
    });
  }

  int tag_requests = 0;
  bool drops_paths = false;
};

TEST_F(ProposedBlockTest, NeedsNoTagsIfItsReportsAreOnePieceWithoutAPath) {
  propose(kReportsInAPiece);
  hold_block(7);
  fetch_block(true);
  EXPECT_EQ(tag_requests, 0);
}

TEST_F(ProposedBlockTest, NeedsNoTagsIfOnlyItsReportsDiffer) {
  propose(3000);
  hold_block(7);
  EXPECT_LT(fetch_block(true), Milliseconds{150});
  EXPECT_EQ(tag_requests, 0);
}

TEST_F(ProposedBlockTest, NeedsTagsAtOnceIfAnotherPartDiffers) {
  propose(3000);
  pool.add({Kind::kList}, filled_part(0, 2));
  hold_block(7);
  EXPECT_LT(fetch_block(true), Milliseconds{250});
  EXPECT_EQ(tag_requests, 1);
}

TEST_F(ProposedBlockTest, TurnsToTagsAsSoonAsAPieceComesWithoutAPath) {
  propose(3000);
  hold_block(7);
  drops_paths = true;
  EXPECT_LT(fetch_block(true), outbox.timeouts.request / 2);
}

TEST_F(BlockFetchTest, WaitsForAPeerHoweverSlow) {
  add_peer(serving(block), Seconds{6});
  fetch_block();
  EXPECT_LT(received_bytes, 11 * encode(block).size() / 10);
}

TEST_F(BlockFetchTest, IsNotHeldUpByAPeerThatNeverDelivers) {
  add_peer([honest = serving(block)](const Message& request) {
    return std::holds_alternative<GetPieces>(request) ? std::nullopt : honest(request);
  });
  add_peer(serving(block));
  EXPECT_LT(fetch_block(), outbox.timeouts.request);
}

TEST_F(BlockFetchTest, IsNotHeldUpByFalseTagsOrPieces) {
  hold_block(7);
  add_peer({}, kStep);
  add_peer(serving(block));
  for (const Section section : kSections) {
    for (const bool omits : {false, true}) {
      SCOPED_TRACE(fmt::format("section {}, omits {}", std::to_underlying(section), omits));
      Block forged = block;
      forged.body[section][0].bytes.back() ^= 1;
      if (omits) forged.body[section].pop_back();
      scripts.at({1}).first = serving(forged);
      EXPECT_LT(fetch_block(), outbox.timeouts.request);
    }
  }
}

TEST_F(BlockFetchTest, AHiddenBlockGainsItsLeaderNoTime) { EXPECT_EQ(view_length(0), outbox.timeouts.first_view); }

TEST_F(BlockFetchTest, AViewGoesOnWhileItsBlockComes) {
  EXPECT_EQ(view_length(1), Seconds{3} + outbox.timeouts.request);
}

TEST_F(BlockFetchTest, ATrickleDoesNotKeepAViewGoingForEver) {
  const Milliseconds length = view_length(1000);
  EXPECT_GT(length, outbox.timeouts.first_view + Seconds{1});
  EXPECT_LT(length, outbox.timeouts.first_view + Seconds{2});
}

TEST_F(BlockFetchTest, IsNotHeldUpByATrickleOfPiecesThatFitFalseTags) {
  add_peer(trickling(with_made_up_lists()));
  add_peer(serving(block));
  EXPECT_LT(fetch_block(), 2 * outbox.timeouts.request);
}

TEST_F(BlockFetchTest, TurnsFromATrickleToAPeerThatWasBusyOnce) {
  add_peer(trickling(block));
  add_peer([honest = serving(block), is_busy = true](const Message& request) mutable -> std::optional<Message> {
    if (std::holds_alternative<GetPieces>(request) && std::exchange(is_busy, false)) return Unavailable{};
    return honest(request);
  });
  EXPECT_LT(fetch_block(), 2 * outbox.timeouts.request);
}

// With the parts that were left out as held, it could not be passed on.
TEST_F(BlockFetchTest, TakesNoPieceThatIsLargerThanAMessage) {
  hold_block(3000);
  Block forged = block;
  forged.body[Section::kNonces][0].bytes.resize(kLargestMessageBytes - 300);
  const PiecedBlock pieced(std::make_shared<const Block>(forged));
  PiecePuzzle puzzle(pool, chain.network, kSeats);
  puzzle.add_guide(Outline::of(forged), {.tags = pieced.tags(0)});
  const Piece piece = pieced.piece(puzzle.request(puzzle.lacking().members().front(), 0), 0);
  ASSERT_LE(encode(Message(Pieces{{}, {piece}})).size(), kLargestMessageBytes);
  EXPECT_EQ(puzzle.add(piece), PiecePuzzle::Fit::kWrong);
}

// Pieces without paths, each of which fits the tags of one guide.
TEST_F(BlockFetchTest, AllGuidesTogetherHoldNoMoreThanTheLargestBlock) {
  const std::size_t most_bytes = largest_block_bytes(chain.network->genesis, kSeats, block.header.relays);
  PiecePuzzle puzzle(pool, chain.network, kSeats);
  const std::uint32_t number = PieceRange::number_of(Section::kLists, 5).value();
  std::size_t guides = 0;
  for (std::uint8_t version = 0; version < 4; ++version) {
    Block forged = block;
    for (Part& part : forged.body[Section::kLists]) part.bytes.assign(most_bytes / 10, version);
    const PiecedBlock pieced(std::make_shared<const Block>(forged));
    puzzle.add_guide(Outline::of(forged), {.tags = pieced.tags(0)});
    for (const std::uint32_t each : {number - 2, number}) puzzle.add(pieced.piece(puzzle.request(each, 0), 0));
    guides = puzzle.guides_that_lack(puzzle.lacking().bound() - 1);
  }
  EXPECT_EQ(guides, 3);
}

TEST_F(BlockFetchTest, PassesOnAPieceThatItsOwnPoolMakes) {
  hold_block(3000);
  const PiecedBlock pieced(std::make_shared<const Block>(block));
  const Pool empty;
  PiecePuzzle giver(pool, chain.network, kSeats);
  PiecePuzzle taker(empty, chain.network, kSeats);
  giver.add_guide(Outline::of(block), {.salt = 1, .tags = pieced.tags(1)});
  taker.add_guide(Outline::of(block), {.salt = 2, .tags = pieced.tags(2)});
  for (const std::uint32_t number : giver.solved().members()) {
    EXPECT_EQ(taker.add(giver.piece(taker.request(number, 3), 3).value()), PiecePuzzle::Fit::kNew);
  }
  EXPECT_EQ(taker.lacking().count(), 1);
}

TEST_F(BlockFetchTest, AllMembersTogetherAskAHolderForEachPieceOnce) {
  Bitmap listers;
  Bitmap lacking;
  for (std::uint32_t seat = 0; seat < 171; ++seat) listers.add(seat * 3 / 2);
  for (std::uint32_t number = 2000; number < 2100; ++number) lacking.add(number);
  const auto requests = [&](const Bitmap& pieces, std::size_t stalls) {
    std::size_t all = 0;
    for (std::uint32_t seat = 0; seat < 256; ++seat) {
      Roles roles(*chain.context, settings);
      roles.seats[{seat}] = nullptr;
      all += PieceTurns(roles, listers, lacking.count()).at({}, pieces, stalls).count();
    }
    return all;
  };
  EXPECT_EQ(requests(lacking, 0), 100);
  EXPECT_EQ(requests(lacking.lowest(20), 0), 100);
  EXPECT_EQ(requests(lacking, 10), 100 * 256);
}

}  // namespace
}  // namespace block_fetch_test
}  // namespace driftway::testing
