// Whether what a node binds can receive what others send to its relays.
#pragma once

#include "config/config.h"

namespace driftway {

// Whether one of this machine's interfaces has it. If not, the machine may be behind a NAT.
bool is_own_address(const IpAddress& ip);

// Why the relay's probes or its peers' links cannot arrive, naming the setting to correct.
std::optional<std::string> binding_problem(const NodeConfig& config, const RelayConfig& relay);

}  // namespace driftway
