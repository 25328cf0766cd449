// One epoch's reports, laid out by the relay that they are about, and what they show of each without believing anyone.
#pragma once

#include <algorithm>
#include <memory>
#include <ranges>

#include "audit/finding.h"
#include "rule/docket.h"

namespace driftway::rule6 {

inline constexpr std::int32_t kProofKm = kFalseKm - 30;  // Both claims are rounded, and so is the time.
inline constexpr std::uint8_t kDay = 24;                 // In epochs.
inline constexpr int kWhole = scoring::kWhole;           // Shares are in thousandths.

// One pair, from one of its ends.
struct Timing {
  std::uint32_t partner = 0;
  std::int32_t km = 0;  // Between the claims.
  RoundTrip theirs;     // What the partner reports of the relay.
  RoundTrip own;
  const Pairing* pairing = nullptr;

  bool in_town() const { return pairing->in_town; }
  scoring::Offset offset() const { return {scoring::Offset::step_at({km}), pairing->direction}; }  // Only in kRegion.
  // The slower of the answers, so that neither end can make the pair look quick alone.
  RoundTrip slower() const {
    const std::uint16_t by_them = theirs.unmarked().units;
    const std::uint16_t by_itself = own.unmarked().units;
    const std::uint16_t both = theirs.answered() ? std::max(by_them, by_itself) : by_itself;
    return {own.answered() ? both : by_them};
  }
  bool has_silence() const { return theirs.units == RoundTrip::kNoAnswer || own.units == RoundTrip::kNoAnswer; }
  // By the partner's report, even if both claims are a little off. A time in one byte may be 2% less than was measured.
  bool beats_light() const {
    constexpr std::int32_t kMisplacedKm = 115;  // A claim may be 100 km off, and a stranger's 15.
    const std::int32_t taken = theirs.unmarked().units * static_cast<std::int32_t>(RoundTrip::kUnit.count()) * 51 / 50;
    return taken < fibre_time({km - kMisplacedKm}).count();  // No answer counts as over a second.
  }
};

// What it is made from must outlive it.
class Evidence {
  std::shared_ptr<const Docket> docket_;

 public:
  Evidence(std::shared_ptr<const Docket> prepared, const Measurements& reports);
  Evidence(const LatencyModel& model, std::span<const Subject> roster, const Draw& drawn, const Measurements& reports)
      : Evidence(std::make_shared<const Docket>(model, roster, drawn), reports) {}

  std::uint32_t size() const { return static_cast<std::uint32_t>(subjects.size()); }
  std::uint32_t town_of(std::uint32_t relay) const { return draw.towns.town_of[relay]; }
  bool are_neighbours(std::uint32_t a, std::uint32_t b) const { return town_of(a) == town_of(b); }
  const Record& record(std::uint32_t relay) const { return subjects[relay].standing.record; }

  // In step with Schedule::partners_of.
  auto timings_of(std::uint32_t relay) const {
    return draw.schedule.part_of(docket.places, {relay}) | std::views::transform(row_of(relay, kAnywhere));
  }
  // From one edge to the next outward.
  auto timings_of(std::uint32_t relay, Belt belt) const {
    const auto& edges = docket.edges[relay];
    return std::views::iota(std::uint32_t{edges[belt.first]}, std::uint32_t{edges[belt.end]}) |
           std::views::transform(row_of(relay, belt));
  }
  // Empty if that place in Draw::panels holds no partner.
  std::optional<Timing> with_panel(std::uint32_t relay, std::size_t slot) const {
    const Docket::Place place = docket.rows[relay].panel[slot];
    return place == Docket::kNowhere ? std::nullopt : std::optional(row_of(relay)(place));
  }
  // How many of its strangers pass a test. One who has two of its seats counts once.
  int count_strangers(std::uint32_t relay, const auto& passes) const {
    const auto& seats = docket.rows[relay].strangers;
    int passed = 0;
    for (const Docket::Place& place : seats) {
      if (place != Docket::kNowhere && passes(row_of(relay)(place)) && std::ranges::find(seats, place) == &place)
        ++passed;
    }
    return passed;
  }

  // Why no witness could get it verified: kOutsideCountry, kOffline, kContradicted or kTooFewWitnesses.
  std::optional<Reason> bar(std::uint32_t relay) const { return traits_[relay].bar; }
  bool is_witness(std::uint32_t relay) const { return traits_[relay].is_witness; }
  bool may_speak(std::uint32_t relay) const { return traits_[relay].may_speak; }
  Families families(std::uint32_t relay) const { return traits_[relay].families; }  // See dead_ipv4.h.
  // Present or not. One that has been gone for a week does not, nor one whose room in the directory another has taken.
  bool counts_as_witness(std::uint32_t relay) const { return traits_[relay].counts_as_witness; }
  bool is_absent(std::uint32_t relay) const { return bar(relay) == Reason::kOffline || traits_[relay].is_unlisted; }

  // Whether a time from so far off shows its other end to be within kProofKm of its claim.
  bool is_quick(std::int32_t km, RoundTrip time) const {
    return km <= kVouchingKm && km + curve.reach_km(time) <= kProofKm;
  }
  bool is_quick(std::int32_t km, Ticks time) const { return km <= kVouchingKm && time < curve.fastest(kProofKm - km); }

  const Docket& docket = *docket_;
  const Curve& curve = docket.curve;
  const scoring::Rivals& rivals = docket.rivals;
  const std::span<const Subject> subjects = docket.subjects;
  const Draw& draw = docket.draw;

 private:
  struct Times {
    RoundTrip theirs;
    RoundTrip own;
  };
  struct Row {
    const Pairing* pairings;
    const Times* times;

    Timing operator()(std::uint32_t place) const {
      return {pairings[place].partner, pairings[place].km, times[place].theirs, times[place].own, &pairings[place]};
    }
  };
  // What every pair asks about a partner. Unlike the subjects, all of these fit in a core's cache.
  struct Traits {
    std::optional<Reason> bar;
    Families families;
    bool is_witness : 1;
    bool is_unlisted : 1;
    bool counts_as_witness : 1;
    bool may_speak : 1;
  };

  Row row_of(std::uint32_t relay) const {
    return {docket.pairings.data() + draw.schedule.first[relay], times_.data() + draw.schedule.first[relay]};
  }
  // Passes go by the roster, in steps that the processor cannot foresee. So this asks for a later relay's belt.
  Row row_of(std::uint32_t relay, Belt belt) const {
    constexpr std::uint32_t kAhead = 3;
    const std::uint32_t later = std::min(relay + kAhead, size() - 1);
    const Row row = row_of(later);
    const std::uint32_t end = docket.edges[later][belt.end];
    for (std::uint32_t place = docket.edges[later][belt.first]; place < end; place += 64 / sizeof(Pairing)) {
      __builtin_prefetch(row.pairings + place);
      __builtin_prefetch(row.times + place);
    }
    return row_of(relay);
  }
  std::optional<Reason> find_bar(std::uint32_t relay) const;
  void impose(std::uint32_t relay, std::optional<Reason> bar);
  void bar_rare_families();

  std::vector<Times> times_;  // In step with Docket::pairings.
  std::vector<Traits> traits_;
};

}  // namespace driftway::rule6
