// One node's account of the sealed epochs: which it holds, which it should fetch, and which it may drop.
//
// An epoch of its share is never dropped. Any other is dropped once kConfirmations of the nodes that are to keep it
// have said that they hold it. Colluders can say so falsely, but those asked are drawn by the beacon, and the count
// starts again after kDenials: where no honest keeper holds the epoch, their denials nearly always come first.
#pragma once

#include "protocol/common/epoch_set.h"
#include "protocol/sync/keepers.h"

namespace driftway {

inline constexpr std::size_t kDenials = 24;

// An epoch that is held outside the share, and what its keepers have said of it. Each is named by its seed.
struct Surplus {
  Epoch epoch;
  std::vector<std::uint64_t> confirming;
  std::vector<std::uint64_t> denying;

  bool is_confirmed() const { return confirming.size() >= kConfirmations; }
};

// A plain struct, so that it is stored as it is. Only its methods change it.
struct Custody {
  std::vector<Share> shares;
  Epoch end;  // It covers the epochs before this one.
  Holdings holdings;
  std::vector<Surplus> surplus;  // Ascending.

  bool is_to_keep(Epoch epoch) const;

  void assign(std::vector<Share> new_shares);
  void append(bool held);  // The epoch `end`.
  void on_fetched(Epoch epoch);
  // A node has a share for each of its addresses, but one disk. So it is heard on an epoch only under the first of them
  // that has the epoch: `earlier` are those before `keeper`.
  void hear(const Share& keeper, const Holdings& theirs, std::span<const Share> earlier = {});

  // Forgets and returns the epochs before `before` that may be dropped.
  std::vector<Epoch> release(Epoch before);

  void classify(Epoch epoch);  // Puts it among the lacking or the surplus, if it is either.
};

}  // namespace driftway
