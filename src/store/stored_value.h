// A value as it lies on the disk: a checksum, a byte that says how it is compressed, and the rest.
//
// The checksum covers the key too, so a value that turns up under another key counts as damaged.
#pragma once

#include "log/archive.h"

namespace driftway {

Bytes pack_value(const Key& key, ByteView value);
Bytes unpack_value(const Key& key, ByteView stored, std::uint8_t format = kFormatVersion);  // Throws Invalid.

inline constexpr std::size_t kStoredHeadBytes = sizeof(Digest) + 1 + sizeof(Epoch);  // All that base_of reads.

// A value as its difference from another epoch's in its table, which is then needed to unpack it.
Bytes pack_difference(const Key& key, ByteView value, Epoch base_epoch, ByteView base);
std::optional<Epoch> base_of(ByteView stored);
Bytes unpack_difference(const Key& key, ByteView stored, ByteView base);

}  // namespace driftway
