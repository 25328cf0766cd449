// Step 3: who disputes a cohort from inside its own towns.
//
// Liars who outnumber the honest of a town cannot be quick with them. The schedule is public, so they can avoid meeting
// them. A witness therefore disputes every other party around it that has not shown it a good time.
//
// A few scattered liars beside an honest town look just the same as a flood's victims, so dissent counts only beyond
// what this epoch's other towns have.
#pragma once

#include <optional>
#include <vector>

#include "frozen/rule2/cohorts.h"

namespace driftway::rule2 {

// The arguments must outlive it.
class Dissent {
 public:
  Dissent(const Evidence& evidence, const Cohorts& cohorts);

  // Stops counting each dissenter whose own side lags far behind the disputed one, as these cohorts time them.
  void dismiss_laggards(const std::vector<bool>& proven);

  // Witnesses within kTown of the side that are quick with none of its party, and cannot blame their own line.
  // Also its own members who are shunned. Ascending.
  const std::vector<std::uint32_t>& dissenters(std::uint32_t side) const { return dissenters_[side]; }

  // Absent witnesses within kTown who still count against it. They outvote nobody.
  const std::vector<std::uint32_t>& absent(std::uint32_t side) const { return absent_[side]; }

  // Whether the relay disputes some side. Empty if it was not heard.
  std::optional<bool> dissents(std::uint32_t relay) const { return dissents_[relay]; }

  // The same for its standing, where keeping strays out counts too. Dissent goes on record only from a relay that is
  // in credit, or was punctual once. For a dismissed one, see hear_dismissed().
  std::optional<bool> to_record(std::uint32_t relay) const {
    return dissents_[relay].transform([&](bool /*dissents*/) -> bool { return on_record_[relay]; });
  }

  // Its dissenters over its bar. For a cohort, the mean over its members.
  std::int64_t charge(std::uint32_t number) const;
  std::int64_t charge(const Cohort& cohort) const;

  bool is_split(std::uint32_t side) const;             // It has more objectors than it may have dissenters.
  std::int64_t opponents(const Cohort& cohort) const;  // Its dissenters, each counted once.
  bool outvotes(const Cohort& cohort) const;
  bool outvotes(const Cohort& cohort, const std::vector<bool>& by) const;  // Counting only these cohorts' dissenters.

 private:
  struct Nearby {
    std::uint32_t side = 0;
    bool in_town = false;
  };

  std::int64_t allowance(std::uint32_t number) const;
  std::vector<std::vector<Nearby>> find_nearby() const;
  void hear(std::uint32_t relay, std::span<const Nearby> nearby, std::vector<std::uint32_t>& content_until);
  void hear_dismissed(std::uint32_t relay, std::span<const Nearby> nearby,
                      std::vector<std::vector<std::uint32_t>>& away);
  bool is_good(std::uint32_t relay, const Timing& timing) const;
  void count_voices();
  void stand_in(std::uint32_t side, std::span<const std::uint32_t> away);

  const Evidence* evidence_;
  const Cohorts* cohorts_;
  std::int64_t scattered_ = 0;                          // The share of a town that may dissent from anybody.
  std::int64_t scattered_before_ = 0;                   // The same for a side in debt, which a fault must not let off.
  std::vector<std::optional<bool>> dissents_;           // By relay.
  std::vector<bool> on_record_;                         // Likewise.
  std::vector<std::vector<std::uint32_t>> dissenters_;  // By side.
  std::vector<std::int64_t> voices_;                    // Likewise: how many of them can be there at once.
  std::vector<std::vector<std::uint32_t>> neighbours_;  // Likewise: the same from other towns within kNextTown.
  std::vector<std::vector<std::uint32_t>> absent_;      // Likewise.
};

}  // namespace driftway::rule2
