#include "protocol/epoch/candidates.h"

#include <gtest/gtest.h>

#include "tests/log/chain.h"

namespace driftway::testing {
namespace candidates_test {
namespace {

// As if each of so many views had had another leader's block.
TEST(Candidates, DoNotPileUpWhileAnEpochStaysUndecided) {
  constexpr std::size_t kViews = 2 * kMostBlocksNamed;
  const Chain chain(small_genesis(4, 4));
  const NodeSettings settings;
  Outbox outbox(Timeouts(std::chrono::hours{1}), {});
  Peers peers(outbox, settings, chain.context);
  Pool pool;
  Journal journal(outbox, pool, {});
  const Bitmap valid_dealings;
  Candidates candidates(chain.context, outbox, peers, pool, journal, valid_dealings);
  Consensus consensus;
  Block block = make_block(*chain.context, chain.body());
  for (std::uint32_t view = 0; view < kViews; ++view) {
    block.header.cutoff += Milliseconds{1};
    consensus.on_proposal({{view}, candidates.hold(block)});
    consensus.on_certificate({VoteKind::kNullify, {view}});
    candidates.drop_all_but(consensus.blocks_to_keep());
  }
  EXPECT_EQ(candidates.held().size(), Consensus::kViewsABlockIsKept);

  MemoryArchive disk;
  disk.commit(outbox.end().writes);
  Journal restarted(outbox, pool, {});
  const std::vector<Block> stored = restarted.restore(disk);
  ASSERT_EQ(stored.size(), Consensus::kViewsABlockIsKept);
  EXPECT_EQ(stored.back().header, block.header);
  restarted.drop_block(stored.front().header.hash());
  disk.commit(outbox.end().writes);
  EXPECT_EQ(read_journal(disk, {}).blocks.size(), stored.size() - 1);
}

}  // namespace
}  // namespace candidates_test
}  // namespace driftway::testing
