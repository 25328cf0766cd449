// Hundreds of simulated nodes call the same costly pure functions on the same inputs. This program computes each result
// once: the check of a dealing or an opening, the sum of a block's dealings, an epoch's context and the verdict.
#pragma once

#include "log/rules.h"

namespace driftway::bench {

// The released rules, for one network without a fork: an epoch is known by its beacon, and by its measurements.
RuleBook remembering_rules();

// This thread's processor time, and what the remembered results and signatures would have added to it.
Microseconds work_so_far();

}  // namespace driftway::bench
