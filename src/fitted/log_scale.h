// A cheap logarithm that is straight between the powers of two, and its inverse.
#pragma once

#include <bit>
#include <cstdint>

namespace driftway {

inline constexpr std::uint32_t kDoubling = 1024;

// Of a positive number.
constexpr std::uint32_t on_log_scale(std::uint32_t value) {
  const int doublings = 31 - std::countl_zero(value);
  return doublings * kDoubling + static_cast<std::uint32_t>((std::uint64_t{value} * kDoubling) >> doublings) -
         kDoubling;
}

constexpr std::uint32_t from_log_scale(std::uint32_t scaled) {
  return static_cast<std::uint32_t>((std::uint64_t{kDoubling + scaled % kDoubling} << (scaled / kDoubling)) /
                                    kDoubling);
}

}  // namespace driftway
