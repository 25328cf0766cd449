// Hundreds of simulated nodes call the same costly pure functions on the same inputs. This program computes each result
// once: the check of a dealing, the sum of a block's dealings, the schedule and the verdict.
#pragma once

#include "log/rules.h"

namespace driftway::bench {

// The released rules, for one network without a fork: an epoch is known by its beacon, and by its measurements.
RuleBook remembering_rules();

}  // namespace driftway::bench
