// What the two ends of a pair report. Toward an honest prober, a colluder can only add delay or stay silent.
#pragma once

#include "lab/wide/stage.h"

namespace driftway::wide {

struct Timing {
  double by_first_ms = kSilence;
  double by_second_ms = kSilence;
};

// As if both were up, and filed a report. A function of the stage, and of neither the order of calls nor the schedule.
Timing time_pair(const Stage& stage, std::uint32_t first, std::uint32_t second);

// The soonest that an honest relay can have the colluder's answer.
double floor_ms(const Stage& stage, const Actor& colluder, const Actor& honest);

}  // namespace driftway::wide
