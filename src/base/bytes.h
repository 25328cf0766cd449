#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace driftway {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;

// A run of bytes of fixed size. `Tag` keeps a key from being passed as a hash.
template <typename Tag, std::size_t Size>
struct Opaque {
  std::array<std::uint8_t, Size> bytes{};
  auto operator<=>(const Opaque&) const = default;
};

inline ByteView bytes_of(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}
inline std::string_view text_of(ByteView bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

std::string to_hex(ByteView bytes);
Bytes from_hex(std::string_view hex);  // Throws Invalid.

template <typename Tag, std::size_t Size>
std::string to_hex(const Opaque<Tag, Size>& value) {
  return to_hex(value.bytes);
}

template <typename Fixed>
Fixed from_hex(std::string_view hex) {
  Fixed value;
  if (hex.size() != 2 * value.bytes.size()) {
    throw Invalid("expected {} hex digits, found {} characters", 2 * value.bytes.size(), hex.size());
  }
  std::ranges::copy(from_hex(hex), value.bytes.begin());
  return value;
}

}  // namespace driftway
