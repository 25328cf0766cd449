#pragma once

#include <optional>

#include "base/signing.h"

namespace driftway {

// The X25519 secret that the holders of two Ed25519 keys both compute (docs/probes.md). Empty if `theirs` has small
// order, so that anyone could compute it.
std::optional<Digest> shared_secret(const SecretKey& mine, const PublicKey& theirs);

}  // namespace driftway
