#include "base/merkle.h"

#include <bit>

namespace driftway {
namespace {

Digest parent(const Digest& left, const Digest& right) {
  std::array<std::uint8_t, 2 * sizeof(Digest)> both{};
  std::ranges::copy(right.bytes, std::ranges::copy(left.bytes, both.begin()).out);
  return hash_bytes("tree", both);
}

Digest at_or_zero(const std::vector<Digest>& level, std::size_t index) {
  return index < level.size() ? level[index] : Digest{};
}

}  // namespace

MerkleTree::MerkleTree(std::vector<Digest> leaves) {
  levels_.push_back(std::move(leaves));
  while (levels_.back().size() > 1) {
    const std::vector<Digest>& below = levels_.back();
    std::vector<Digest> level;
    for (std::size_t left = 0; left < below.size(); left += 2) {
      const Digest right = at_or_zero(below, left + 1);
      const bool repeats =
          left > 0 && below[left] == below[left - 2] && right == below[left - 1];  // As in a sparse tree.
      level.push_back(repeats ? level.back() : parent(below[left], right));
    }
    levels_.push_back(std::move(level));
  }
}

std::vector<Digest> MerkleTree::path(std::size_t index) const {
  std::vector<Digest> siblings;
  for (std::size_t level = 0; level + 1 < levels_.size(); ++level) {
    siblings.push_back(at_or_zero(levels_[level], (index >> level) ^ 1));
  }
  return siblings;
}

Digest merkle_root(Digest leaf, std::size_t index, std::size_t size, const std::vector<Digest>& path) {
  require(index < size && path.size() == static_cast<std::size_t>(std::bit_width(size - 1)),
          "the path does not fit the tree");
  for (const Digest& sibling : path) {
    leaf = index % 2 == 0 ? parent(leaf, sibling) : parent(sibling, leaf);
    index /= 2;
  }
  return leaf;
}

}  // namespace driftway
