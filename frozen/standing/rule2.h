// The standing of versions 1 and 2, and how the log carries it.
#pragma once

#include <cstdint>
#include <optional>

#include "roster/kept_standing.h"

namespace driftway::rule2 {

// What the audit remembers of a relay from one epoch to the next. The default is a newcomer's.
struct Standing {
  bool witness = false;
  std::optional<Epoch> verified_since;
  std::uint8_t streak = 0;          // Epochs verified in a row, but for one that ended a refusal.
  std::uint8_t refusals = 0;        // Epochs not verified. One without evidence changes neither count.
  std::uint8_t contradictions = 0;  // Those of them in which its witnesses found it too slow.
  bool moved = false;               // Its address changed, and it has not been verified at the new one.

  bool has_voice() const { return witness && !moved; }
  bool was_refused_within(int epochs) const { return refusals > 0 && refusals <= epochs; }

  // The same history, but no voice until the claim is verified again.
  Standing at_new_address() const {
    Standing kept = *this;
    kept.moved = true;
    kept.verified_since.reset();
    return kept;
  }

  static Standing of_founder() { return {.witness = true}; }
  bool operator==(const Standing&) const = default;
};

inline constexpr int kDeepestRecord = 4;  // Epochs in which credit or debt is worn down: longer than most faults.

inline bool has_credit(const Standing& standing) { return standing.streak > 0; }
inline bool has_debt(const Standing& standing) { return standing.refusals > 0; }

Standing recalled(const KeptStanding& kept);
KeptStanding to_keep(const Standing& standing);

}  // namespace driftway::rule2
