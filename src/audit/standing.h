#pragma once

#include <optional>

#include "base/numbers.h"

namespace driftway {

// What the audit remembers of a relay from one epoch to the next. The default is a newcomer's.
struct Standing {
  bool witness = false;
  std::optional<Epoch> verified_since;
  std::uint8_t streak = 0;                     // Judged epochs verified in a row, up to epochs_to_standing.
  std::optional<std::uint8_t> pooled_percent;  // The running mean of its score.

  static Standing of_founder() { return {.witness = true}; }
  bool operator==(const Standing&) const = default;
};

}  // namespace driftway
