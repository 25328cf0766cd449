#include "base/signing.h"

#include <sodium.h>

#include <cstdio>
#include <cstdlib>

#include "base/signing_vectors.h"

namespace driftway {
namespace {

Bytes signed_message(const Scope& scope, ByteView payload) {
  Writer writer;
  writer.raw(bytes_of("driftway-audit"));
  writer.put(kSchemeVersion);
  writer.put(scope);
  writer.raw(payload);
  return writer.take();
}

// A program that judged one signature differently from the rest could be split off from the network with it.
bool stop_unless_libsodium_follows_the_rule() {
  for (const SigningVector& vector : kSigningVectors) {
    const auto key = from_hex<PublicKey>(vector.key);
    const auto signature = from_hex<Signature>(vector.signature);
    const ByteView message = bytes_of(kSigningVectorMessage);
    const int refused =
        crypto_sign_verify_detached(signature.bytes.data(), message.data(), message.size(), key.bytes.data());
    if ((refused == 0) == vector.valid) continue;
    fmt::print(stderr, "libsodium {} cannot be used: it {} an Ed25519 signature with {}\n", sodium_version_string(),
               vector.valid ? "refuses" : "accepts", vector.name);
    std::_Exit(EXIT_FAILURE);
  }
  return true;
}

[[maybe_unused]] const bool kRuleChecked = stop_unless_libsodium_follows_the_rule();

}  // namespace

SecretKey::SecretKey(const KeySeed& seed) {
  crypto_sign_seed_keypair(public_key_.bytes.data(), secret_.data(), seed.bytes.data());
}

SecretKey::~SecretKey() { sodium_memzero(secret_.data(), secret_.size()); }

KeySeed SecretKey::seed() const {
  KeySeed seed;
  crypto_sign_ed25519_sk_to_seed(seed.bytes.data(), secret_.data());
  return seed;
}

Signature SecretKey::sign(const Scope& scope, ByteView payload) const {
  const Bytes message = signed_message(scope, payload);
  Signature signature;
  crypto_sign_detached(signature.bytes.data(), nullptr, message.data(), message.size(), secret_.data());
  return signature;
}

// Eight times any point has prime order, so only such a point is eight times its own eighth. libsodium's own test
// of the order is not used, because some of its versions pass a point with a part of order two.
bool has_prime_order(const PublicKey& key) {
  const std::array<std::uint8_t, crypto_core_ed25519_SCALARBYTES> eight{8};
  std::array<std::uint8_t, crypto_core_ed25519_SCALARBYTES> eighth{};
  crypto_core_ed25519_scalar_invert(eighth.data(), eight.data());
  PublicKey point;
  std::uint8_t* const bytes = point.bytes.data();
  if (crypto_scalarmult_ed25519_noclamp(bytes, eighth.data(), key.bytes.data()) != 0) return false;
  for (int doubling = 0; doubling < 3; ++doubling) crypto_core_ed25519_add(bytes, bytes, bytes);
  return point == key;
}

std::array<std::uint8_t, 64> challenge_of(const PublicKey& key, const Scope& scope, ByteView payload,
                                          const std::array<std::uint8_t, 32>& commitment) {
  Writer writer;
  writer.put(commitment);
  writer.put(key);
  writer.raw(signed_message(scope, payload));
  const Bytes hashed = writer.take();
  std::array<std::uint8_t, 64> challenge{};
  crypto_hash_sha512(challenge.data(), hashed.data(), hashed.size());
  return challenge;
}

bool verify(const PublicKey& key, const Scope& scope, ByteView payload, const Signature& signature) {
  const Bytes message = signed_message(scope, payload);
  return crypto_sign_verify_detached(signature.bytes.data(), message.data(), message.size(), key.bytes.data()) == 0;
}

}  // namespace driftway
