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

// What years do to a network, in a few epochs. Each is of one epoch.
struct Turnover {
  double churn = 0;
  double succession = 0;   // The chance that a relay of a small town gives way to a new one there.
  double settlements = 0;  // How many groups settle at sites with no honest relay, for each thousand relays.
};

Turnover draw_turnover(Draws& draws);
void turn_over(Stage& stage, const Turnover& turnover, Draws& draws);

}  // namespace driftway::wide
