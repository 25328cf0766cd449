// Step 1: one epoch's times, laid out for judging. Nothing here depends on whom we believe.
#pragma once

#include <span>
#include <vector>

#include "frozen/locate/rivals.h"
#include "frozen/rule3/constants.h"
#include "frozen/rule3/rule3.h"
#include "frozen/rule3/towns.h"

namespace driftway::rule3 {

inline constexpr std::int32_t kRoundingKm = 15;  // Of two claims to the grid, and of their distance.
inline constexpr Ticks kSilence = RoundTrip::kNoAnswer;

// A short report may round a time down to this: see log/report.h.
constexpr Ticks rounded_down(Ticks time) { return time - std::max(time / 60, 8); }

// Whether a count is over what is expected, which is in thousandths, by one and three standard deviations.
constexpr bool is_unusual(std::int64_t count, Share expected) {
  return kWhole * (count - 1) > expected + 3 * static_cast<Share>(square_root(kWhole * expected));
}

// A weighted mean that starts with two voices for what is presumed, so that a few pairs decide nothing.
struct Mean {
  Share sum = 0;
  std::int64_t voices = 0;

  void add(Share value, std::int64_t voice) {
    sum += value * voice;
    voices += voice;
  }
  Share share(Share presumed = 0) const { return (sum + 2 * presumed * kVoice) / (voices + 2 * kVoice); }
};

// A relay's pair with one partner. Silence is slow, and so is a time that beats light.
struct Timing {
  std::uint32_t partner = 0;
  std::uint16_t said = 0;         // By the partner.
  std::uint16_t told = 0;         // By the relay. Where only one end has a report, it stands for both.
  std::uint16_t raw = 0;          // The slower of the two, even if it beats light.
  std::uint16_t best = kSilence;  // The least in earlier epochs, if the pair was kept.
  std::uint16_t km = 0;           // Between the claims.
  scoring::Offset offset;         // Only within kRegionKm.
  bool heard : 1 = false;         // The partner is a witness, and asked.
  bool asked : 1 = false;         // The relay is a witness, and asked.
  bool quick : 1 = false;         // By both reports: if either claim is true, the other is less than kFalseKm off.
  bool early : 1 = false;         // The partner says that it beat light.
  bool abroad : 1 = false;
  bool stranger : 1 = false;
  bool juror : 1 = false;
  bool ipv6_silent : 1 = false;

  Ticks slower() const { return std::max(said, told); }
  bool has_past() const { return best != kSilence; }
};

// The subjects must outlive it.
class Evidence {
 public:
  struct Relay {
    std::uint32_t tag = 0;  // These four repeat its subject, which is too large to look up for every pair.
    std::uint16_t country = 0;
    bool witness = false;
    bool seated = false;

    bool valid = false;   // Its point is in its country.
    bool asked = false;   // By somebody.
    bool up = false;      // It answers, and is not cut off from most of the network.
    bool filed = false;   // It is up, and reports some answer.
    Ticks line = 0;       // The most that its access line can add: its least time over the fastest curve.
    Ticks sure_line = 0;  // The part of that which is taken off what it testifies.
  };

  Evidence(const LatencyModel& model, std::span<const Subject> roster, const Draw& draw,
           const Measurements& measurements);

  std::span<const Subject> subjects;
  Towns towns;
  std::vector<Relay> relays;
  scoring::Rivals rivals;        // Weighs the witnesses whose usual time would tell.
  scoring::Rivals faint_rivals;  // Also those who can tell only by a good route.
  Share turnout = 0;             // The witnesses who have filed.

  bool is_thin() const { return turnout < kWhole - kBar; }  // More are missing than can collude.
  std::uint32_t size() const { return static_cast<std::uint32_t>(relays.size()); }
  const Standing& standing(std::uint32_t relay) const { return subjects[relay].standing; }
  Country country(std::uint32_t relay) const { return subjects[relay].claim.country; }
  bool is_abroad(std::uint32_t relay, std::uint32_t other) const {
    return relays[relay].country != relays[other].country;
  }
  bool holds(Slot slot, std::uint32_t witness) const { return slot.tag() != 0 && slot.tag() == relays[witness].tag; }
  std::span<const Timing> timings_of(std::uint32_t relay) const {
    return std::span(timings_).subspan(first_[relay], count_[relay]);
  }
  Ticks fastest(std::int32_t km) const { return curves_[km].fastest; }
  Ticks typical(std::int32_t km) const { return curves_[km].typical; }
  Ticks testimony(const Timing& timing) const { return timing.said - relays[timing.partner].sure_line; }

 private:
  struct Curves {
    Ticks light;
    Ticks fastest;
    Ticks typical;
  };

  void mark(const Draw& draw);
  void find_present(const Schedule& schedule, const Measurements& told, const Measurements& said);
  void read(std::uint32_t relay, const Measurements& told, const Measurements& said);
  void gauge(std::uint32_t relay);

  std::vector<Curves> curves_;  // By km.
  std::vector<Timing> timings_;
  std::vector<std::uint32_t> first_;  // By relay, as is the next.
  std::vector<std::uint32_t> count_;
};

}  // namespace driftway::rule3
