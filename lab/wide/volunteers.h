// The relays as they are before any plot, and how the honest come and go.
#pragma once

#include "lab/wide/stage.h"

namespace driftway::wide {

// Fills the cast, of whom the first so many collude. Some honest crowds look like floods, and some launches have few
// founders.
void enlist(Stage& stage, std::uint32_t relays, std::uint32_t colluders, bool has_lone_towns, Draws& draws,
            Kinds& kinds);

// One epoch's churn.
void renew_the_honest(Stage& stage, double churn, Draws& draws);

}  // namespace driftway::wide
