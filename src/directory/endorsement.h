// What ties an audit key to a Tor relay's id.
//
// Anyone can sign a request that names another's id and address, since both are public. But that id is the SHA-1 hash
// of the relay's RSA identity key. So a signature by a key with that hash shows that the id's owner made the request,
// and it can be checked with nothing else at hand.
#pragma once

#include <filesystem>
#include <memory>

#include "base/hash.h"
#include "base/numbers.h"

struct evp_pkey_st;  // NOLINT(readability-identifier-naming): OpenSSL's.

namespace driftway {

struct Endorsement {
  WallTime made_at;    // Of a relay's requests, the one that was endorsed last counts.
  Bytes identity_key;  // PKCS #1 RSAPublicKey, in DER.
  Bytes signature;     // RSA-PSS with SHA-256. Tor pads otherwise, so neither can take the other's signatures.

  void check(std::string_view id, const Digest& request) const;  // Throws Invalid.
};

class TorIdentity {
 public:
  explicit TorIdentity(const std::filesystem::path& secret_id_key);  // Throws Error, naming the file.

  std::string fingerprint() const;  // 40 hex digits, in capitals.
  Endorsement endorse(const Digest& request, WallTime now) const;

 private:
  std::shared_ptr<evp_pkey_st> key_;
  Bytes public_key_;
};

}  // namespace driftway
