#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace driftway {

// Empty unless all of `text` is a decimal number that fits.
template <typename Value>
std::optional<Value> parse_number(std::string_view text) {
  Value value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc{} && end == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

}  // namespace driftway
