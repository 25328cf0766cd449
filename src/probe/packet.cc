#include "probe/packet.h"

#include <sodium.h>

namespace driftway {
namespace {

constexpr std::size_t kTagBytes = crypto_shorthash_siphashx24_BYTES;
constexpr std::size_t kBodyBytes = kProbeBytes - kTagBytes;
static_assert(sizeof(ProbeKey) == crypto_shorthash_siphashx24_KEYBYTES);

}  // namespace

ProbeKey probe_key(const Digest& shared_secret, const NetworkId& network, Epoch epoch) {
  const Digest digest = hash_of("probe-key", shared_secret, network, epoch);
  ProbeKey key;
  std::copy_n(digest.bytes.begin(), key.bytes.size(), key.bytes.begin());
  return key;
}

ProbeBytes seal(const Probe& probe, const ProbeKey& key) {
  ProbeBytes packet{};
  std::ranges::copy(encode(probe), packet.begin());
  crypto_shorthash_siphashx24(packet.data() + kBodyBytes, packet.data(), kBodyBytes, key.bytes.data());
  return packet;
}

std::optional<Probe> peek(ByteView packet) {
  if (packet.size() != kProbeBytes) return std::nullopt;
  const auto probe = decode<Probe>(packet.first(kBodyBytes));
  if (probe.version != kFormatVersion || probe.kind > Probe::kAnswer) return std::nullopt;
  return probe;
}

bool is_sealed_with(ByteView packet, const ProbeKey& key) {
  std::array<std::uint8_t, kTagBytes> tag{};
  crypto_shorthash_siphashx24(tag.data(), packet.data(), kBodyBytes, key.bytes.data());
  return crypto_verify_16(tag.data(), packet.data() + kBodyBytes) == 0;
}

}  // namespace driftway
