// A binary hash tree. A node with no right sibling is paired with the all-zero digest, which is also an empty tree's
// root.
#pragma once

#include <vector>

#include "base/hash.h"

namespace driftway {

class MerkleTree {
 public:
  explicit MerkleTree(std::vector<Digest> leaves);

  Digest root() const { return levels_.back().empty() ? Digest{} : levels_.back().front(); }
  std::vector<Digest> path(std::size_t index) const;  // Siblings, from the leaf up.

 private:
  std::vector<std::vector<Digest>> levels_;
};

// The root of a tree of `size` leaves that has `leaf` at `index`. Throws Invalid if `path` fits no such tree.
Digest merkle_root(Digest leaf, std::size_t index, std::size_t size, const std::vector<Digest>& path);

}  // namespace driftway
