// A table as its difference from an earlier one, or from an empty one (docs/formats.md).
#pragma once

#include "log/verdict.h"

namespace driftway::client {

// Above what kMostRelays allows, with the longest ids and with kMostCountries.
inline constexpr std::size_t kLargestDeltaBytes = 60 << 20;

// The delta is these sections, one after another. Each holds values of one kind, and compresses best alone.
std::vector<Bytes> delta_between(const Verdict& base, const Verdict& table);

// Throws Invalid if the delta is malformed. Nothing vouches for the result until its hash is checked.
Verdict apply_delta(const Verdict& base, ByteView delta);

}  // namespace driftway::client
