#pragma once

#include "log/archive.h"

namespace driftway {

// Throws Invalid unless the values that a node starts from agree with each other. Each has a checksum of its own, but
// damage to the store's index can lose one, or bring an older one back.
void check_resumption(const Network& network, const Archive& archive);

}  // namespace driftway
