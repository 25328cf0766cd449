// What has changed since each kept pair's least time. Friends can call a mover quick, but cannot make the honest who
// once found it quick do so again. Such a pair is *lost*. jury.h says what follows from that.
#pragma once

#include "rule/dissent.h"

namespace driftway::rule6 {

// Of some pairs that were once quick.
struct LossCount {
  int kept = 0;
  int slow = 0;
  int silent = 0;

  int lost() const { return slow + silent; }
};

// Shares are in thousandths. What it is made from must outlive it.
class Losses {
 public:
  Losses(const Evidence& evidence, std::span<const Footing> footings);

  // By how much its own line has slowed. Both its best pair and most of its pairs with other towns, if it has any, must
  // show that.
  Ticks drift(std::uint32_t relay) const { return drifts_[relay]; }
  // The share of its pairs with other towns' witnesses that either end finds later than they were.
  int lateness(std::uint32_t relay) const { return lateness_[relay]; }
  int lateness_of_town(std::uint32_t relay) const { return town_lateness_[evidence_.town_of(relay)]; }  // The median.
  // It may speak, and other towns find it much as they did, or no more changed than its town.
  bool is_steady(std::uint32_t witness) const;
  // The share of the pairs in its town that either end has lost.
  int share_lost(std::uint32_t relay) const { return shares_[relay]; }
  // Those of its town's main party whom it has lost, by its own report. Empty unless it may speak.
  const LossCount& reported_by(std::uint32_t relay) const { return reported_[relay]; }

  bool was_quick(const Timing& timing) const;
  // Counts one end's report of a pair.
  void add(std::uint32_t relay, const Timing& timing, RoundTrip report, LossCount& count) const;
  // More than dropped probes and changed routes take from a relay in this epoch.
  bool are_many(std::uint32_t relay, const LossCount& count) const;

 private:
  // The shares of the pairs that chance takes.
  struct Chance {
    int slow = 10;
    int lost = 10;
  };

  std::optional<Ticks> least(const Timing& timing) const;
  Ticks find_drift(std::uint32_t relay, Ticks line) const;
  int find_lateness(std::uint32_t relay) const;
  void count_in_town(std::uint32_t relay, std::span<const Footing> footings);
  void find_chances(std::span<const Footing> footings);

  const Evidence& evidence_;
  std::array<Ticks, Slot::kUntimed> times_by_code_;
  std::vector<Ticks> drifts_;
  std::vector<int> lateness_;
  std::vector<int> shares_;
  std::vector<LossCount> reported_;
  std::vector<int> town_lateness_;
  std::vector<Chance> chances_;  // By town.
};

}  // namespace driftway::rule6
