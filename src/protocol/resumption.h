#pragma once

#include "log/archive.h"

namespace driftway {

// Throws Invalid unless the values that a node starts from agree with each other. Each has a checksum of its own, but
// damage to the store's index can lose one, or bring an older one back.
void check_resumption(const Network& network, const Archive& archive);

// Throws Error, with the upgrade step, if a node would have to go on from an epoch of retired rules. A store that has
// taken no part in its first epoch can skip those.
void refuse_retired_store(const Archive& archive);

// Likewise if the network began on retired rules, and cannot have left them by `now`.
void refuse_retired_genesis(const Genesis& genesis, WallTime now);

}  // namespace driftway
