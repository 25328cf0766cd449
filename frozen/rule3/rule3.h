// Version 3 of the schedule and the verdict, which is released and so never changes.
// journal/rule-3.md states the rule and argues its bounds.
#pragma once

#include <span>
#include <vector>

#include "base/address.h"
#include "base/hash.h"
#include "frozen/rule4/rule4.h"
#include "frozen/standing/rule3.h"
#include "geo/latency_model.h"

namespace driftway::rule3 {

struct Subject {
  Claim claim;
  Families families = kIpv4;
  Standing standing;
};

using rule4::Draw;

struct Judgement {
  bool complete = false;            // False if too few relays were measured to judge by.
  std::vector<Finding> findings;    // By relay. Empty if not complete, as are the next two.
  std::vector<bool> proven;         // Verified, and beyond what the colluders can forge: see proofs.h.
  std::vector<Families> vouched;    // The addresses on which its claim is verified.
  std::vector<Standing> standings;  // For the next epoch. Unchanged if not complete.
};

Draw draw(std::span<const Subject> subjects, const Digest& beacon);

Judgement judge(const LatencyModel& model, std::span<const Subject> subjects, const Draw& draw,
                const Measurements& measurements, Epoch epoch);

// Judges a complete epoch once, and then answers for any relay in well under a millisecond. The draw must outlive the
// result, which may be called from several threads.
Explainer explain(const LatencyModel& model, std::vector<Subject> subjects, const Draw& draw,
                  const Measurements& measurements, Epoch epoch);

}  // namespace driftway::rule3
