// What can be said with a proof, whoever is believed. Both tests count only partners that this epoch's beacon drew
// evenly from a known pool, of which the colluders are a bounded part.
#pragma once

#include "frozen/rule3/evidence.h"

namespace driftway::rule3 {

class Proofs {
 public:
  Proofs(const Evidence& evidence, const Draw& draw);

  // Every far place is ruled out by more jurors than the colluders can expect to hold. If at most kColluders of the
  // roster lie or are misplaced, a relay that is over kFalseKm away, and does not beat the fastest curve, passes with
  // a chance of at most 1 in kProofOdds.
  bool is_proven(std::uint32_t relay) const;

  // More strangers than the colluders can expect to hold say that it beat light. That befalls a true claim with a
  // chance of at most 1 in kRejectionOdds, and no route, line or load can bring it about.
  bool beats_light(std::uint32_t relay) const;

 private:
  const Evidence& evidence_;
  std::int64_t jurors_needed_;
  std::array<std::int64_t, 2> strangers_needed_{};  // Against a newcomer, whom nobody picks, and against a witness.
};

// The least number of colluders that a relay meets only once in `odds` epochs, if each relay picks so many partners
// evenly from a pool of at least this size.
std::int64_t unlikely_count(std::int64_t colluders, std::int64_t picks, std::int64_t pool, std::int64_t odds,
                            bool is_in_pool = true);

}  // namespace driftway::rule3
