#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/numbers.h"

namespace driftway {

inline constexpr std::size_t kMostMemoryBytes = 256;

// A relay's standing as the log carries it, under any version of the rules. The default is a newcomer's.
struct KeptStanding {
  bool witness = false;
  std::optional<Epoch> verified_since;
  bool moved = false;  // The log sets this when the relay's address changes, and the rule clears it.
  Bytes memory;        // All else that the rule remembers. Only the rule reads it: see log/rules.cc.

  static KeptStanding of_founder() { return {.witness = true}; }
  KeptStanding at_new_address() const { return {.witness = witness, .moved = true, .memory = memory}; }
  bool has_voice() const { return witness && !moved; }
  bool operator==(const KeptStanding&) const = default;
};

}  // namespace driftway
