// Step 3: who disputes a cohort from inside its own towns.
//
// Liars who outnumber the honest of a town cannot be quick with them. But a few scattered liars beside an honest town
// look just the same, so dissent counts only beyond what this epoch's other towns have.
#pragma once

#include <vector>

#include "frozen/rule1/cohorts.h"

namespace driftway::rule1 {

// The arguments must outlive it.
class Dissent {
 public:
  Dissent(const Evidence& evidence, const Cohorts& cohorts);

  // Stops counting each dissenter whose own side lags far behind the disputed one, as these cohorts time them.
  void dismiss_laggards(const std::vector<bool>& proven);

  // Witnesses within kTown of the side that are quick with none of its cohort, and cannot blame their own line.
  const std::vector<std::uint32_t>& dissenters(std::uint32_t side) const { return dissenters_[side]; }

  // Its town's witnesses who have just gone absent, if they outnumber it and most of it was not verified last time.
  // They count as dissenters, but outvote nobody.
  std::span<const std::uint32_t> absent(std::uint32_t side) const;

  // The mean over its members of their side's dissenters over its bar.
  std::int64_t charge(const Cohort& cohort) const;

  std::int64_t opponents(const Cohort& cohort) const;  // Its dissenters, each counted once.
  bool outvotes(const Cohort& cohort) const;
  bool outvotes(const Cohort& cohort, const std::vector<bool>& by) const;  // Counting only these cohorts' dissenters.

 private:
  void hear(std::uint32_t relay, std::vector<std::uint32_t>& content_until);
  void add_untimed();

  const Evidence* evidence_;
  const Cohorts* cohorts_;
  std::int64_t scattered_;                              // The share of a town that may dissent from anybody.
  std::vector<std::vector<std::uint32_t>> missed_;      // By town.
  std::vector<std::vector<std::uint32_t>> dissenters_;  // By side.
  std::vector<std::vector<std::uint32_t>> neighbours_;  // Likewise: the same from other towns within kNextTown.
};

}  // namespace driftway::rule1
