// What the rule remembers of a relay from one epoch to the next.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/numbers.h"
#include "geo/claim.h"

namespace driftway::rule4 {

// One kept pair: a witness, by its tag, and the least time that either end has reported. Zero is an empty slot.
struct Slot {
  static constexpr int kTimeBits = 12;
  static constexpr std::uint32_t kTags = 1U << (32 - kTimeBits);
  static constexpr std::uint32_t kUntimed = (1U << kTimeBits) - 1;
  static constexpr std::int32_t kStep = 5;  // In RoundTrip::kUnit, so times of up to 409 ms fit.

  std::uint32_t bits = 0;

  static Slot of(std::uint32_t tag, std::uint32_t steps) { return {tag << kTimeBits | steps}; }
  std::uint32_t tag() const { return bits >> kTimeBits; }
  std::uint32_t steps() const { return bits & kUntimed; }
  bool operator==(const Slot&) const = default;
};

inline constexpr std::size_t kSlots = 37;

// The default is a newcomer's.
struct Standing {
  bool witness = false;      // Its reports count.
  bool seated = false;       // It is a witness that has been verified, so it is judged against its own past.
  bool moved = false;        // Its times have left that past, which is kept as it was until they return.
  bool renumbered = false;   // It has a new address, at which it has not yet been verified.
  std::uint8_t accuses = 0;  // Epochs for which its word against neighbours stands, should it be silenced.
  std::optional<Epoch> verified_since;
  std::uint8_t streak = 0;       // Epochs verified in a row. While it has moved, only those since.
  std::uint8_t misses = 0;       // Epochs in a row in which it was up and not verified.
  std::uint8_t absences = 0;     // Epochs in a row in which it was offline.
  std::uint8_t lapse = 0;        // Epochs in a row in which it was either.
  std::uint8_t unheard = 0;      // Epochs in a row in which it had no report.
  std::uint8_t usual_ms = 0;     // How slow its neighbours could be when it got its seat.
  std::uint8_t dispute = 0;      // The dissent that got it refused, as the epochs left until that has faded.
  std::uint8_t haste = 0;        // The same of its charge for answers that were too fast for its claim.
  std::uint8_t unopposed = 0;    // Epochs in a row in which only its earlier refusal got it refused.
  std::uint16_t mean_vote = 0;   // Of its last misses, in thousandths.
  std::uint32_t tag = 0;         // Names it in others' panels, wherever it is in the roster. Zero until it is judged.
  std::optional<Position> root;  // If its seat rests on its town alone, where that chain of seats began.
  std::array<Slot, kSlots> panel{};

  static Standing of_founder() { return {.witness = true}; }

  // It keeps its past, and so must answer from the new address as it did from the old.
  Standing at_new_address() const {
    Standing kept = *this;
    kept.moved = seated;
    kept.renumbered = witness;
    kept.streak = 0;
    kept.verified_since.reset();
    return kept;
  }

  std::int64_t mean_vote_with(std::int64_t vote) const;

  bool operator==(const Standing&) const = default;
};

}  // namespace driftway::rule4
