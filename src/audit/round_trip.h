#pragma once

#include <algorithm>
#include <cstdint>

#include "base/numbers.h"

namespace driftway {

// What one relay reports about one partner: the least round trip that it measured, or why it has none.
struct RoundTrip {
  static constexpr Microseconds kUnit{20};
  // From version 2 of the rules, values from here up to kSlowest are times over IPv4, in double units, to a partner
  // whose IPv6 address was silent. Version 6 reads an odd one the other way round, and nodes report one only under it.
  static constexpr std::uint16_t kIpv4Only = 0xe000;
  static constexpr std::uint16_t kSlowest = 0xfffd;  // 1.3 s. Answers from 1.15 s on are recorded as this.
  static constexpr std::uint16_t kNoAnswer = 0xfffe;
  static constexpr std::uint16_t kNotAsked = 0xffff;

  std::uint16_t units = kNotAsked;

  // Rounds up, so that nothing looks nearer than it is.
  static constexpr RoundTrip of(Microseconds time) {
    const std::int64_t units = std::max<std::int64_t>((time + kUnit - Microseconds{1}) / kUnit, 1);
    return {units < kIpv4Only ? static_cast<std::uint16_t>(units) : kSlowest};
  }
  static constexpr RoundTrip over_ipv4_only(Microseconds time) {
    const int marked = kIpv4Only + (of(time).units + 3) / 4 * 2;
    return {marked < kSlowest ? static_cast<std::uint16_t>(marked) : kNoAnswer};
  }
  static constexpr RoundTrip over_ipv6_only(Microseconds time) {
    const int marked = over_ipv4_only(time).units + 1;
    return {marked < kSlowest ? static_cast<std::uint16_t>(marked) : kNoAnswer};
  }
  constexpr bool is_ipv4_only() const { return units >= kIpv4Only && units < kSlowest; }  // Unless the next holds.
  constexpr bool is_ipv6_only() const { return is_ipv4_only() && units % 2 == 1; }
  constexpr RoundTrip unmarked() const {
    return is_ipv4_only() ? RoundTrip{static_cast<std::uint16_t>(2 * (units - kIpv4Only))} : *this;
  }
  constexpr bool asked() const { return units != kNotAsked; }
  constexpr bool answered() const { return units <= kSlowest; }
  constexpr Microseconds time() const { return units * kUnit; }
  bool operator==(const RoundTrip&) const = default;
};

}  // namespace driftway
