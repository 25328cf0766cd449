#pragma once

#include "http/client/egress.h"
#include "log/archive.h"

namespace driftway {

// `node`, and with it the whole of `epoch`, from the mirror of a node that keeps it. The node's epoch `latest`, once
// checked, says where those are. Throws Error if none supplies it.
std::unique_ptr<Archive> with_epoch_from_keepers(const Egress& egress, const std::shared_ptr<const Network>& network,
                                                 std::unique_ptr<Archive> node, Epoch latest, Epoch epoch);

}  // namespace driftway
