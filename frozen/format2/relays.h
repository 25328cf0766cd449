// Relays as versions 1 and 2 of the rules encode them. Conversion keeps every bit, so hashes stay as they were sealed.
#pragma once

#include "roster/former.h"

namespace driftway::format2 {

inline constexpr std::size_t kMostRelays = 100'000;

// What those versions keep as a relay's memory.
struct Counts {
  std::uint8_t streak = 0;
  std::uint8_t refusals = 0;
  std::uint8_t contradictions = 0;

  static std::optional<Counts> in(const Bytes& memory);  // Empty if a later version wrote it.
  Bytes as_memory() const;
};

struct Standing {
  bool witness = false;
  std::optional<Epoch> verified_since;
  Counts counts;
  bool moved = false;

  static Standing of(const KeptStanding& kept);  // Throws Invalid if a later version wrote it.
  KeptStanding kept() const { return {witness, verified_since, moved, counts.as_memory()}; }
};

void write_relays(Writer& writer, const Roster& roster, const FormerRelays& former);
void read_relays(Reader& reader, Roster& roster, FormerRelays& former);

}  // namespace driftway::format2
