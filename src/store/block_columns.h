// A block rearranged so that it compresses better. Its reports' fixed fields and the high bytes of their round trips
// are predictable, but not while they lie between signatures and noisy low bytes.
#pragma once

#include "base/signing.h"

namespace driftway {

// Each undoes the other, and throws Invalid on any other input.
Bytes block_to_columns(ByteView encoded_block);
Bytes block_from_columns(ByteView encoded_columns, std::uint8_t format = kFormatVersion);

// The same for a block of version 3, whose round trips have one byte each.
Bytes block_to_short_columns(ByteView encoded_block);
Bytes block_from_short_columns(ByteView encoded_columns);

}  // namespace driftway
