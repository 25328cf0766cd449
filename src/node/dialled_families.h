// A node that has both address families is dialled over IPv4, which this machine may lack.
#pragma once

#include "config/config.h"
#include "roster/entry.h"

namespace driftway {

bool reaches_only_over_ipv6(const Roster& roster);  // By this machine's routes.

// Those that the settings name. If they name none, as a follower's need not, one that leads to the roster.
Families dialled_families(const NodeConfig& config, const Roster& roster);

}  // namespace driftway
