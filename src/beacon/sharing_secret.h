#pragma once

#include "base/signing.h"
#include "beacon/group.h"

namespace driftway {

// The secret of sharing_key_of(key). Nothing outside this folder needs it.
ristretto::Scalar sharing_secret_of(const SecretKey& key);

}  // namespace driftway
