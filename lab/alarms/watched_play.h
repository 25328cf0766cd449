// Plays a case without packets, and gathers the alarms that its nodes would raise.
#pragma once

#include "history/alarms.h"
#include "lab/world/families.h"

namespace driftway {

struct PlayedAlarm {
  Epoch epoch;
  history::Alarm alarm;
  std::size_t colluders = 0;  // Among the relays that it lists.
};

std::vector<PlayedAlarm> play_for_alarms(const Case& which, Epoch last);

}  // namespace driftway
