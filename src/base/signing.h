#pragma once

#include "base/hash.h"
#include "base/numbers.h"

namespace driftway {

inline constexpr std::uint8_t kFormatVersion = 2;  // Of files, stores and messages.

// Of the way that signatures and the beacon's proofs are made. It need not follow the format: they cover the network
// id, which hashes the format. So one implementation checks the logs of every format.
inline constexpr std::uint8_t kSchemeVersion = 1;

using NetworkId = Digest;  // The hash of the genesis file.
using KeySeed = Opaque<struct KeySeedTag, 32>;
using PublicKey = Opaque<struct PublicKeyTag, 32>;
using Signature = Opaque<struct SignatureTag, 64>;

enum class Purpose : std::uint8_t {
  kFounding,
  kLink,
  kReport,
  kDealing,
  kChange,
  kList,
  kProposal,
  kVote,
  kOpening,
  kStatement,
  kSuccession,
  kNonce,
  kCensus,
  kPledge,
  kEndorsement,
  kLast = kEndorsement
};

// Every signature covers one of these, so none can be replayed on another network, for another use or in another epoch.
struct Scope {
  NetworkId network;
  Purpose purpose{};
  Epoch epoch;
};

// An Ed25519 key. Its seed is a relay's one secret: its other keys are derived from it.
class SecretKey {
 public:
  explicit SecretKey(const KeySeed& seed);
  SecretKey(const SecretKey&) = default;
  SecretKey& operator=(const SecretKey&) = default;
  ~SecretKey();

  const PublicKey& public_key() const { return public_key_; }
  KeySeed seed() const;
  Signature sign(const Scope& scope, ByteView payload) const;

 private:
  std::array<std::uint8_t, 64> secret_{};
  PublicKey public_key_;
};

// Whether `key` is the one encoding of a point of prime order, as every key that is made from a seed is. Other keys can
// sign too, but libraries differ on which of their signatures hold and on whether they have an X25519 form.
bool has_prime_order(const PublicKey& key);

// By the rule in signing_vectors.h.
bool verify(const PublicKey& key, const Scope& scope, ByteView payload, const Signature& signature);

// The h in [S]B = R + [h]A, before it is reduced. `commitment` is R, the first half of the signature.
std::array<std::uint8_t, 64> challenge_of(const PublicKey& key, const Scope& scope, ByteView payload,
                                          const std::array<std::uint8_t, 32>& commitment);

// A value and a signature that nobody has checked yet.
template <typename Body>
struct Signed {
  Body body;
  Signature signature;

  static Signed by(const SecretKey& key, const Scope& scope, Body signed_body) {
    const Signature made = key.sign(scope, encode(signed_body));
    return {std::move(signed_body), made};
  }
  bool is_by(const PublicKey& key, const Scope& scope) const { return verify(key, scope, encode(body), signature); }
};

}  // namespace driftway
