// Plays what comes to a close, on a node that sends no probes.
//
// With a hundred relays on each core and short epochs, probing would leave no time for what is to be measured. So the
// node is handed the world's times. That tests the rule and the log against the truth, but not the probes.
#pragma once

#include "lab/cluster/node_folder.h"
#include "protocol/protocol.h"

namespace driftway::lab {

// `layout` outlives the result.
std::unique_ptr<Protocol> with_arrivals(std::unique_ptr<Protocol> protocol, const Layout& layout, NodeIndex node,
                                        NodePaths paths, NodeSettings settings);

}  // namespace driftway::lab
