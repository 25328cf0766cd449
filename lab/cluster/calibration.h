// Between real machines the real path adds to every injected delay. It is measured before the nodes start, and the wire
// then injects that much less.
#pragma once

#include <vector>

#include "lab/cluster/node_folder.h"

namespace driftway::lab {

// Waits for the time at which all machines measure, and saves the result. A machine that comes later measures nothing.
void calibrate(const Layout& layout, NodeIndex node, const NodePaths& paths);

// By node. All zero if there was no calibration.
std::vector<Microseconds> read_real_paths(const Plan& plan, const NodePaths& paths);

}  // namespace driftway::lab
