#include "protocol/sync/proof_pages.h"

#include <gtest/gtest.h>

#include "tests/log/chain.h"

namespace driftway::testing {
namespace proof_pages_test {
namespace {

// How much is taken of the proof, and of endless pages after it.
std::size_t bytes_taken(const RestartProof& proof, const NetworkId& network, const CommitteeKeys& committee) {
  ProofPages pages(network, committee);
  pages.add(encode(proof));
  EXPECT_THROW(while (pages.size() < 100 << 20) pages.add(Bytes(kPageBytes / 8)), Invalid);
  return pages.size();
}

TEST(ProofPages, ATrueSealBuysRoomForItsStateAndNoMore) {
  Chain chain(small_genesis(7, 4));
  chain.close();
  const CommitteeKeys committee = chain.context->keys;
  RestartProof proof = chain.restart();
  const NetworkId network = chain.network->id;
  const std::size_t taken = bytes_taken(proof, network, committee);
  EXPECT_GT(taken, ProofPages::kMostUnprovenBytes);
  EXPECT_LE(taken, ProofPages::kMostUnprovenBytes + StateIndex::kLeafBytes);

  proof.state_leaves.resize(1000);
  EXPECT_LE(bytes_taken(proof, network, committee), ProofPages::kMostUnprovenBytes);
  proof.base.statement.next_state = StateIndex{proof.state_leaves}.hash();
  EXPECT_LE(bytes_taken(proof, network, committee), ProofPages::kMostUnprovenBytes);
}

}  // namespace
}  // namespace proof_pages_test
}  // namespace driftway::testing
