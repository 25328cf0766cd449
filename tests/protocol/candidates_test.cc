#include "protocol/epoch/candidates.h"

#include <gtest/gtest.h>

#include "tests/log/chain.h"
#include "tests/support/known_bug.h"

namespace driftway::testing {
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
  Block block = make_block(*chain.context, chain.body());
  for (std::size_t view = 0; view < kViews; ++view) {
    block.header.cutoff += Milliseconds{1};
    candidates.hold(block);
  }
  KNOWN_BUG("long-indecision-runs-out-of-views", candidates.held().size() < kViews);
}

}  // namespace
}  // namespace driftway::testing
