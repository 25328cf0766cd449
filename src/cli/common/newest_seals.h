// How far a log has got, by what nodes and mirrors can prove. Unlike a client, this takes a seal of any age, and of an
// incomplete epoch, since an operator needs it most when the log has stalled.
#pragma once

#include "client/checkpoint.h"
#include "http/client/egress.h"

namespace driftway {

struct NewestSeal {
  std::string source;
  std::optional<Statement> sealed;  // Checked, and of the trusted term or a later one.
  Digest committee;                 // The hash of the one that signed it.
  WallTime last_verdict_at;         // The close of the newest complete epoch that it has shown.
  std::string problem;              // Why it has shown no more.
};

// Asks all of the sources, side by side, for at most a minute each. It believes only what follows from `trusted`.
std::vector<NewestSeal> newest_seals(const Egress& egress, std::span<const std::string> sources,
                                     const client::Checkpoint& trusted);

}  // namespace driftway
