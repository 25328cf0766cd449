// Why each claim got its finding. It decides nothing and repeats none of the rule: it reads the hearing, and asks the
// proof what other times would have done.
#pragma once

#include "audit/explanation.h"
#include "frozen/rule5/weights.h"

namespace driftway::rule5 {

struct Notes;

// Judges the epoch once, and then answers for any relay in well under a millisecond, from any thread. The measurements
// must outlive the result. Throws Error if the epoch is incomplete. The `notes` of judge() on the same inputs spare
// most of the judging, and each Explanation::finding is then left blank.
Explainer explain(const LatencyModel& model, const Weights& weights, std::vector<Subject> subjects, Draw drawn,
                  const Measurements& measurements, Epoch epoch, const Notes* notes = nullptr);

}  // namespace driftway::rule5
