#include "base/random.h"

#include <sodium.h>

#include <boost/endian/conversion.hpp>
#include <numeric>

namespace driftway {

Random::Random(const Digest& seed, std::string_view label) : key_(hash_of("random", seed, label)) {}

void Random::fill(std::span<std::uint8_t> bytes) {
  while (!bytes.empty()) {
    if (used_ == buffer_.size()) {
      crypto_stream_chacha20(buffer_.data(), buffer_.size(), encode(refills_++).data(), key_.bytes.data());
      used_ = 0;
    }
    const std::size_t taken = std::min(bytes.size(), buffer_.size() - used_);
    std::copy_n(buffer_.data() + used_, taken, bytes.data());
    used_ += taken;
    bytes = bytes.subspan(taken);
  }
}

std::uint64_t Random::next() {
  std::array<std::uint8_t, 8> bytes{};
  if (used_ + bytes.size() <= buffer_.size()) {
    return boost::endian::load_little_u64(&buffer_[std::exchange(used_, used_ + bytes.size())]);
  }
  fill(bytes);
  return boost::endian::load_little_u64(bytes.data());
}

std::uint64_t Random::below(std::uint64_t bound) {
  // The draws below 2^64 mod bound would favour small results. The first test nearly always saves that division.
  std::uint64_t draw = next();
  while (draw < bound && draw < -bound % bound) draw = next();
  return draw % bound;
}

Digest Random::digest() {
  Digest drawn;
  fill(drawn.bytes);
  return drawn;
}

std::vector<std::uint32_t> Random::permutation(std::size_t size) {
  std::vector<std::uint32_t> order(size);
  std::iota(order.begin(), order.end(), 0U);
  shuffle(order);
  return order;
}

Digest system_entropy() {
  Digest entropy;
  randombytes_buf(entropy.bytes.data(), entropy.bytes.size());
  return entropy;
}

}  // namespace driftway
