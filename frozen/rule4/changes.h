// Step 2: who has moved, by the past of its own pairs. A pair's past cancels the quirks of its route.
#pragma once

#include <vector>

#include "frozen/rule4/evidence.h"

namespace driftway::rule4 {

enum class Kind : std::uint8_t { kNew, kSteady, kMoved };  // A relay without a seat is new.
inline constexpr std::size_t kKinds = 3;

// The evidence must outlive it.
class Changes {
 public:
  using Noise = std::array<Ticks, 3>;  // For pairs within kNearKm, within kRegionKm, and beyond.
  static std::size_t band_of(const Timing& timing) { return timing.km < kNearKm ? 0 : timing.km < kRegionKm ? 1 : 2; }

  explicit Changes(const Evidence& evidence);

  CheckedVector<Kind> kinds;      // By relay.
  CheckedVector<bool> has_left;   // By relay: it has moved, and by enough to be kFalseKm off.
  CheckedVector<Share> shifted;   // By relay: of its kept pairs with other towns, those that are slower.
  CheckedVector<bool> in_fault;   // By relay: its whole region is slow abroad, so those pairs show no move.
  CheckedVector<bool> is_spared;  // By relay: it is in such a region, and as fast abroad as ever.
  CheckedVector<bool> in_outage;  // By town: more of its witnesses are offline than chance explains.
  CheckedVector<bool> is_bereft;  // By town: those could be all of its honest witnesses, and are not just one machine.

  // A seat whose word on its neighbours counts. Others' reports alone cannot take that from it.
  bool has_stayed(std::uint32_t relay) const {
    return kinds[relay] != Kind::kNew && (!has_left[relay] || denies_[relay]);
  }
  bool is_slower(Ticks time, const Timing& timing) const {
    return timing.has_past() && time > timing.best + timing.best / 32 + kShift + noise_[band_of(timing)];
  }
  bool is_far_slower(Ticks time, const Timing& timing) const { return is_slower(time - (kDeepShift - kShift), timing); }
  // How much slower a seat finds a neighbour than it did. A new pair is held to what its town was like when it got its
  // seat, so nobody can shed a past by padding toward each new partner. Colluders may have delayed their answers just
  // then, so that excuses no newcomer who is kRift away.
  Ticks news(std::uint32_t seat, std::uint32_t neighbour, Ticks time, const Timing& timing) const {
    const Ticks remembered = evidence_.standing(seat).usual_ms * kMs;
    const Ticks usual = (evidence_.relays[neighbour].seated ? remembered : std::min(remembered, kRift - kSlowestLine)) +
                        evidence_.fastest(timing.km) + evidence_.relays[neighbour].line / 2;
    return time - std::min<Ticks>(timing.best, usual) - queues_[seat];
  }
  // A rift between two seats is the first's own doing if more would have to have left it than can collude, or if it
  // has always been beyond the reach of the second's fault.
  bool is_own_doing(std::uint32_t seat, std::uint32_t neighbour) const {
    return evidence_.relays[neighbour].seated &&
           (!evidence_.may_all_collude(share_of(estranged_[seat] - estranged_[neighbour], kSlack)) ||
            (in_fault[neighbour] && is_expatriate_[seat]));
  }
  // Never within a town, or liars could silence it by claiming the country next door.
  bool is_set_aside(std::uint32_t relay, const Timing& timing) const {
    return timing.abroad && timing.km >= kTownKm && (in_fault[relay] || in_fault[timing.partner]);
  }

  bool has_queue(std::uint32_t witness) const { return queues_[witness] > kShift; }  // It finds everybody slower.

  // It last spoke against neighbours, and is now missing, or so slow itself that its word may be discounted.
  bool is_silenced(std::uint32_t witness) const {
    const Standing& standing = evidence_.standing(witness);
    return standing.accuses > 0 && (!evidence_.relays[witness].filed || !standing.witness ||
                                    kinds[witness] == Kind::kMoved || has_queue(witness));
  }

  bool is_congested() const { return pace_ == 2 * kWhole; }  // So much that lateness shows nothing.

  // About the logarithm of what a witness said over a typical time.
  Share lateness(std::uint32_t relay, const Timing& timing) const;

 private:
  struct Shift {
    Share shifted = 0;  // Of its kept pairs with other towns.
    bool moved = false;
    bool deep = false;
    bool denies = false;  // Its own report shows hardly any of that.
    bool slow_abroad = false;
    bool same_abroad = false;
  };
  bool is_likelier_mover(std::uint32_t relay, std::uint32_t other) const {
    return kinds[relay] == Kind::kMoved && shifted[relay] > times(shifted[other], kSlack);
  }
  // Less what the partner's line adds to all of its pairs, beyond the hour's noise.
  Ticks without_queue(Ticks time, const Timing& timing) const {
    if (time == kSilence || !has_queue(timing.partner)) return time;
    return time - std::max(queues_[timing.partner] - noise_[band_of(timing)], 0);
  }
  std::int64_t count_estranged(std::uint32_t seat) const;
  Shift shift_of(std::uint32_t relay) const;
  void for_kept_pairs(std::uint32_t relay, const auto& visit) const;
  Share shift_toward_a_rival(std::uint32_t relay) const;
  Shift borders_of(std::uint32_t relay) const;
  Ticks delay_abroad(std::uint32_t relay) const;
  void find_faults(std::span<const Shift> shifts, bool of_seats);
  void find_expatriates(std::uint32_t town);

  const Evidence& evidence_;
  CheckedVector<bool> denies_ = CheckedVector<bool>(evidence_.size());
  CheckedVector<bool> is_expatriate_ = CheckedVector<bool>(evidence_.size());
  CheckedVector<std::int64_t> estranged_;  // By relay.
  CheckedVector<Ticks> queues_;            // By relay.
  CheckedVector<Ticks> delays_;            // By relay: what its fault adds, at most. It excuses no refused founder.
  Noise noise_;                            // What this epoch's congestion adds to most pairs.
  Share pace_ = kWhole;                    // The middle pair of strangers in one region, over a typical one.
};

}  // namespace driftway::rule4
