// Step 2: who has moved, by the past of its own pairs. A pair's past cancels the quirks of its route.
#pragma once

#include <vector>

#include "frozen/rule3/evidence.h"

namespace driftway::rule3 {

enum class Kind : std::uint8_t { kNew, kSteady, kMoved };  // A relay without a seat is new.
inline constexpr std::size_t kKinds = 3;

// The evidence must outlive it.
class Changes {
 public:
  using Noise = std::array<Ticks, 3>;  // For pairs within kNearKm, within kRegionKm, and beyond.
  static std::size_t band_of(const Timing& timing) { return timing.km < kNearKm ? 0 : timing.km < kRegionKm ? 1 : 2; }

  explicit Changes(const Evidence& evidence);

  std::vector<Kind> kinds;      // By relay.
  std::vector<bool> in_fault;   // By relay: its whole region is slow abroad, so those pairs show no move.
  std::vector<bool> in_outage;  // By town: more of its witnesses are offline than chance explains.
  Share usual_moves = 0;        // Of the seats of the middle town.

  bool is_slower(Ticks time, const Timing& timing) const {
    return timing.has_past() && time > timing.best + timing.best / 32 + kShift + noise_[band_of(timing)];
  }
  // How much slower a seat finds a neighbour than it did. A new pair is held to what its town was like when it got its
  // seat, so nobody can shed a past by padding toward each new partner.
  Ticks news(std::uint32_t seat, const Timing& timing) const { return news(seat, timing.partner, timing.told, timing); }
  Ticks news(std::uint32_t seat, std::uint32_t neighbour, Ticks time, const Timing& timing) const {
    if (is_across_[seat]) return 0;
    const Ticks usual =
        evidence_.standing(seat).usual_ms * kMs + evidence_.fastest(timing.km) + evidence_.relays[neighbour].line / 2;
    return time - std::min<Ticks>(timing.best, usual) - queues_[seat];
  }
  bool is_set_aside(std::uint32_t relay, const Timing& timing) const {
    return timing.abroad && (in_fault[relay] || in_fault[timing.partner]);
  }

  bool is_congested() const { return pace_ == 2 * kWhole; }  // So much that lateness shows nothing.

  // About the logarithm of what a witness said over a typical time.
  Share lateness(std::uint32_t relay, const Timing& timing) const;

 private:
  struct Shift {
    Share shifted = 0;  // Of its kept pairs with other towns.
    bool moved = false;
    bool slow_abroad = false;
    bool same_abroad = false;
  };
  bool is_likelier_mover(std::uint32_t relay, std::uint32_t other) const {
    return kinds[relay] == Kind::kMoved && shifted_[relay] > times(shifted_[other], kSlack);
  }
  Shift shift_of(std::uint32_t relay) const;
  void for_kept_pairs(std::uint32_t relay, const auto& visit) const;
  Share shift_toward_a_rival(std::uint32_t relay) const;
  Shift borders_of(std::uint32_t relay) const;
  Ticks delay_abroad(std::uint32_t relay) const;
  void find_faults(std::span<const Shift> shifts);

  const Evidence& evidence_;
  std::vector<bool> is_across_;  // By relay: a fault spares it, and it may well be just across the border.
  std::vector<Share> shifted_;   // By relay, in the last round.
  std::vector<Ticks> queues_;    // By relay.
  std::vector<Ticks> delays_;    // By relay: what its fault adds, at most. It excuses no refused founder.
  Noise noise_;                  // What this epoch's congestion adds to most pairs.
  Share pace_ = kWhole;          // The middle pair of strangers in one region, over a typical one.
};

}  // namespace driftway::rule3
