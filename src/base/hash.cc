#include "base/hash.h"

#include <sodium.h>

#include <cstdlib>

namespace driftway {
namespace {

// Every user of libsodium here also hashes, so this is the one place that starts it.
[[maybe_unused]] const bool kSodiumStarted = sodium_init() >= 0 || (std::abort(), false);

}  // namespace

Digest hash_bytes(std::string_view domain, ByteView bytes) {
  Digest digest;
  const auto length = static_cast<std::uint8_t>(domain.size());
  crypto_generichash_state state;
  crypto_generichash_init(&state, nullptr, 0, digest.bytes.size());
  crypto_generichash_update(&state, &length, 1);
  crypto_generichash_update(&state, bytes_of(domain).data(), domain.size());
  crypto_generichash_update(&state, bytes.data(), bytes.size());
  crypto_generichash_final(&state, digest.bytes.data(), digest.bytes.size());
  return digest;
}

}  // namespace driftway
