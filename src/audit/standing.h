#pragma once

#include <optional>

#include "base/numbers.h"

namespace driftway {

// What the audit remembers of a relay from one epoch to the next. The default is a newcomer's.
struct Standing {
  bool witness = false;
  std::optional<Epoch> verified_since;

  static Standing of_founder() { return {.witness = true}; }
  bool operator==(const Standing&) const = default;
};

}  // namespace driftway
