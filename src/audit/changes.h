// Step 2: who has moved, by the past of its own pairs. A pair's past cancels the quirks of its route.
#pragma once

#include <vector>

#include "audit/evidence.h"

namespace driftway::rule3 {

enum class Kind : std::uint8_t { kNew, kSteady, kMoved };  // A relay without a seat is new.
inline constexpr std::size_t kKinds = 3;

// Whether more of a town's witnesses are offline than chance explains, and whether the rest dwarf them.
enum class Outage : std::uint8_t { kNone, kOfMany, kOfFew };

// The evidence must outlive it.
class Changes {
 public:
  explicit Changes(const Evidence& evidence);

  std::vector<Kind> kinds;      // By relay.
  std::vector<bool> in_fault;   // By relay: its whole region is slow abroad, so those pairs show no move.
  std::vector<Outage> outages;  // By town.

  bool is_slower(Ticks time, const Timing& timing) const {
    return timing.has_past() && time > timing.best + timing.best / 32 + kShift + noise_;
  }
  bool is_news(Ticks time, const Timing& timing) const { return is_slower(time - kShift, timing); }  // Far slower.
  bool is_set_aside(std::uint32_t relay, const Timing& timing) const {
    return timing.abroad && (in_fault[relay] || in_fault[timing.partner]);
  }

  // How late others find some relays: about the logarithm of their times over typical ones, and the share of their
  // kept pairs that are slower than they were.
  class Lag {
   public:
    explicit Lag(const Changes& changes) : changes_(changes) {}
    void add_lateness(std::uint32_t relay, const Timing& timing, std::int64_t voice);
    void add_shift(std::uint32_t relay, const Timing& timing, std::int64_t voice);
    const Mean& lateness() const { return lateness_; }
    Share shift() const { return shift_.share(); }

   private:
    const Changes& changes_;
    Mean lateness_;
    Mean shift_;
  };

 private:
  struct Shift {
    bool moved = false;
    bool slow_abroad = false;
    bool same_abroad = false;
  };
  Shift shift_of(std::uint32_t relay) const;
  Shift borders_of(std::uint32_t relay) const;
  Ticks delay_abroad(std::uint32_t relay) const;
  void find_faults(std::span<const Shift> shifts);

  const Evidence& evidence_;
  std::vector<Ticks> delays_;  // By relay: what its fault adds, at most.
  Ticks noise_ = 0;            // What this epoch's congestion adds to most pairs.
};

}  // namespace driftway::rule3
