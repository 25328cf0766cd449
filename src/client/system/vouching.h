// Makes a fresh checkpoint from one of any age, on the word of nodes that nobody pinned.
#pragma once

#include "client/checkpoint.h"
#include "client/transport.h"
#include "http/client/egress.h"

namespace driftway::client {

inline constexpr std::size_t kLeastVouchingHosts = 3;

// Whoever has one name has all those below it. Under a suffix such as co.uk, this errs on the safe side.
std::string_view domain_of(std::string_view host);

struct Renewal {
  Checkpoint checkpoint;
  std::vector<std::string> vouchers;  // The hosts on whose word it rests. None if `start` proves it.
};

// Follows the handovers from `start` at every one of `nodes`, and throws Error unless all lead to one committee.
// If `start` is too old, leaked keys could have signed any succession, so the nodes' word is all there is. Then one of
// them must be on this machine, or several must be hosts that nobody on the path can pose as. A host counts if it
// sent all of a node's files itself, and hosts in one domain or at one address count once. `egress` is the transport's.
// Those hosts' word also fails if a mirror of `start` has handovers that contradict it.
// While a verdict of an earlier committee is valid, the checkpoint names that one, so clients can keep it.
Renewal renewed(const Checkpoint& start, std::span<const Url> nodes, Transport& transport, const Egress& egress,
                WallTime now);

}  // namespace driftway::client
