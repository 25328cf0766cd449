// Bytes as their difference from others that are much like them: what `zstd --patch-from` makes.
#pragma once

#include "base/bytes.h"

namespace driftway {

// Where every row has changed, as in a state, the quick search also gives fewer bytes (journal/last-timing.md).
enum class PatchSearch : std::uint8_t { kThorough, kQuick };

Bytes make_patch(ByteView value, ByteView base, PatchSearch search = PatchSearch::kThorough);

// With an empty base it takes any zstd frame that states its length. Throws Invalid, also for a wrong base.
Bytes apply_patch(ByteView patch, ByteView base, std::size_t most_bytes);

}  // namespace driftway
