// Version 6 of the schedule and the verdict: pure functions, in integers, that give the same bytes on every machine.
// docs/verdict.md states the rule. In the order in which to read them:
//
//   draw.h      who times whom
//   docket.h    what is known of each pair before the reports
//   evidence.h  the reports, and who is offline or rejected; dead_ipv4.h is on which addresses
//   dissent.h   who is at odds with its town; bearings.h is what other towns say of that
//   jury.h      whom no number of keys outvotes; losses.h, bench.h and elders.h are what it goes by
//   proof.h     the proof by timing, which admits
//   stranded.h  which anchors it gives back
//   network.h   the fitted part, which may only refuse; inputs.h is what it sees
//   hearing.h   the two together; families.h is which addresses they vouch for
//   findings.h  the verdict's fields
#pragma once

#include <memory>

#include "rule/hearing.h"

namespace driftway::rule6 {

struct Notes;

struct Judgement {
  bool complete = false;               // False if too few relays were measured to judge by.
  std::vector<Finding> findings;       // By relay. Empty if not complete, as is the next.
  std::vector<Families> vouched;       // The addresses on which its claim is verified.
  std::vector<Standing> standings;     // For the next epoch. Unchanged if not complete.
  std::shared_ptr<const Notes> notes;  // For explain(). Null if not complete.
};

// Whether over half of the relays that are expected asked two fifths of their partners, and report answers from a
// quarter. Without `subjects`, all are expected.
bool is_complete(const Schedule& schedule, const Measurements& measurements, std::span<const Subject> subjects = {});

// Judges one epoch, by any number of sets of reports. Threads may share it. Only the weights must outlive it.
class Judge {
 public:
  // `drawn` is draw() of these subjects.
  Judge(LatencyModel model, const Weights& weights, std::vector<Subject> subjects, Draw drawn, Epoch epoch);
  Judge(const Judge&) = delete;
  Judge& operator=(const Judge&) = delete;

  Judgement operator()(const Measurements& measurements) const;

 private:
  LatencyModel model_;
  const Weights& weights_;
  std::vector<Subject> subjects_;                                   // With their proofs aged,
  std::vector<std::pair<std::uint8_t, std::uint8_t>> proofs_left_;  // which an incomplete epoch takes back.
  Draw draw_;
  Epoch epoch_;
  std::shared_ptr<const Docket> docket_;
};

// By one set.
Judgement judge(const LatencyModel& model, const Weights& weights, std::span<const Subject> subjects, const Draw& drawn,
                const Measurements& measurements, Epoch epoch);

}  // namespace driftway::rule6
