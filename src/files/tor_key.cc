#include "files/tor_key.h"

#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/rsa.h>

#include "base/error.h"

namespace driftway {
namespace {

// A host program that uses OpenSSL on this thread would take what we leave in its queue of errors for its own.
struct ErrorsDropped {
  ErrorsDropped() { ERR_set_mark(); }
  ErrorsDropped(const ErrorsDropped&) = delete;
  ErrorsDropped& operator=(const ErrorsDropped&) = delete;
  ~ErrorsDropped() { ERR_pop_to_mark(); }
};

}  // namespace

Bytes tor_digest(const char* algorithm, ByteView bytes) {
  Bytes digest(EVP_MAX_MD_SIZE);
  std::size_t size = 0;
  if (EVP_Q_digest(nullptr, algorithm, nullptr, bytes.data(), bytes.size(), digest.data(), &size) != 1) {
    throw Error("OpenSSL cannot compute {}", algorithm);
  }
  digest.resize(size);
  return digest;
}

std::string tor_key_fingerprint(ByteView der) { return fmt::format("{:02X}", fmt::join(tor_digest("sha1", der), "")); }

TorKey::TorKey(ByteView der) : fingerprint_(tor_key_fingerprint(der)) {
  const ErrorsDropped dropped;
  const std::uint8_t* start = der.data();
  key_.reset(d2i_PublicKey(EVP_PKEY_RSA, nullptr, &start, std::ssize(der)), EVP_PKEY_free);
  require(key_ != nullptr, "its key is no RSA key");
}

bool TorKey::has_signed(ByteView digest, ByteView signature) const {
  const ErrorsDropped dropped;
  const std::shared_ptr<EVP_PKEY_CTX> context(EVP_PKEY_CTX_new(key_.get(), nullptr), EVP_PKEY_CTX_free);
  return context && EVP_PKEY_verify_init(context.get()) == 1 &&
         EVP_PKEY_CTX_set_rsa_padding(context.get(), RSA_PKCS1_PADDING) == 1 &&
         EVP_PKEY_verify(context.get(), signature.data(), signature.size(), digest.data(), digest.size()) == 1;
}

}  // namespace driftway
