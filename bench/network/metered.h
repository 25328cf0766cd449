// Gives each simulated node one core. A step or a job takes as long in virtual time as it took this thread, or would
// have without the shared work, and its effects wait for that. Steps go before jobs.
#pragma once

#include <map>

#include "protocol/protocol.h"

namespace driftway::bench {

struct Meter {
  struct Reading {
    bool stalls = false;  // As in the lab: it offers blocks and seals, and then never sends them.
    std::string log;
    std::optional<WallTime> sealed_at;
    Microseconds in_steps{};
    Microseconds in_jobs{};
    std::size_t messages = 0;                        // Received.
    std::map<std::string, std::size_t> sent_bytes;   // By kind of message.
    std::map<std::string, std::size_t> early_bytes;  // Received before the meter was on.
  };

  bool counts_bytes = false;
  bool skips_forecasts = false;
  bool is_on = false;
  bool takes_time = true;
  double missing_share = 0;               // Of the relays, which file no report.
  std::map<PublicKey, Reading> readings;  // By the node's first key.
};

Meter& meter();  // The linker puts it around every node.

}  // namespace driftway::bench
