// All that a judging needs and that no report changes, laid out for speed. A node judges an epoch again after each late
// report, and makes this only once.
#pragma once

#include "frozen/locate/rivals.h"
#include "geo/latency_model.h"
#include "rule/draw.h"

namespace driftway::rule6 {

using Ticks = std::int32_t;  // In RoundTrip::kUnit.
inline constexpr Ticks kMs = Milliseconds{1} / RoundTrip::kUnit;
inline constexpr std::int32_t kFalseKm = 1000;
inline constexpr std::int32_t kVouchingKm = 500;  // No true time from farther off is quick enough.
inline constexpr std::int32_t kNextTownKm = 100;  // A nearer witness is a neighbour, whatever its town.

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
inline constexpr Belt kRegion{kNextTownKm, scoring::kRegion.value - 1};
inline constexpr Belt kAnywhere{-1, kFarthest.value};

// One pair, from one of its ends, before anybody has timed it.
struct Pairing {
  static constexpr int kRelayBits = 23;

  std::uint32_t last : 8;  // This and `least` are from the Slot of the end that drew the pair.
  std::uint32_t partner : 24;
  std::uint8_t least;
  std::uint8_t in_country : 1;
  std::uint8_t in_town : 1;
  std::uint8_t is_drawn : 1;  // By this end.
  std::uint8_t is_stranger : 1;
  std::uint8_t direction : 4;  // From town to town, as in scoring::Offset. Only in kRegion.
  std::uint16_t km;            // Between the claims.
};

// What it is made from must outlive it.
class Docket {
 public:
  using Place = std::uint16_t;  // Among one relay's pairs. In a study, a host can have thousands.
  static constexpr Place kNowhere = UINT16_MAX;

  // Places among a relay's pairings.
  struct Row {
    std::array<Place, kSlots> panel;
    std::array<Place, 2 * kRings> strangers;
  };

  Docket(const LatencyModel& model, std::span<const Subject> roster, const Draw& drawn);

  // What the relay knew of the partner that is now in this slot.
  Slot remembered(std::uint32_t relay, std::size_t slot) const {
    const Slot& kept = subjects[relay].standing.panel[slot];
    const std::uint32_t partner = draw.panels[relay][slot];
    return partner != Draw::kNobody && kept.tag != 0 && kept.tag == tags_[partner] ? kept : Slot{};
  }

  const Curve curve;
  const scoring::Rivals rivals;
  const std::span<const Subject> subjects;
  const Draw& draw;

  // By relay.
  std::vector<Point> points;             // Of its claim.
  std::vector<std::uint32_t> countries;  // As a number from 0.
  std::vector<std::uint8_t> is_in_country;
  std::vector<std::array<Place, Belt::kEdgesKm.size()>> edges;  // Where each belt begins among its pairings.
  std::vector<Row> rows;

  // Each relay's pairings lie where its entries in the schedule do, but belt by belt. So a pass over the near ones
  // reads no others, and a branch on the distance is nearly free.
  std::vector<Pairing> pairings;
  std::vector<Place> places;  // In step with Schedule::partners: where each entry is among its relay's pairings.

 private:
  void lay_out(std::uint32_t relay, std::span<Place> by_partner);
  void join_the_ends();

  std::vector<std::uint16_t> tags_;
};

}  // namespace driftway::rule6
