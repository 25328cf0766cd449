// Step 2: who has moved, by the past of its own pairs. A pair's past cancels the quirks of its route.
#pragma once

#include <vector>

#include "rule3/evidence.h"

namespace driftway::rule3 {

enum class Kind : std::uint8_t { kNew, kSteady, kMoved };  // A relay without a seat is new.
inline constexpr std::size_t kKinds = 3;

class Changes {
 public:
  explicit Changes(const Evidence& evidence);

  std::vector<Kind> kinds;     // By relay.
  std::vector<bool> in_fault;  // By relay: its whole region is slow abroad, so those pairs show nothing.
  std::vector<bool> dark;      // By town: too many of its seats are offline.

  std::vector<bool> thinned;
  bool is_slower(Ticks time, const Timing& timing) const {
    return timing.has_past() && time > timing.best + timing.best / 32 + kShift + noise_;
  }
  bool is_set_aside(std::uint32_t relay, const Timing& timing) const {
    return timing.abroad && (in_fault[relay] || in_fault[timing.partner]);
  }

  // How much slower a pair is than its past, or else than is typical: about the logarithm of the ratio.
  std::optional<Share> lag(const Evidence& evidence, std::uint32_t relay, const Timing& timing) const;

 private:
  struct Shift {
    bool moved = false;
    bool slow_abroad = false;
    bool same_abroad = false;
    Ticks delay = 0;
  };
  Shift shift_of(const Evidence& evidence, std::uint32_t relay) const;
  Shift borders_of(const Evidence& evidence, std::uint32_t relay) const;
  void find_faults(const Evidence& evidence, std::span<const Shift> shifts);

  std::vector<Ticks> delays_;  // By relay: the least by which its pairs abroad are slow.
  Ticks noise_ = 0;            // What this epoch's congestion adds to most pairs.
};

}  // namespace driftway::rule3
