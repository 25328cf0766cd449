// Makes a fresh checkpoint from one of any age.
#pragma once

#include "client/checkpoint.h"
#include "client/transport.h"

namespace driftway::client {

inline constexpr std::size_t kLeastVouchingHosts = 3;

// Follows the handovers from `start` at every one of `nodes`, and throws Error unless all lead to one committee.
// If `start` is too old, leaked keys could have signed any succession, so the nodes' word is all there is. Then one of
// them must be on this machine, or several must be hosts that nobody on the path can pose as. `proxy` is the
// transport's own, or empty.
Checkpoint renewed(const Checkpoint& start, std::span<const std::string> nodes, Transport& transport,
                   const std::string& proxy, WallTime now);

}  // namespace driftway::client
