// Version 2 of the schedule and the verdict. Released epochs must recompute, so nothing in this folder may change a
// result, not even a wrong one. With today's rule it shares plain types, the map, and audit/'s locate_*, pairs, bisect
// and quantile. tests/rule2 and tests/vectors pin those: copy one here before it changes a result.
#pragma once

#include <span>
#include <vector>

#include "audit/finding.h"
#include "audit/parameters.h"
#include "audit/quantile.h"
#include "audit/schedule.h"
#include "base/address.h"
#include "base/hash.h"
#include "frozen/standing/rule2.h"

namespace driftway::rule2 {

using scoring::quantile;

// All that the audit knows of a relay.
struct Subject {
  Claim claim;
  Families families = kIpv4;
  Standing standing;
};

struct Judgement {
  bool complete = false;            // False if there were too few measurements to judge by.
  std::vector<Finding> findings;    // By relay. Empty if not complete.
  std::vector<Standing> standings;  // By relay, for the next epoch. Unchanged if not complete.
  std::vector<Families> vouched;    // By relay: the addresses on which its claim is verified. Empty if not complete.
};

Schedule draw_schedule(const AuditParameters& parameters, std::span<const Subject> subjects, const Digest& beacon);

Judgement judge(const AuditParameters& parameters, std::span<const Subject> subjects, const Schedule& schedule,
                const Measurements& measurements, Epoch epoch);

}  // namespace driftway::rule2
