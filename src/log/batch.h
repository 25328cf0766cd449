// Checks many Ed25519 signatures in one sum, which takes little over half the time of checking each.
//
// A sum cannot see a part of small order in R, which `verify` refuses. Only a key's holder can make such a signature.
// But were it valid in a batch and not alone, that holder could split nodes by how they group what they get. So from
// version 5 on a report's signature is valid by the equation here, also alone.
#pragma once

#include "base/signing.h"

namespace driftway {

struct SignedBytes {
  PublicKey key;
  ByteView payload;
  Signature signature;
};

// Whether each has a canonical S, a canonical R and key that are not of small order, and [8][S]B = [8]R + [8][h]A.
// That holds for all that `verify` takes.
bool all_hold_cofactored(const Scope& scope, std::span<const SignedBytes> batch);

}  // namespace driftway
