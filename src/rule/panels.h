// What is remembered of the kept pairs.
#pragma once

#include "rule/evidence.h"

namespace driftway::rule6 {

// A time in one byte, in steps of about 3%.
std::uint8_t time_code(RoundTrip time);
Ticks time_of_code(std::uint8_t code);

// What the relay knew of the partner that is now in this slot.
Slot remembered(const Evidence& evidence, std::uint32_t relay, std::size_t slot);

// In step with Schedule::partners: what the end that drew each pair knew of it.
std::vector<Slot> pasts_of(const Evidence& evidence);

// By relay: its standing, with its age, tag and panel as this epoch leaves them.
std::vector<Standing> aged_standings(const Evidence& evidence);

}  // namespace driftway::rule6
