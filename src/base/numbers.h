#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace driftway {

// An integer that cannot be mixed up with one that counts something else.
template <typename Tag, typename Integer>
struct Number {
  Integer value{};

  auto operator<=>(const Number&) const = default;
  constexpr Number operator+(Integer step) const { return {static_cast<Integer>(value + step)}; }
  constexpr Number operator-(Integer step) const { return {static_cast<Integer>(value - step)}; }
};

using Epoch = Number<struct EpochTag, std::uint32_t>;            // Also the number of the block that closes it.
using RelayIndex = Number<struct RelayIndexTag, std::uint32_t>;  // A place in one epoch's roster.
using Seat = Number<struct SeatTag, std::uint32_t>;              // A place in one committee.
using Kilometres = Number<struct KilometresTag, std::int32_t>;

using Microseconds = std::chrono::microseconds;
using Milliseconds = std::chrono::milliseconds;
using Seconds = std::chrono::seconds;
using WallTime = std::chrono::sys_time<Milliseconds>;                                 // May step.
using SteadyTime = std::chrono::time_point<std::chrono::steady_clock, Milliseconds>;  // Never steps.

}  // namespace driftway
