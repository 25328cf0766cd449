// Step 1: one epoch's times, laid out for judging. Nothing here depends on whom we believe.
//
// A pair's time is the slower of its two reports, and silence is slow. So either end can make a pair slow, and a liar
// cannot make it quick with an honest relay.
#pragma once

#include <span>
#include <vector>

#include "frozen/rule2/audit.h"
#include "frozen/rule2/rivals.h"
#include "frozen/rule2/towns.h"

namespace driftway::rule2 {

// A relay's pair with one witness.
struct Timing {
  static constexpr Ticks kSilence = RoundTrip::kNoAnswer;

  std::uint32_t witness = 0;
  std::uint16_t time = 0;
  std::uint16_t km = 0;          // Between the claims.
  Offset offset;                 // Only within kRegion.
  bool quick : 1 = false;        // If either claim is true, then the other is less than kFalse off.
  bool late : 1 = false;         // Far too slow for the claims, or impossible.
  bool impossible : 1 = false;   // Both ends say that it beat light between the claims.
  bool heard : 1 = false;        // The witness measured it. A relay's own report alone is kept only if it is slow.
  bool told : 1 = false;         // The relay measured it.
  bool asked : 1 = false;        // By the witness. Not asking may count as silence, but is no reason for a finding.
  bool ipv6_silent : 1 = false;  // By either report. The time is then that over IPv4.

  bool within(Kilometres distance) const { return km < distance.value; }
  bool votes() const { return heard && within(kRegion); }
  bool from_other_town() const { return !within(kTown) && within(kRegion); }
};

// The subjects must outlive it.
class Evidence {
 public:
  struct Relay {
    bool in_country = false;
    bool filed = false;      // It reports some answer.
    bool asked = false;      // By somebody.
    bool up = false;         // It answered somebody, and is not cut off from the rest.
    bool founded = false;    // It is up, has filed and has standing, so it may be in a cohort.
    bool testifies = false;  // It is founded, and verified at its address, or nobody in its town is left to do that.
    bool vouches = false;    // It is founded, and verified at its address.
    Ticks line = 0;          // The most that its access line can add: its least time over the fastest curve.
    Ticks shown_line = 0;    // The part of that which detours do not explain, up to kSlowestLine.
    Ticks sure_line = 0;     // The part of that which near witnesses gauge, and so is taken off what it testifies.
  };

  Evidence(const LatencyModel& model, std::span<const Subject> roster, const Schedule& schedule,
           const Measurements& measurements);
  Evidence(const Evidence&) = delete;
  Evidence& operator=(const Evidence&) = delete;

  std::span<const Subject> subjects;
  Towns towns;
  std::vector<Relay> relays;
  std::int64_t scaling = kWhole;  // This epoch's quickest routes, as a share of the model's.

  std::uint32_t size() const { return static_cast<std::uint32_t>(relays.size()); }
  std::span<const Timing> timings_of(std::uint32_t relay) const { return timings_[relay]; }
  Ticks typical(const Timing& timing) const { return curves_[timing.km].typical; }
  Ticks fastest(Kilometres apart) const { return curves_[apart.value].fastest; }
  Ticks light(const Timing& timing) const { return curves_[timing.km].light; }
  Ticks line_of(std::uint32_t relay) const { return relays[relay].shown_line; }
  Ticks without_lines(std::uint32_t relay, const Timing& timing) const {
    return timing.time - line_of(relay) - line_of(timing.witness);
  }

  // Whether the pair would be quick if its time were longer by that share.
  bool is_quick(const Timing& timing, std::int64_t longer = 0) const {
    return timing.heard && timing.within(kFalse) &&
           (kWhole + longer) * timing.time < std::min(scaling, kWhole) * curves_[kFalse.value - timing.km].fastest;
  }

  // How much slower than typical a pair is, less the witness's line and `allowance`: 2 where it becomes late.
  std::int64_t lag(const Timing& timing, Ticks allowance = 0) const {
    const Ticks excess = timing.time - line_of(timing.witness) - allowance - typical(timing);
    return timing.late ? 2 * kWhole : kWhole * excess / (typical(timing) + late_extra_ / 2);
  }

  // What goes to the vote: the time less the witness's sure line and `allowance`, on the model's scale. Straight routes
  // always tighten it, but crooked ones loosen it only for the `lenient`.
  Ticks testimony(const Timing& timing, bool lenient = false, Ticks allowance = 0) const {
    if (timing.impossible || !timing.heard || timing.time == Timing::kSilence) return Timing::kSilence;
    const std::int64_t net = timing.time - relays[timing.witness].sure_line - allowance;
    return static_cast<Ticks>(net * (lenient ? lenient_factor_ : strict_factor_) >> kFactorBits);
  }

 private:
  static constexpr int kFactorBits = 16;
  struct Curves {
    Ticks light;
    Ticks fastest;
    Ticks typical;
  };

  void add_timings(std::uint32_t relay, const Schedule& schedule, const Measurements& told, const Measurements& heard,
                   bool excused);
  void find_lines(std::uint32_t relay);
  Ticks line_by_long_routes(std::uint32_t relay) const;
  void find_scaling();

  Ticks slowest_line_ = ticks_of(kSlowestLine);
  Ticks one_room_ = ticks_of(kOneRoom);
  Ticks late_extra_ = ticks_of(kLateExtra);
  std::vector<Curves> curves_;              // By km.
  std::vector<Timing> room_;                // For a timing of every partner. One block goes back to the system whole.
  std::vector<std::span<Timing>> timings_;  // By relay.
  std::int64_t strict_factor_ = 0;
  std::int64_t lenient_factor_ = 0;
};

}  // namespace driftway::rule2
