#include "beacon/sharing_key.h"

#include "beacon/key_proof.h"
#include "beacon/sharing_secret.h"

namespace driftway {
namespace {

using ristretto::Element;
using ristretto::Scalar;

ristretto::KeyStatement possession_of(const PublicKey& holder, const SharingKey& sharing_key) {
  return {.binding = hash_of("beacon-possession", kSchemeVersion, holder, sharing_key),
          .key = Element::decode(sharing_key.bytes)};
}

}  // namespace

Scalar sharing_secret_of(const SecretKey& key) {
  Random secret_random(hash_of("beacon-sharing-secret", key.seed()), "scalar");
  return Scalar::draw(secret_random);
}

SharingKey sharing_key_of(const SecretKey& key) { return {Element::generator_times(sharing_secret_of(key)).encode()}; }

// The identity would encrypt nothing, and everybody knows its secret.
bool is_well_formed(const SharingKey& sharing_key) try {
  return Element::decode(sharing_key.bytes) != Element();
} catch (const Invalid&) {
  return false;
}

PossessionProof prove_possession(const SecretKey& key, const std::optional<Digest>& salt) {
  return {ristretto::prove(possession_of(key.public_key(), sharing_key_of(key)), sharing_secret_of(key), salt)};
}

bool verify_possession(const PublicKey& holder, const SharingKey& sharing_key, const PossessionProof& proof) try {
  return is_well_formed(sharing_key) && ristretto::proves(proof.bytes, possession_of(holder, sharing_key));
} catch (const Invalid&) {
  return false;
}

}  // namespace driftway
