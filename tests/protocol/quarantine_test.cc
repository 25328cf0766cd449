#include "protocol/quarantine/quarantine.h"

#include <gtest/gtest.h>

#include "tests/log/chain.h"

namespace driftway::testing {
namespace {

TEST(Quarantine, ASkippedBlockFreesNoKeyThatHasLeftTheRoster) {
  for (const bool has_left : {false, true}) {
    const Chain chain(small_genesis(5, 4));
    const PublicKey key = key_of(0).public_key();
    LocalState local{{.relays = {{key_of(0), description_of(0)}}}, chain.archive};
    local.head.hosted.emplace();
    local.quarantine.keys = {key};
    Block block;
    block.body[Section::kNonces] = {chain.sign(key_of(0), Purpose::kNonce, 0, local.quarantine.nonce)};
    State newest = chain.context->state;
    newest.epoch = {3};
    if (has_left) newest.roster.erase(newest.roster.begin());
    Outbox outbox(Timeouts(std::chrono::hours{1}), {});
    end_quarantine_if_served(local, outbox, chain.context->state, block, newest);
    EXPECT_EQ(is_in_quarantine(local, key), has_left);
  }
}

}  // namespace
}  // namespace driftway::testing
