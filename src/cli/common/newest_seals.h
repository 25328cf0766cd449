// How far a log has got, by what nodes and mirrors can prove. Unlike a client, this takes a seal of any age, and of an
// incomplete epoch, since an operator needs it most when the log has stalled.
#pragma once

#include "http/client/egress.h"
#include "log/term.h"

namespace driftway {

inline constexpr std::size_t kMostSealSearchesAtOnce = 256;
inline constexpr Seconds kSealSourcePatience{10};
inline constexpr Seconds kLongestSealSearch{60};

struct NewestSeal {
  std::string source;
  std::optional<Statement> sealed;  // Checked, and of the trusted term or a later one.
  Digest committee;                 // The hash of the one that signed it.
  std::optional<Header> decided;    // A final block after that, which has no seal yet. Also checked.
  bool serves_network = false;      // Only its own word,
  Epoch claimed_open;               // as is this, at a peer port.
  std::string problem;              // Why it has shown no more.

  void note(const Term& signers, const Statement& checked);
};

// Asks all of the sources, side by side, for at most a minute each. It believes only what follows from `trusted`.
std::vector<NewestSeal> newest_seals(const Egress& egress, std::span<const std::string> sources, const Term& trusted);

}  // namespace driftway
