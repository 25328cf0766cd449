// The steps of the rule, from one epoch's times to who passes.
#pragma once

#include <vector>

#include "frozen/rule4/charges.h"

namespace driftway::rule4 {

// The subjects must outlive it.
struct Hearing {
  Evidence evidence;
  Changes changes;
  Cohorts cohorts;
  Charges charges;
  CheckedVector<std::vector<std::uint32_t>> local_cohorts;  // By town: those with members there, but for anchors.
  CheckedVector<bool>
      watched;  // By relay, as are the next three. Outsiders prove its town's witnesses of its kind as one.
  CheckedVector<Share> votes;    // Whole for one that stands with its cohort.
  CheckedVector<bool> passes;    // With its cohort, or by its vote.
  CheckedVector<bool> objected;  // It passes, but lacks the proof that the signs against it call for.
  CheckedVector<bool> untried;   // By town: it has no seat, and a thin epoch lacks enough of its founders to dissent.
  CheckedVector<std::vector<RelayIndex>> upheld;  // By town: the objectors whose case holds.

  // Only for explanation.cc.
  CheckedVector<Share> bars;  // By relay, as is the next: the vote that it needs.
  CheckedVector<Explanation::Obstacle> obstacles;
  CheckedVector<std::vector<RelayIndex>> objectors;  // By town.

  Hearing(const LatencyModel& model, std::span<const Subject> subjects, const Draw& draw,
          const Measurements& measurements);
  Hearing(const Hearing&) = delete;
  Hearing& operator=(const Hearing&) = delete;
  ~Hearing() = default;

  // It is new or has left. A witness that an older rule refused has no seat, and counts as moved.
  bool has_arrived(std::uint32_t relay) const {
    const Standing& standing = evidence.standing(relay);
    return standing.seated ? changes.has_left[relay] : !standing.witness || standing.moved;
  }
  bool is_gone(std::uint32_t relay) const { return changes.has_left[relay] && !watched[relay]; }
  bool is_believed(const Timing& timing) const { return timing.heard && charges.believed[timing.partner] != 0; }
  bool may_vote(std::uint32_t relay, const Timing& timing) const {
    return is_believed(timing) && timing.km < kRegionKm && !changes.is_set_aside(relay, timing);
  }
  // Whoever has left has no say in the vote that decides a claim, and no mover has one in another's, unless outsiders
  // show that it is still there.
  bool has_vote(std::uint32_t relay, const Timing& timing) const {
    const bool are_movers = changes.kinds[relay] == Kind::kMoved && changes.kinds[timing.partner] == Kind::kMoved;
    return may_vote(relay, timing) && (watched[timing.partner] || !(changes.has_left[timing.partner] || are_movers));
  }

  // A seat that has stayed is heard though its cohort is refused, or colluders could silence a town by disputing it.
  bool is_heard(std::uint32_t witness) const {
    return passes[witness] || (changes.has_stayed(witness) && cohorts.cohort_of[witness] != Cohorts::kNone);
  }
  bool is_outsider(std::uint32_t town, const Timing& timing) const;
  Ticks rift_of(std::uint32_t witness, std::uint32_t relay, Ticks time, const Timing& timing) const;

  bool is_slow_at_home(std::uint32_t relay) const;  // It is not steady, and much of its own town finds it slow.
  bool is_late(std::uint32_t relay) const;          // To the towns around, by more than a new route explains.

  // Whether the vote of other towns alone proves a relay. `barred` is by witness. Only a settled relay gets grace.
  bool is_proved_elsewhere(std::uint32_t relay, const std::vector<bool>& barred = {}) const;
  bool is_proved_without_grace(std::uint32_t relay, const std::vector<bool>& barred) const;
  bool must_wait(std::uint32_t relay) const;          // It passes, but only on the word of an untried town.
  bool is_placed_by_jury(std::uint32_t relay) const;  // Most of its jurors rule out every rival.
  Share heed_elsewhere(const Timing& timing, const std::vector<bool>& barred) const;
};

Judgement judgement_of(const LatencyModel& model, const Hearing& hearing, const Draw& draw,
                       const Measurements& measurements, Epoch epoch);

}  // namespace driftway::rule4
