// Version 4 of the schedule and the verdict: pure functions, in integers, that give the same result on every machine.
// docs/verdict.md states the rule and argues its bounds.
#pragma once

#include <span>
#include <vector>

#include "audit/explanation.h"
#include "audit/pairs.h"
#include "base/address.h"
#include "base/hash.h"
#include "frozen/rule4/standing.h"
#include "geo/latency_model.h"

namespace driftway::rule4 {

struct Subject {
  Claim claim;
  Families families = kIpv4;
  Standing standing;
  bool is_unlisted_witness = false;  // For under a day. It is judged as a newcomer, and missed as a witness.
  bool is_replaced = false;          // It is unlisted, and another has taken its room in the directory.
};

// Who times whom, and why. All but `schedule` may be empty, for times that nobody drew.
struct Draw {
  static constexpr std::uint32_t kNobody = UINT32_MAX;
  using Panel = std::array<std::uint32_t, kSlots>;  // The relay in each slot.

  Schedule schedule;
  std::vector<Panel> panels;    // By relay.
  std::vector<Pair> strangers;  // Drawn anew and evenly from all witnesses.
  std::vector<Pair> jurors;     // Drawn anew and evenly from the `jury_pool` witnesses nearest to one end.
  std::uint32_t jury_pool = 0;
  std::vector<std::uint32_t> lots;  // By relay, to break ties in a way that nobody can choose.
};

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

}  // namespace driftway::rule4
