// Bytes as their difference from others that are much like them: what `zstd --patch-from` makes.
#pragma once

#include "base/bytes.h"

namespace driftway {

Bytes make_patch(ByteView value, ByteView base);

// With an empty base it takes any zstd frame that states its length. Throws Invalid, also for a wrong base.
Bytes apply_patch(ByteView patch, ByteView base, std::size_t most_bytes);

}  // namespace driftway
