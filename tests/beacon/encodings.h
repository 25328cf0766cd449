#pragma once

#include <sodium.h>

#include <vector>

#include "beacon/group.h"

namespace driftway {

inline const ristretto::Encoding kGroupOrder =
    from_hex<Digest>("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010").bytes;
inline const ristretto::Encoding kFieldPrime =
    from_hex<Digest>("edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f").bytes;

// Bytes that a lax decoder would read as `valid` or as the identity, and some that name no element.
inline std::vector<ristretto::Encoding> bad_encodings_near(const ristretto::Encoding& valid) {
  std::vector<ristretto::Encoding> bad;
  bad.emplace_back(valid).back() |= 0x80;
  sodium_add(bad.emplace_back(valid).data(), kFieldPrime.data(), valid.size());
  sodium_sub(bad.emplace_back(kFieldPrime).data(), valid.data(), valid.size());  // Its negative in the field.
  bad.push_back(kFieldPrime);
  --bad.emplace_back(kFieldPrime).front();  // Minus one, which would have y = 0.
  bad.emplace_back().front() = 1;
  bad.emplace_back().front() = 2;
  bad.emplace_back().fill(0xff);
  return bad;
}

}  // namespace driftway
