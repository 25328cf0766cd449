#include "directory/endorsement.h"

#include <openssl/pem.h>
#include <openssl/rsa.h>

#include "files/tor_key.h"
#include "files/whole_file.h"

namespace driftway {
namespace {

constexpr int kIdentityBits = 1024;  // Tor allows no other size.

using PssContext = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

PssContext pss_context(decltype(&EVP_DigestSignInit) begin, EVP_PKEY* key) {
  PssContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  EVP_PKEY_CTX* options = nullptr;
  require(context && begin(context.get(), &options, EVP_sha256(), nullptr, key) == 1 &&
              EVP_PKEY_CTX_set_rsa_padding(options, RSA_PKCS1_PSS_PADDING) == 1 &&
              EVP_PKEY_CTX_set_rsa_pss_saltlen(options, RSA_PSS_SALTLEN_DIGEST) == 1,
          "OpenSSL cannot use the identity key");
  return context;
}

bool is_identity_key(const EVP_PKEY* key) {
  return key != nullptr && EVP_PKEY_get_base_id(key) == EVP_PKEY_RSA && EVP_PKEY_get_bits(key) == kIdentityBits;
}

Digest endorsed_message(const Digest& request, WallTime made_at) { return hash_of("endorsement", request, made_at); }

}  // namespace

void Endorsement::check(std::string_view id, const Digest& request) const {
  require(tor_key_fingerprint(identity_key) == id, "it is endorsed by another relay's identity key");
  const TorKey key(identity_key);
  require(is_identity_key(key.get()), "its endorsement has no Tor identity key");
  const Digest message = endorsed_message(request, made_at);
  require(EVP_DigestVerify(pss_context(EVP_DigestVerifyInit, key.get()).get(), signature.data(), signature.size(),
                           message.bytes.data(), message.bytes.size()) == 1,
          "its endorsement is altered, or is of another request");
}

TorIdentity::TorIdentity(const std::filesystem::path& secret_id_key) {
  const std::string pem = read_file(secret_id_key);
  const std::shared_ptr<BIO> input(BIO_new_mem_buf(pem.c_str(), -1), BIO_free);
  const auto no_password = [](char*, int, int, void*) { return -1; };
  key_.reset(PEM_read_bio_PrivateKey(input.get(), nullptr, no_password, nullptr), EVP_PKEY_free);
  if (!is_identity_key(key_.get())) {
    throw Error("{} is not a Tor relay's RSA identity key, which Tor keeps in keys/secret_id_key",
                secret_id_key.string());
  }
  public_key_.resize(i2d_PublicKey(key_.get(), nullptr));
  std::uint8_t* start = public_key_.data();
  i2d_PublicKey(key_.get(), &start);
}

std::string TorIdentity::fingerprint() const { return tor_key_fingerprint(public_key_); }

Endorsement TorIdentity::endorse(const Digest& request, WallTime now) const {
  const Digest message = endorsed_message(request, now);
  Bytes signature(kIdentityBits / 8);
  std::size_t size = signature.size();
  require(EVP_DigestSign(pss_context(EVP_DigestSignInit, key_.get()).get(), signature.data(), &size,
                         message.bytes.data(), message.bytes.size()) == 1,
          "OpenSSL cannot sign with the identity key");
  return {now, public_key_, std::move(signature)};
}

}  // namespace driftway
