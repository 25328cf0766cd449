// The probe packet (docs/probes.md). An answer is its question with another kind and another tag.
#pragma once

#include <optional>

#include "base/signing.h"

namespace driftway {

inline constexpr std::size_t kProbeBytes = 50;
using ProbeBytes = std::array<std::uint8_t, kProbeBytes>;
using ProbeKey = Opaque<struct ProbeKeyTag, 16>;
using Nonce = Opaque<struct NonceTag, 16>;

struct Probe {
  static constexpr std::uint8_t kQuestion = 0;  // Not an enum, so that decoding junk never costs an exception.
  static constexpr std::uint8_t kAnswer = 1;

  std::uint8_t version = kFormatVersion;
  std::uint8_t kind = kQuestion;
  Epoch epoch;
  RelayIndex asker;
  RelayIndex answerer;
  std::uint32_t serial = 0;  // Means something only to the asker.
  Nonce nonce;
};

// The key of one pair for one epoch, the same at both ends.
ProbeKey probe_key(const Digest& shared_secret, const NetworkId& network, Epoch epoch);

ProbeBytes seal(const Probe& probe, const ProbeKey& key);

// What a packet says it is. Empty unless its size, version and kind are right.
std::optional<Probe> peek(ByteView packet);

// `packet` has passed `peek`.
bool is_sealed_with(ByteView packet, const ProbeKey& key);

}  // namespace driftway
