#include "protocol/sync/proof_pages.h"

#include "log/state.h"

namespace driftway {
namespace {

constexpr Budget kProofBudget{1 << 20};  // Only its sets take more room than their encoding.

}  // namespace

// After the index comes the whole state, or else its first run and the electorate. That has a key for each relay of
// the roster and each former regular, all of which the state has too.
void ProofPages::add(ByteView page) {
  const std::size_t size = bytes_.size() + page.size();
  if (size > kMostUnprovenBytes && !state_bytes_) state_bytes_ = proven_state_bytes();
  require(page.size() <= kPageBytes && size <= kMostUnprovenBytes + state_bytes_.value_or(0),
          "the proof of a restart is too long");
  bytes_.insert(bytes_.end(), page.begin(), page.end());
}

std::size_t ProofPages::proven_state_bytes() const {
  Reader reader(bytes_, kProofBudget);
  RestartProof head;
  reader.get_all(head.restart, head.base, head.base_committee, head.state_leaves);
  head.base.check(network_, committee_);
  require(StateIndex{head.state_leaves}.hash() == head.base.statement.next_state,
          "the index is not that of the state after the base");
  return head.state_leaves.size() * StateIndex::kLeafBytes;
}

RestartProof ProofPages::read() const { return decode_within<RestartProof>(kProofBudget, bytes_); }

}  // namespace driftway
