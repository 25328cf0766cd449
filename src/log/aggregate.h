// Many signatures on one hash, in half the bytes: the half-aggregation of Chalkias, Garillot, Kondi and Nikolaenko
// (CT-RSA 2021).
//
// An Ed25519 signature is (R, S), with [S]B = R + [h]A. The aggregate keeps each R, and one sum of the S, weighted by
// hashes of everything else in the equations. No signer takes part, and any valid signatures have one.
//
// The check ignores parts of small order, so it also takes some signatures that `verify` refuses. Only the key's holder
// can make those, and nothing is decided by one check here and by the other there.
#pragma once

#include "base/bitmap.h"
#include "base/signing.h"

namespace driftway {

// In both functions, `signers` are places in `keys`.
struct Aggregate {
  std::vector<std::array<std::uint8_t, 32>> commitments;  // Each signer's R, in their order.
  std::array<std::uint8_t, 32> sum{};

  static Aggregate of(std::span<const Signature> signatures, const std::vector<PublicKey>& keys, const Bitmap& signers,
                      const Digest& message);

  // Throws Invalid unless each of them signed `message`.
  void check(const std::vector<PublicKey>& keys, const Bitmap& signers, const Scope& scope,
             const Digest& message) const;
};

}  // namespace driftway
