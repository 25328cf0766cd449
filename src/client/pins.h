// What a checkpoint's maker adds to it, so that an app with that file inside works in a browser, and years later.
#pragma once

#include "client/checkpoint.h"

namespace driftway::client {

struct Pins {
  std::vector<std::string> mirrors;  // URLs, beside the addresses that the network names. They are not trusted.
  // Whose word renews the checkpoint once it is too old. With no keys these are nodes or mirrors, of which over half
  // must agree. With keys they are the URLs of a SignedCheckpoint, and only the keys are trusted.
  std::vector<std::string> renew_from;
  std::vector<PublicKey> renew_keys;

  bool operator==(const Pins&) const = default;
  void check() const;  // Throws Invalid.
};

// The word of an app's vendor for a fresh checkpoint.
struct SignedCheckpoint {
  std::array<char, 8> magic{'d', 'r', 'i', 'f', 't', 's', 'i', 'g'};
  Checkpoint checkpoint;
  PublicKey key;
  Signature signature;

  static SignedCheckpoint of(Checkpoint checkpoint, const SecretKey& key);
  static Checkpoint open(ByteView file, std::span<const PublicKey> trusted);  // Throws Invalid.
};

}  // namespace driftway::client
