// Who times whom. It reads claims and the proof's records, and nothing that the weights decide.
#pragma once

#include "audit/schedule.h"
#include "base/hash.h"
#include "frozen/rule5/towns.h"

namespace driftway::rule5 {

// The beacon seats all but the resting around so many rings, and a relay's *strangers* are those beside it. So each
// stranger is drawn evenly, whatever anybody claims.
inline constexpr std::size_t kRings = 6;

struct Draw {
  static constexpr std::uint32_t kNobody = UINT32_MAX;
  using Panel = std::array<std::uint32_t, kSlots>;  // The relay in each slot.

  Schedule schedule;
  Towns towns;
  std::vector<Panel> panels;                                     // By relay.
  std::vector<std::array<std::uint32_t, 2 * kRings>> strangers;  // By relay. Not all need be partners, or distinct.
};

Draw draw(std::span<const Subject> subjects, const Digest& beacon);

}  // namespace driftway::rule5
