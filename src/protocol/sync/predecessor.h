#pragma once

#include "frozen/format1/door.h"
#include "log/earlier_logs.h"

namespace driftway {

// Ties an earlier log, of either format, to the genesis after it, which names only its last block. That block may never
// have been sealed, so every node keeps it.
class Predecessor {
 public:
  explicit Predecessor(ByteView encoded);  // Throws Invalid unless the block is whole, and of that genesis.
  Predecessor(const Block& last_of_log, const Genesis& genesis);

  // It is filed as a state, and so is served in pages.
  static constexpr Epoch kPlace{kEpochsAGeneration - 1};
  static Key key(Generation generation) { return key_of_filed(Table::kState, filed_under(generation, kPlace)); }

  const Bytes& encoded() const { return encoded_; }

  // These two are only for one whose `last_block` is the one that was sought.
  CommitteeKeys first_committee() const;
  std::vector<Write> writes(Generation generation) const;

  NetworkId network;
  Epoch last;
  Digest last_block;
  std::optional<Digest> before;                     // The last block of its own predecessor.
  std::shared_ptr<const format1::Network> format1;  // Null if it is of today's format.

 private:
  Bytes encoded_;
};

std::optional<Predecessor> load_predecessor(const Archive& archive, Generation generation);

}  // namespace driftway
