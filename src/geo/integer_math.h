// What a verdict needs of libm, in integers.
#pragma once

#include <bit>
#include <cstdint>

namespace driftway {

constexpr std::int64_t square(std::int64_t value) { return value * value; }

// Rounded down.
constexpr std::uint64_t square_root(std::uint64_t value) {
  if (value == 0) return 0;
  std::uint64_t root = std::uint64_t{1} << ((std::bit_width(value) + 1) / 2);
  for (std::uint64_t next = (root + value / root) / 2; next < root; next = (root + value / root) / 2) root = next;
  return root;
}

inline constexpr std::int32_t kLogOne = 1 << 16;

// The natural logarithm of a positive number, in units of 1 / kLogOne, to within two units. It never decreases.
constexpr std::int32_t logarithm(std::uint32_t value) {
  constexpr int kFractionBits = 20;
  constexpr std::int64_t kLogOfTwo = 2977044472;  // Times 2^32.
  const int whole = 31 - std::countl_zero(value);
  std::uint64_t mantissa = std::uint64_t{value} << (31 - whole);
  std::int64_t binary = whole;
  for (int bit = 0; bit < kFractionBits; ++bit) {
    mantissa = (mantissa * mantissa) >> 31;
    const auto carry = static_cast<int>(mantissa >> 32);
    mantissa >>= carry;
    binary = 2 * binary + carry;
  }
  return static_cast<std::int32_t>((binary * kLogOfTwo) >> (kFractionBits + 16));
}

}  // namespace driftway
