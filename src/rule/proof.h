// The proof by timing, which no weight overrides. docs/rule-5.md argues each of these.
//
// 1. One witness proves a claim, by an answer too quick to have come from kFalseKm away from it. If the witness is
//    honest, the relay's operator has a machine that near. If not, the witness is the operator's, and it counts only
//    where its anchor shows a machine that near. Each new anchor covers both cases, so a chain of lies gains nothing.
// 2. A witness that is far from most of its town is estranged, and where many are, the town is split. An estranged
//    witness proves nobody, and one of a split town no neighbour, until it is itself well proved by one who can.
// 3. Only a quick answer proves. Dissent stands while the dissenter is silent or slow, and age counts for nothing.
#pragma once

#include "rule/evidence.h"

namespace driftway::rule5 {

inline constexpr std::int32_t kProofKm = kFalseKm - 30;  // Both claims are rounded, and so is the time.
inline constexpr std::int32_t kNextTownKm = 100;         // A nearer witness is a neighbour, whatever its town.
inline constexpr std::int32_t kVouchingKm = 500;         // No true time from farther off is quick enough.
inline constexpr std::int32_t kClearingKm = 800;         // Well proved. Real hosts beat the curve by up to a fifth.

// In epochs.
inline constexpr std::uint8_t kProofLife = 6;  // With the proof's own. It bridges a home line's slow evening.
inline constexpr std::uint8_t kProbation = 3;  // Proved in a row, before a newcomer is a witness.
inline constexpr std::uint8_t kPatience = 24;  // In doubt, before a witness may lose its standing.

// How a relay stands with its town.
struct Footing {
  Ticks line = 0;  // The least by which any of its pairs is slower than the fastest curve.
  bool estranged = false;
  bool dissents = false;  // It is an estranged witness, and its own line is not the cause.
  bool in_split_town = false;

  bool in_doubt() const { return estranged || in_split_town; }
  bool is_contested() const { return dissents || in_split_town; }  // An earlier proof then lasts no longer.
};

std::uint8_t proof_left_after(std::uint8_t left, bool is_proved, const Footing& footing);

// The proof as it is if only some witnesses are believed. To believe fewer never proves more.
class Proof {
 public:
  // Believes every witness. `evidence` must outlive it.
  explicit Proof(const Evidence& evidence);
  Proof believing(std::span<const std::uint8_t> believed) const;  // By relay.

  const Footing& footing(std::uint32_t relay) const { return footings_[relay]; }
  bool is_believed(std::uint32_t relay) const { return voices_[relay] != Voice::kNone; }

  // How far from its claim the relay can be by this partner's word. Over kProofKm if that proves nothing.
  std::int32_t within_km(std::uint32_t relay, const Timing& timing) const;
  std::int32_t within_km(std::uint32_t relay) const;  // By the best of them.

  std::vector<Record> next_records() const;

 private:
  enum class Voice : std::uint8_t { kNone, kEstranged, kOutsideTown, kFull };

  void clear_witnesses();
  std::optional<Anchor> anchor_of(std::uint32_t relay) const;

  const Evidence* evidence_;
  std::vector<Footing> footings_;
  std::vector<std::int32_t> slack_km_;  // By relay: from its claim to the far side of its anchor.
  std::vector<Voice> voices_;
};

}  // namespace driftway::rule5
