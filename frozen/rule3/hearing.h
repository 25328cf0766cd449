// The steps of the rule, from one epoch's times to who passes.
#pragma once

#include <vector>

#include "frozen/rule3/charges.h"

namespace driftway::rule3 {

struct Objections {
  std::vector<bool> objected;                      // By relay.
  std::vector<std::vector<RelayIndex>> objectors;  // By town.
};

// The subjects must outlive it.
struct Hearing {
  Evidence evidence;
  Changes changes;
  Cohorts cohorts;
  Charges charges;
  std::vector<Share> votes;    // By relay, as are the next two. Whole for one that stands with its cohort.
  std::vector<bool> passes;    // With its cohort, or by its vote.
  std::vector<bool> objected;  // It passes, but its town objects to it, or to too many like it.

  // Only for explanation.cc.
  std::vector<Share> bars;  // By relay, as is the next: the vote that it needs.
  std::vector<Explanation::Obstacle> obstacles;
  std::vector<std::vector<RelayIndex>> objectors;  // By town.

  Hearing(const LatencyModel& model, std::span<const Subject> subjects, const Draw& draw,
          const Measurements& measurements);
  Hearing(const Hearing&) = delete;
  Hearing& operator=(const Hearing&) = delete;
  ~Hearing() = default;

  // It is new or has moved. A witness that an older rule refused has no seat, and counts as moved.
  bool has_arrived(std::uint32_t relay) const {
    const Standing& standing = evidence.standing(relay);
    return standing.seated ? changes.kinds[relay] == Kind::kMoved : !standing.witness || standing.moved;
  }
  bool is_believed(const Timing& timing) const { return timing.heard && charges.believed[timing.partner] != 0; }
  bool may_vote(std::uint32_t relay, const Timing& timing) const {
    return is_believed(timing) && timing.km < kRegionKm && !changes.is_set_aside(relay, timing);
  }

  // The vote of other towns alone, as a share of what proves a relay. `barred` is by witness.
  Share proof_elsewhere(std::uint32_t relay, const std::vector<bool>& barred = {}) const;
  Share heed_elsewhere(const Timing& timing, const std::vector<bool>& barred) const;
};

Objections find_objections(const Hearing& hearing);

Judgement judgement_of(const LatencyModel& model, const Hearing& hearing, const Draw& draw,
                       const Measurements& measurements, Epoch epoch);

}  // namespace driftway::rule3
