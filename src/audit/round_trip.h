#pragma once

#include <algorithm>
#include <cstdint>

#include "base/numbers.h"

namespace driftway {

// What one relay reports about one partner: the least round trip that it measured, or why it has none.
struct RoundTrip {
  static constexpr Microseconds kUnit{20};
  static constexpr std::uint16_t kSlowest = 0xfffd;  // 1.3 s. Slower answers are recorded as this.
  static constexpr std::uint16_t kNoAnswer = 0xfffe;
  static constexpr std::uint16_t kNotAsked = 0xffff;

  std::uint16_t units = kNotAsked;

  // Rounds up, so that nothing looks nearer than it is.
  static constexpr RoundTrip of(Microseconds time) {
    return {
        static_cast<std::uint16_t>(std::clamp<std::int64_t>((time + kUnit - Microseconds{1}) / kUnit, 1, kSlowest))};
  }
  constexpr bool asked() const { return units != kNotAsked; }
  constexpr bool answered() const { return units <= kSlowest; }
  constexpr Microseconds time() const { return units * kUnit; }
  bool operator==(const RoundTrip&) const = default;
};

}  // namespace driftway
