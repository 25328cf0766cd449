#pragma once

#include <string_view>

#include "base/codec.h"

namespace driftway {

using Digest = Opaque<struct DigestTag, 32>;

// BLAKE2b-256 of the domain's length (one byte), the domain and the bytes. No two uses share a domain.
Digest hash_bytes(std::string_view domain, ByteView bytes);

template <typename... Values>
Digest hash_of(std::string_view domain, const Values&... values) {
  return hash_bytes(domain, encode(values...));
}

}  // namespace driftway
