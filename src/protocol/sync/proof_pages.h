#pragma once

#include "log/restart_proof.h"
#include "protocol/common/messages.h"

namespace driftway {

// Gathers the pages of a RestartProof. Only the whole can be checked, and any peer may offer one. But its seal comes
// early, and names the length of the state that bounds the rest. So only a true seal buys more than a fixed amount.
class ProofPages {
 public:
  // The endorsements of the largest roster, and room for the record, the seal, its committee and the state's index.
  static constexpr std::size_t kMostUnprovenBytes = Bitmap::kCapacity * sizeof(Digest) + 2 * kPageBytes;

  ProofPages() = default;
  ProofPages(const NetworkId& network, CommitteeKeys of_the_base)
      : network_(network), committee_(std::move(of_the_base)) {}

  void add(ByteView page);  // Throws Invalid if there is too much.
  std::size_t size() const { return bytes_.size(); }
  RestartProof read() const;  // Throws Invalid. It is unchecked.

 private:
  std::size_t proven_state_bytes() const;

  NetworkId network_;
  CommitteeKeys committee_;
  Bytes bytes_;
  std::optional<std::size_t> state_bytes_;
};

}  // namespace driftway
