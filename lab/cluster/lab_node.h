#pragma once

#include "lab/cluster/node_folder.h"
#include "protocol/protocol.h"

namespace driftway::lab {

// Runs the product's node, from a folder that set_up_node made, behind the world's delays. Returns on SIGTERM.
void run_lab_node(const NodePaths& paths, NodeIndex node, std::optional<Origin> origin);

}  // namespace driftway::lab
