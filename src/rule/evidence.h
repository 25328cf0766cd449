// One epoch's reports, laid out by the relay that they are about, and what they show of each without believing anyone.
#pragma once

#include <algorithm>
#include <ranges>

#include "audit/finding.h"
#include "frozen/locate/rivals.h"
#include "geo/latency_model.h"
#include "rule/draw.h"

namespace driftway::rule6 {

using Ticks = std::int32_t;  // In RoundTrip::kUnit.
inline constexpr Ticks kMs = Milliseconds{1} / RoundTrip::kUnit;
inline constexpr std::int32_t kFalseKm = 1000;
inline constexpr std::int32_t kProofKm = kFalseKm - 30;  // Both claims are rounded, and so is the time.
inline constexpr std::int32_t kVouchingKm = 500;         // No true time from farther off is quick enough.
inline constexpr std::int32_t kNextTownKm = 100;         // A nearer witness is a neighbour, whatever its town.
inline constexpr std::uint8_t kDay = 24;                 // In epochs.
inline constexpr int kWhole = scoring::kWhole;           // Shares are in thousandths.

// The model's fastest curve, both ways.
class Curve {
 public:
  explicit Curve(const LatencyModel& model);

  Ticks fastest(std::int32_t km) const { return ticks_by_km_[km]; }
  // The farthest that an answer can have come from, or kFalseKm if that is less. So is it for no answer.
  std::int32_t reach_km(RoundTrip time) const {
    return km_by_ticks_[std::min<std::size_t>(time.unmarked().units, km_by_ticks_.size() - 1)];
  }

 private:
  std::vector<std::uint16_t> ticks_by_km_;
  std::vector<std::uint16_t> km_by_ticks_;
};

// One pair, from one of its ends.
struct Timing {
  std::uint32_t partner = 0;
  std::int32_t km = 0;  // Between the claims.
  RoundTrip theirs;     // What the partner reports of the relay.
  RoundTrip own;
  std::uint32_t entry = 0;  // In Schedule::partners.

  // The slower of the answers, so that neither end can make the pair look quick alone.
  RoundTrip slower() const {
    if (!theirs.answered() || !own.answered()) return (own.answered() ? own : theirs).unmarked();
    return {std::max(theirs.unmarked().units, own.unmarked().units)};
  }
  bool has_silence() const { return theirs.units == RoundTrip::kNoAnswer || own.units == RoundTrip::kNoAnswer; }
  bool beats_light() const;  // By the partner's report, even if both claims are a little off.
};

// The partners whose claims are beyond one distance and within another.
struct Belt {
  static constexpr std::array kEdgesKm = {
      -1, 50, kNextTownKm, 200, 300, kVouchingKm, scoring::kRegion.value - 1, kFarthest.value};

  consteval Belt(std::int32_t beyond_km, std::int32_t within_km) : first(edge_at(beyond_km)), end(edge_at(within_km)) {}
  static consteval std::size_t edge_at(std::int32_t km, std::size_t edge = 0) {
    return kEdgesKm.at(edge) == km ? edge : edge_at(km, edge + 1);
  }

  std::size_t first;
  std::size_t end;
};

inline constexpr Belt kNear{-1, kVouchingKm};
inline constexpr Belt kAroundTown{-1, 200};  // It holds all of a relay's own town.

// What it is made from must outlive it.
class Evidence {
 public:
  Evidence(const LatencyModel& model, std::span<const Subject> roster, const Draw& drawn, const Measurements& reports);

  std::uint32_t size() const { return static_cast<std::uint32_t>(subjects.size()); }
  std::uint32_t town_of(std::uint32_t relay) const { return draw.towns.town_of[relay]; }
  bool are_neighbours(std::uint32_t a, std::uint32_t b) const { return town_of(a) == town_of(b); }
  const Record& record(std::uint32_t relay) const { return subjects[relay].standing.record; }

