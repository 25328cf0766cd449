// Faults that leave a committee with a bare quorum, whose clocks disagree.
#pragma once

#include "lab/cluster/layout.h"
#include "log/context.h"

namespace driftway::lab {

// Whether the node is among those that together hold f seats of the first committee, or as near as whole nodes come.
bool is_in_stalling_third(const Layout& layout, const Network& network, NodeIndex node);

// What the plan adds to the node's wall clock at `time`. It begins after the probing, which a short epoch has no slack
// for.
Milliseconds clock_error(const Layout& layout, NodeIndex node, WallTime time);

}  // namespace driftway::lab
