#include "log/consensus.h"

#include <gmock/gmock.h>

namespace driftway {
namespace consensus_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

const Digest kA = hash_of("block", 1);
const Digest kB = hash_of("block", 2);

Vote notarize(std::uint32_t view, const Digest& block) { return {VoteKind::kNotarize, {view}, block}; }
Vote finalize(std::uint32_t view, const Digest& block) { return {VoteKind::kFinalize, {view}, block}; }
Vote nullify(std::uint32_t view) { return {VoteKind::kNullify, {view}, {}}; }

Consensus holding_both() {
  Consensus seat;
  seat.on_block_held(kA);
  seat.on_block_held(kB);
  return seat;
}

TEST(Consensus, VotesOnceAndOnlyForABlockThatItHolds) {
  Consensus seat;
  seat.on_proposal({{0}, kA});
  EXPECT_THAT(seat.cast_votes(), IsEmpty());
  EXPECT_THAT(seat.wanted_blocks(), ElementsAre(kA));
  seat.on_block_held(kA);
  EXPECT_THAT(seat.cast_votes(), ElementsAre(notarize(0, kA)));
  seat.on_certificate(notarize(0, kA));
  EXPECT_THAT(seat.cast_votes(), ElementsAre(finalize(0, kA)));
  EXPECT_THAT(seat.cast_votes(), IsEmpty());
}

TEST(Consensus, NeverFinalizesAViewThatItVotedToNullify) {
  Consensus seat = holding_both();
  seat.on_timeout();
  EXPECT_THAT(seat.cast_votes(), ElementsAre(nullify(0)));
  seat.on_certificate(notarize(0, kA));
  EXPECT_THAT(seat.cast_votes(), IsEmpty());
}

TEST(Consensus, KeepsToItsVotesAfterARestart) {
  Consensus seat = holding_both();
  seat.remember(notarize(0, kA));
  seat.remember(finalize(0, kA));
  seat.on_proposal({{0}, kB});
  seat.on_timeout();
  EXPECT_THAT(seat.cast_votes(), IsEmpty());
}

TEST(Consensus, ANotarizedBlockIsReplacedOnlyIfItsViewWasAlsoNullified) {
  Consensus seat = holding_both();
  seat.remember(finalize(0, kA));
  seat.on_certificate(notarize(0, kA));
  seat.on_certificate(nullify(1));
  seat.on_proposal({{2}, kB});
  EXPECT_THAT(seat.cast_votes(), IsEmpty());
  EXPECT_EQ(seat.mandate().value().block, kA);
  seat.on_certificate(nullify(0));
  EXPECT_THAT(seat.cast_votes(), ElementsAre(notarize(2, kB)));
}

TEST(Consensus, ASeatThatSkippedViewsWaitsForTheirCertificates) {
  Consensus seat = holding_both();
  seat.on_certificate(nullify(1));
  seat.on_proposal({{2}, kB});
  EXPECT_EQ(seat.view(), View{2});
  EXPECT_FALSE(seat.mandate());
  EXPECT_THAT(seat.cast_votes(), IsEmpty());
  seat.on_certificate(nullify(0));
  EXPECT_FALSE(seat.mandate().value().block);
  EXPECT_THAT(seat.cast_votes(), ElementsAre(notarize(2, kB)));
}

TEST(Consensus, KeepsABlockUntilItsViewIsOldAndNullified) {
  Consensus seat = holding_both();
  seat.remember(notarize(0, kA));
  seat.on_proposal({{1}, kB});
  for (std::uint32_t view = 1; view <= Consensus::kViewsABlockIsKept; ++view) seat.on_certificate(nullify(view));
  EXPECT_EQ(seat.blocks_to_keep(), std::set({kA, kB}));
  seat.on_certificate(nullify(Consensus::kViewsABlockIsKept + 1));
  EXPECT_THAT(seat.blocks_to_keep(), ElementsAre(kA));  // View 0 may have finalized it.
  seat.on_certificate(nullify(0));
  EXPECT_THAT(seat.blocks_to_keep(), IsEmpty());
}

TEST(Consensus, KeepsEveryNotarizedBlockThatMayBeFinal) {
  Consensus seat = holding_both();
  seat.on_certificate(notarize(0, kA));
  seat.on_certificate(notarize(1, kB));
  EXPECT_EQ(seat.blocks_to_keep(), std::set({kA, kB}));
}

TEST(Consensus, ALeaderPassesOverANotarizedBlockThatWasGivenUp) {
  Consensus seat = holding_both();
  seat.on_certificate(notarize(0, kA));
  for (std::uint32_t view = 1; view <= Consensus::kViewsABlockIsKept; ++view) seat.on_certificate(nullify(view));
  seat.on_block_dropped(kA);
  EXPECT_EQ(seat.mandate().value().block, kA);
  seat.on_certificate(nullify(0));
  EXPECT_FALSE(seat.mandate().value().block);
  seat.on_proposal({seat.view(), kB});
  EXPECT_THAT(seat.cast_votes(), ::testing::Contains(notarize(seat.view().value, kB)));
  seat.on_block_held(kA);
  EXPECT_THAT(seat.blocks_to_keep(), ::testing::Contains(kA));
}

}  // namespace
}  // namespace consensus_test
}  // namespace driftway
