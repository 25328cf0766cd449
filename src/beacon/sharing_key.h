#pragma once

#include "base/signing.h"

namespace driftway {

// The ristretto255 key to which a member's shares are encrypted, derived from its audit key.
using SharingKey = Opaque<struct SharingKeyTag, 32>;
using PossessionProof = Opaque<struct PossessionProofTag, 64>;

SharingKey sharing_key_of(const SecretKey& key);
bool is_well_formed(const SharingKey& sharing_key);

// Shows that the holder of an audit key knows the sharing key's secret, so that nobody can enrol a copy or a function
// of another member's key. It belongs in a message that the audit key signs. The same key and salt give the same proof.
PossessionProof prove_possession(const SecretKey& key, const std::optional<Digest>& salt = {});
bool verify_possession(const PublicKey& holder, const SharingKey& sharing_key, const PossessionProof& proof);

}  // namespace driftway
