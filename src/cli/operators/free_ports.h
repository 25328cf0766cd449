// Whether a node could bind its ports. None is taken to find out, since a node that started just then would fail.
#pragma once

#include "config/config.h"

namespace driftway {

// Throws Error, with the port and the cause.
void require_free_ports(const NodeConfig& config);

bool can_listen_at(const Endpoint& tcp);

}  // namespace driftway
