#pragma once

#include <span>
#include <utility>
#include <vector>

#include "base/hash.h"

namespace driftway {

// A ChaCha20 stream. The same seed and label give the same draws on every platform; a secret seed gives secret ones.
class Random {
 public:
  Random(const Digest& seed, std::string_view label);

  std::uint64_t next();
  std::uint64_t below(std::uint64_t bound);  // Uniform, without bias. `bound` is positive.
  void fill(std::span<std::uint8_t> bytes);
  Digest digest();

  template <typename T>
  void shuffle(std::vector<T>& values) {
    for (std::size_t left = values.size(); left > 1; --left) std::swap(values[left - 1], values[below(left)]);
  }
  std::vector<std::uint32_t> permutation(std::size_t size);

 private:
  Digest key_;
  std::uint64_t refills_ = 0;
  std::array<std::uint8_t, 512> buffer_{};
  std::size_t used_ = buffer_.size();
};

Digest system_entropy();

}  // namespace driftway
