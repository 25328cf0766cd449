#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/numbers.h"

namespace driftway {

// One bit for each epoch of the log: 5 KB after five years, which is more than a Bitmap holds.
struct EpochSet {
  static constexpr std::uint32_t kWordBits = 64;
  std::vector<std::uint64_t> words;

  bool empty() const { return words.empty(); }
  bool has(Epoch epoch) const { return word(epoch) < words.size() && (words[word(epoch)] & bit(epoch)) != 0; }
  void add(Epoch epoch) {
    words.resize(std::max(words.size(), word(epoch) + 1));
    words[word(epoch)] |= bit(epoch);
  }
  void remove(Epoch epoch) {
    if (has(epoch)) words[word(epoch)] &= ~bit(epoch);
    while (!words.empty() && words.back() == 0) words.pop_back();
  }

  EpochSet up_to_about(Epoch last) const {
    return {{words.begin(), words.begin() + static_cast<std::ptrdiff_t>(std::min(words.size(), word(last) + 1))}};
  }

  std::vector<Epoch> shared_with(const EpochSet& other) const {  // Ascending.
    std::vector<Epoch> shared;
    for (std::uint32_t at = 0; at < std::min(words.size(), other.words.size()); ++at) {
      for (std::uint64_t both = words[at] & other.words[at]; both != 0; both &= both - 1) {
        shared.push_back({at * kWordBits + std::countr_zero(both)});
      }
    }
    return shared;
  }

  static std::size_t word(Epoch epoch) { return epoch.value / kWordBits; }
  static std::uint64_t bit(Epoch epoch) { return std::uint64_t{1} << (epoch.value % kWordBits); }
};

// What a node has of the sealed epochs. It holds an epoch if it has all that it takes to check it.
struct Holdings {
  EpochSet held;
  EpochSet lacking;  // Of its share.

  // A peer's may be as long as a message, and later epochs are of no use to the node.
  Holdings up_to_about(Epoch last) const { return {held.up_to_about(last), lacking.up_to_about(last)}; }
};

}  // namespace driftway
