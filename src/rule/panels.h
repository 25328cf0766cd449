// What is remembered of the kept pairs.
#pragma once

#include "rule/evidence.h"

namespace driftway::rule6 {

// A time in one byte, in steps of about 3%.
std::uint8_t time_code(RoundTrip time);
Ticks time_of_code(std::uint8_t code);

// By relay: its standing, with its age, tag and panel as this epoch leaves them.
std::vector<Standing> aged_standings(const Evidence& evidence);

}  // namespace driftway::rule6