  // In step with Schedule::partners_of.
  auto timings_of(std::uint32_t relay) const {
    return std::views::iota(draw.schedule.first[relay], draw.schedule.first[relay + 1]) |
           std::views::transform([this](std::uint32_t entry) { return timing_at(entry); });
  }
  // From one edge to the next outward, so that a branch on the distance is nearly free.
  auto timings_of(std::uint32_t relay, Belt belt) const {
    const std::uint32_t first = draw.schedule.first[relay];
    const auto& edges = rows_[relay].edges;
    return std::span(outward_.data() + first + edges[belt.first], edges[belt.end] - edges[belt.first]) |
           std::views::transform([this, first](Column column) { return timing_at(first + column); });
  }
  // Empty if that place in Draw::panels or Draw::strangers holds no partner.
  std::optional<Timing> with_panel(std::uint32_t relay, std::size_t slot) const {
    return timing_in(relay, rows_[relay].panel[slot]);
  }
  std::optional<Timing> with_stranger(std::uint32_t relay, std::size_t seat) const {
    return timing_in(relay, rows_[relay].strangers[seat]);
  }
  // How many of its strangers pass a test. One who has two of its seats counts once.
  int count_strangers(std::uint32_t relay, const auto& passes) const {
    const auto& seats = rows_[relay].strangers;
    int passed = 0;
    for (const Column& column : seats) {
      const std::optional<Timing> timing = timing_in(relay, column);
      passed += timing && passes(*timing) && std::ranges::find(seats, column) == &column ? 1 : 0;
    }
    return passed;
  }

  // Why no witness could get it verified: kOutsideCountry, kOffline, kContradicted or kTooFewWitnesses.
  std::optional<Reason> bar(std::uint32_t relay) const { return traits_[relay].bar; }
  bool is_witness(std::uint32_t relay) const { return traits_[relay].is_witness; }
  bool may_speak(std::uint32_t relay) const { return is_witness(relay) && !traits_[relay].is_unlisted && !bar(relay); }
  Families families(std::uint32_t relay) const { return traits_[relay].families; }
  std::uint16_t tag(std::uint32_t relay) const { return traits_[relay].tag; }
  // Present or not. One that has been gone for a week does not, nor one whose room in the directory another has taken.
  bool counts_as_witness(std::uint32_t relay) const {
    const Subject& subject = subjects[relay];
    return record(relay).witness && record(relay).absence < 7 * kDay && !(subject.is_unlisted && subject.is_dormant);
  }
  bool is_absent(std::uint32_t relay) const { return bar(relay) == Reason::kOffline || subjects[relay].is_unlisted; }

  // Whether a time from so far off shows its other end to be within kProofKm of its claim.
  bool is_quick(std::int32_t km, RoundTrip time) const {
    return km <= kVouchingKm && km + curve.reach_km(time) <= kProofKm;
  }
  bool is_quick(std::int32_t km, Ticks time) const { return km <= kVouchingKm && time < curve.fastest(kProofKm - km); }

  const Curve curve;
  const scoring::Rivals rivals;
  const std::span<const Subject> subjects;
  const Draw& draw;

 private:
  using Column = std::uint16_t;  // In a study with trusted witnesses, a host can have thousands of partners.
  static constexpr Column kNoColumn = UINT16_MAX;

  // Places in a relay's list of partners.
  struct Row {
    std::array<Column, Belt::kEdgesKm.size()> edges;  // In outward_.
    std::array<Column, kSlots> panel;
    std::array<Column, 2 * kRings> strangers;
  };
  // What every pair asks about a partner. Unlike the subjects, all of these fit in a core's cache.
  struct Traits {
    std::optional<Reason> bar;
    bool is_witness;
    bool is_unlisted;
    Families families;
    std::uint16_t tag;
  };

  Timing timing_at(std::uint32_t entry) const {
    return {draw.schedule.partners[entry].value, km_[entry], theirs_[entry], own_[entry], entry};
  }
  std::optional<Timing> timing_in(std::uint32_t relay, Column column) const {
    return column == kNoColumn ? std::nullopt : std::optional(timing_at(draw.schedule.first[relay] + column));
  }
  Row lay_out(std::uint32_t relay, std::span<const Point> points, std::span<Column> columns);
  std::optional<Reason> find_bar(std::uint32_t relay) const;
  void bar_rare_families();

  const Measurements& own_;
  Measurements theirs_;
  std::vector<std::uint16_t> km_;
  std::vector<Column> outward_;
  std::vector<Row> rows_;
  std::vector<Traits> traits_;
};

}  // namespace driftway::rule6
