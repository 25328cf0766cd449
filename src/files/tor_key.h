// Tor's RSA public keys.
#pragma once

#include <memory>
#include <string>

#include "base/bytes.h"

struct evp_pkey_st;  // NOLINT(readability-identifier-naming): OpenSSL's.

namespace driftway {

Bytes tor_digest(const char* algorithm, ByteView bytes);  // As OpenSSL names it, such as "sha1".
std::string tor_key_fingerprint(ByteView der);            // 40 hex digits, in capitals.

class TorKey {
 public:
  explicit TorKey(ByteView der);  // As PKCS #1 has it. Throws Invalid.

  const std::string& fingerprint() const { return fingerprint_; }
  evp_pkey_st* get() const { return key_.get(); }

  // As Tor signs its documents: with the padding of PKCS #1 v1.5 around the bare digest.
  bool has_signed(ByteView digest, ByteView signature) const;

 private:
  std::shared_ptr<evp_pkey_st> key_;
  std::string fingerprint_;
};

}  // namespace driftway
