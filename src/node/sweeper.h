#pragma once

#include <stop_token>

#include "api/api.h"

namespace driftway {

// Gives the system back the memory that the node no longer needs, until `stop` is requested.
void sweep_memory(const std::stop_token& stop, const ApiSources& sources);

}  // namespace driftway
