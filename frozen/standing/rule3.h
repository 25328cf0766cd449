// What version 3 remembers of a relay from one epoch to the next, and how the log carries it.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "frozen/rule4/standing.h"
#include "roster/kept_standing.h"

namespace driftway::rule3 {

using rule4::kSlots;
using rule4::Slot;

// The default is a newcomer's.
struct Standing {
  bool witness = false;  // Its reports count.
  bool seated = false;   // It is a witness that has been verified, so it is judged against its own past.
  bool moved = false;    // Its times have left that past, which is kept as it was until they return.
  std::optional<Epoch> verified_since;
  std::uint8_t streak = 0;       // Epochs verified in a row. While it has moved, only those since.
  std::uint8_t misses = 0;       // Epochs in a row in which it was up and not verified.
  std::uint8_t absences = 0;     // Epochs in a row in which it was offline.
  std::uint8_t lapse = 0;        // Epochs in a row in which it was either.
  std::uint8_t usual_ms = 0;     // How slow its neighbours could be when it got its seat.
  std::uint16_t dispute = 0;     // The dissent that got it refused, which fades. In thousandths, as is the next.
  std::uint16_t mean_vote = 0;   // Of its last misses.
  std::uint32_t tag = 0;         // Names it in others' panels, wherever it is in the roster. Zero until it is judged.
  std::optional<Position> root;  // If its seat rests on its town alone, where that chain of seats began.
  std::array<Slot, kSlots> panel{};

  static Standing of_founder() { return {.witness = true}; }

  // It keeps its past, and so must answer from the new address as it did from the old.
  Standing at_new_address() const {
    Standing kept = *this;
    kept.moved = seated;
    kept.streak = 0;
    kept.verified_since.reset();
    return kept;
  }

  std::int64_t mean_vote_with(std::int64_t vote) const;

  bool operator==(const Standing&) const = default;
};

Standing recalled(const KeptStanding& kept);  // Also from what version 1 or 2 left.
KeptStanding to_keep(Standing standing);

}  // namespace driftway::rule3
