// Keeps strangers' connections from taking the descriptors that the store and the directory need.
#pragma once

#include <cstddef>

#include "config/config.h"

namespace driftway {

// Raises the limit on open files as far as the process may. Full listeners need more than the usual 1,024.
void allow_many_descriptors();

// The part of each bound on connections that fits in that limit: 100 if they all do.
std::size_t connections_percent(const NodeConfig& config);

}  // namespace driftway
