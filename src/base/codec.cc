#include "base/codec.h"

namespace driftway {
namespace {

// A short input gets less than its budget. These two decide which parts of a block are valid, so they may not change.
constexpr std::size_t kMemoryPerInputByte = 48;
constexpr std::size_t kMemoryAllowanceBytes = 1 << 20;
constexpr int kMostCountBits = 35;

}  // namespace

void Writer::count(std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) bytes_.push_back(static_cast<std::uint8_t>(value | 0x80));
  bytes_.push_back(static_cast<std::uint8_t>(value));
}

Reader::Reader(ByteView bytes, Budget budget)
    : rest_(bytes),
      memory_left_(std::min<std::uint64_t>(kMemoryAllowanceBytes + std::uint64_t{kMemoryPerInputByte} * bytes.size(),
                                           budget.extra_bytes + bytes.size())) {}

std::uint64_t Reader::count() {
  std::uint64_t value = 0;
  for (int shift = 0; shift < kMostCountBits; shift += 7) {
    const std::uint8_t byte = raw(1)[0];
    value |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) {
      require(byte != 0 || shift == 0, "a count is not in its shortest form");
      return value;
    }
  }
  throw Invalid("a count is too large");
}

void Reader::charge(std::size_t memory_bytes) {
  require(memory_bytes <= memory_left_, "the value is too large for its encoding");
  memory_left_ -= memory_bytes;
}

}  // namespace driftway
