// An adaptive binary arithmetic coder. It learns the odds of each bit in the contexts that the caller names, which a
// general compressor cannot know: relays of one town have much the same findings, wherever their rows are.
//
// The same calls write and read, so the two cannot drift apart. Each takes the value to write, which a reader ignores,
// and returns the value written or read.
#pragma once

#include "base/codec.h"

namespace driftway::client {

using CodingContext = std::uint64_t;
using CodingContexts = std::span<const CodingContext>;  // From the widest to the narrowest.

constexpr CodingContext narrowed(CodingContext context, std::uint64_t by) {
  return (context ^ (context >> 29) ^ by) * 0x9e37'79b9'7f4a'7c15 + 1;
}

class ContextCoder {
 public:
  ContextCoder() = default;  // To write.
  // To read. Then every call may throw Invalid. A likely bit takes next to no input, so only `most_bits` bounds the
  // time.
  ContextCoder(Reader& from, std::size_t most_bits);

  bool bit(bool value, CodingContexts contexts, std::uint64_t place = 0);
  std::uint32_t number(std::uint32_t value, CodingContexts contexts);  // Below 2^24 - 1.

  Bytes finish();  // What was written.

 private:
  using Counts = std::array<std::uint16_t, 2>;  // Of zeros and of ones.
  static constexpr int kTableBits = 19;

  std::vector<Counts> counts_ = std::vector<Counts>(1U << kTableBits);  // By hash. A collision only costs bytes.
  std::uint32_t low_ = 0;
  std::uint32_t high_ = UINT32_MAX;
  std::uint32_t read_ = 0;
  Reader* reader_ = nullptr;
  std::size_t bits_left_ = 0;
  Bytes written_;
};

}  // namespace driftway::client
