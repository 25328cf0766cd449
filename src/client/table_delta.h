// A table as its difference from an earlier one, or from an empty one (docs/formats.md).
#pragma once

#include "log/verdict.h"
#include "roster/entry.h"

namespace driftway::client {

// Above what kMostRelays allows, with the longest ids and with kMostCountries.
inline constexpr std::size_t kLargestDeltaBytes = 60 << 20;

// What differs in a row: a bit for each of the finding's seven fields, or this one if the relay itself does.
using RowChanges = std::uint8_t;
inline constexpr RowChanges kOtherRelay = 1 << 7;
RowChanges changes_between(const Finding& before, const Finding& after);

// A delta is its sections, one after another. Each holds values of one kind, and compresses best alone.
using Sections = std::vector<Bytes>;
Sections delta_between(const Verdict& base, const Verdict& table);

// Throws Invalid if the delta is malformed. Nothing vouches for the result until its hash is checked.
Verdict apply_delta(const Verdict& base, ByteView delta);
Bytes bytes_with_hash(const Verdict& table, const Digest& signed_hash);  // Throws Invalid if they have another.

Bytes packed(const Sections& delta);                                  // As one zstd frame.
Bytes unpacked(ByteView frame, std::size_t most_rows = kMostRelays);  // Throws Invalid.

}  // namespace driftway::client
