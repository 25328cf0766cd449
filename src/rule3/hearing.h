// The steps of the rule, from one epoch's times to who passes.
#pragma once

#include <vector>

#include "rule3/charges.h"

namespace driftway::rule3 {

// The subjects must outlive it.
struct Hearing {
  Evidence evidence;
  Changes changes;
  Cohorts cohorts;
  Charges charges;
  std::vector<Share> votes;    // By relay, as are the rest: the believed witnesses' share against its worst rival.
  std::vector<bool> passes;    // With its cohort, or by its vote.
  std::vector<bool> objected;  // It passes, but too many of its town object to relays like it.

  Hearing(const LatencyModel& model, std::span<const Subject> subjects, const Draw& draw,
          const Measurements& measurements);

  void decide();
  Share vote(std::uint32_t relay) const;
  Share vote_elsewhere(std::uint32_t relay, const std::vector<bool>* troubled = nullptr) const;
  bool is_believed(const Timing& timing) const { return timing.heard && charges.believed[timing.partner]; }
};

std::vector<bool> find_objected(const Hearing& hearing);

}  // namespace driftway::rule3
