// A value as it lies on the disk: a checksum, a byte that says how it is compressed, and the rest.
//
// The checksum covers the key too, so a value that turns up under another key counts as damaged.
#pragma once

#include "log/archive.h"

namespace driftway {

Bytes pack_value(const Key& key, ByteView value);
Bytes unpack_value(const Key& key, ByteView stored, std::uint8_t format = kFormatVersion);  // Throws Invalid.

// A value as its difference from another, which is then needed to unpack it. Both of the last two throw Invalid.
Bytes pack_difference(const Key& key, ByteView value, ByteView base);
bool is_difference(ByteView stored);
Bytes unpack_difference(const Key& key, ByteView stored, ByteView base);

}  // namespace driftway
