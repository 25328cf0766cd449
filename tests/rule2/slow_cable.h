// A fault of Reykjavik's routes abroad, and a host from which liars can then pass for the town.
#pragma once

#include "tests/rule2/network.h"

namespace driftway::test {

inline constexpr Position kLondon = kCities[6].position;

inline void add_delay(RoundTrip& time, int ms) { time = RoundTrip::of(time.time() + Milliseconds{ms}); }

// Delays the pairs between those who are really in Reykjavik and those who claim other towns.
inline auto slow_cable(const Network& network, int ms) {
  return [&network, ms](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
    const auto crosses = [&](std::uint32_t inside, std::uint32_t other) {
      return network.sites[inside] == kReykjavik.position && network.subjects[other].claim != kReykjavik;
    };
    if (crosses(from, to) || crosses(to, from)) add_delay(time, ms);
  };
}

}  // namespace driftway::test
