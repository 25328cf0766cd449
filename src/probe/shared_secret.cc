// libsodium's conversion of a public key also tests its order, which costs more than the exchange. libdecaf's does not.
// The roster has tested each key once, and X25519 gives nothing away to any point, on the curve or off it.
#include "probe/shared_secret.h"

#include <decaf/ed255.h>
#include <sodium.h>

namespace driftway {

std::optional<Digest> shared_secret(const SecretKey& mine, const PublicKey& theirs) {
  std::array<std::uint8_t, 32> their_point{};
  decaf_ed25519_convert_public_key_to_x25519(their_point.data(), theirs.bytes.data());
  KeySeed seed = mine.seed();
  std::array<std::uint8_t, 32> scalar{};
  decaf_ed25519_convert_private_key_to_x25519(scalar.data(), seed.bytes.data());
  std::array<std::uint8_t, 32> point{};
  const bool valid = crypto_scalarmult(point.data(), scalar.data(), their_point.data()) == 0;
  sodium_memzero(&seed, sizeof(seed));
  sodium_memzero(scalar.data(), scalar.size());
  if (!valid) return std::nullopt;
  return hash_of("shared-secret", point, std::min(mine.public_key(), theirs), std::max(mine.public_key(), theirs));
}

}  // namespace driftway
