#include "client/pins.h"

#include <set>

#include "base/quoted_text.h"
#include "client/served_files.h"
#include "http/client/url.h"

namespace driftway::client {
namespace {

constexpr std::size_t kMostPins = 64;

// No network has this id, so the signature serves no other purpose.
Scope scope_of(const Checkpoint& checkpoint) {
  return {hash_of("signed checkpoint", checkpoint.network), Purpose::kStatement, checkpoint.term_start};
}

// The file is public, so it holds no password. Nor anything that two parsers of URLs would read differently.
void check_url(const std::string& url, bool may_be_plain) {
  const std::string shown = quoted_text(Url(url).shown());
  if (!url.starts_with("https://") && !(may_be_plain && url.starts_with("http://"))) {
    throw Invalid("{} does not start with https://", shown);
  }
  const std::string_view rest = std::string_view(url).substr(url.find("//") + 2);
  const auto is_odd = [](char letter) {
    return letter <= ' ' || letter > '~' || std::string_view("@\\?#").contains(letter);
  };
  if (rest.empty() || rest.starts_with('/') || std::ranges::any_of(rest, is_odd)) {
    throw Invalid("{} must be a host and perhaps a path, in ASCII, with no user, query or space", shown);
  }
}

}  // namespace

void Pins::check() const {
  require(std::max({mirrors.size(), renew_from.size(), renew_keys.size()}) <= kMostPins,
          "it pins too many hosts or keys");
  for (const std::string& url : mirrors) check_url(url, false);
  for (const std::string& url : renew_from) check_url(url, !renew_keys.empty());
  require(std::set(renew_from.begin(), renew_from.end()).size() == renew_from.size(), "it pins one host twice");
  require(renew_keys.empty() || !renew_from.empty(), "it pins a key, but no URL at which to find what that has signed");
}

SignedCheckpoint SignedCheckpoint::of(Checkpoint checkpoint, const SecretKey& key) {
  const Signature signature = key.sign(scope_of(checkpoint), encode(checkpoint));
  return {.checkpoint = std::move(checkpoint), .key = key.public_key(), .signature = signature};
}

Checkpoint SignedCheckpoint::open(ByteView file, std::span<const PublicKey> trusted) {
  require(text_of(file).starts_with(text_of(encode(SignedCheckpoint().magic))), "it is not a signed checkpoint");
  require(file.size() <= largest_bytes_of(""), "its file is longer than any of that kind");
  auto [magic, checkpoint, key, signature] = decode<SignedCheckpoint>(file);
  require(std::ranges::count(trusted, key) != 0, "the key that signed it is not pinned");
  require(verify(key, scope_of(checkpoint), encode(checkpoint), signature), "its signature is wrong");
  checkpoint.check();
  return std::move(checkpoint);
}

}  // namespace driftway::client
