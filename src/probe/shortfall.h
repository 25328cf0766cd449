// What one plan's asking fell short of, and the words for the node's operator.
#pragma once

#include <chrono>
#include <string>

#include "probe/pacing.h"

namespace driftway {

struct Shortfall {
  std::size_t pairs = 0;
  std::size_t left_out = 0;  // Those that got too few turns to be reported.
  std::size_t hurried = 0;   // Those that are reported, with fewer than the usual turns.
  bool is_starved = false;   // Then none is reported,
  bool is_spoiled = false;   // nor if even the quickest answers waited in a queue.
  bool queues_though_slowed = false;
  std::size_t sent = 0;
  std::size_t answered = 0;
  std::chrono::duration<double> window{};
  Pacing allowed;
  Pacing needed;  // For all the pairs to fit into the window.

  std::string warning() const;  // Empty unless a real share of the pairs or of the answers is missing.
};

}  // namespace driftway
