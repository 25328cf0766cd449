#include "client/table_delta.h"

#include <zstd.h>

#include <memory>

#include "base/bitmap.h"
#include "client/delta_parts.h"
#include "roster/entry.h"

namespace driftway::client {
namespace {

constexpr int kQuickLevel = 6;
constexpr int kThoroughLevel = 16;  // It saves 6% of a small delta, and 1% of a whole table for seven times the work.
constexpr std::size_t kMostThoroughBytes = 128 << 10;
constexpr std::size_t kRoomForFewRows = 1 << 20;  // Each of those may be far longer than the mean of many.
constexpr int kShortestMatch = 7;                 // Shorter ones in ids are chance, and cost more than they save.

}  // namespace

RowChanges changes_between(const Finding& before, const Finding& after) {
  if (before.basis != Basis::kProven && after.basis != Basis::kProven) return changes_between_encoded(before, after);
  return changes_between_encoded(as_encoded(before), as_encoded(after));
}

Sections delta_between(const Verdict& base, const Verdict& table) {
  const std::vector<Finding> old_findings = encoded(base.findings);
  const std::vector<Finding> findings = encoded(table.findings);
  Bitmap kept;
  Bitmap added;
  Writer new_relays;
  Bytes changes;
  std::uint32_t old_row = 0;
  for (std::uint32_t row = 0; row < table.relays.size(); ++row) {
    const Audited& relay = table.relays[row];
    while (old_row < base.relays.size() && base.relays[old_row].id < relay.id) ++old_row;
    if (old_row < base.relays.size() && base.relays[old_row] == relay) {
      kept.add(old_row);
      changes.push_back(changes_between_encoded(old_findings[old_row++], findings[row]));
    } else {
      added.add(row);
      new_relays.put(relay);
      changes.push_back(changes_between_encoded({}, findings[row]));
    }
  }
  Sections sections{encode(head_of(table), kept, added), new_relays.take(), changes};
  for_each_column([&]<typename Value>(Value Finding::* field, unsigned bit) {
    Dictionary<Value> dictionary;
    for (const Finding& finding : old_findings) dictionary.add(finding.*field);
    Writer numbers;
    Writer literals;
    for (std::size_t row = 0; row < findings.size(); ++row) {
      if ((changes[row] & bit) == 0) continue;
      const std::uint32_t number = dictionary.add(findings[row].*field);
      numbers.count(number);
      if (number == 0) literals.put(findings[row].*field);
    }
    sections.insert(sections.end(), {numbers.take(), literals.take()});
  });
  return sections;
}

Verdict apply_delta(const Verdict& base, ByteView delta) {
  Reader reader(delta);
  Verdict table = read_head(reader);
  const auto kept = reader.get<Bitmap>();
  const auto added = reader.get<Bitmap>();
  const std::size_t rows = kept.count() + added.count();
  require(rows <= kMostRelays && kept.bound() <= base.relays.size() && added.bound() <= rows,
          "the delta names a row that does not exist");
  const std::vector<Finding> old_findings = encoded(base.findings);
  const std::vector<std::uint32_t> old_rows = kept.members();
  table.relays.reserve(rows);
  table.findings.reserve(rows);
  for (std::uint32_t row = 0, taken = 0; row < rows; ++row) {
    table.relays.push_back(added.has(row) ? reader.get<Audited>() : base.relays[old_rows[taken]]);
    table.findings.push_back(added.has(row) ? Finding{} : old_findings[old_rows[taken++]]);
    require(table.relays.back().id.size() <= kLongestId, "the delta has an id that is too long");
  }

  const ByteView changes = reader.raw(rows);
  for_each_column([&]<typename Value>(Value Finding::* field, unsigned bit) {
    std::vector<std::pair<std::size_t, std::uint64_t>> numbers;
    for (std::size_t row = 0; row < rows; ++row) {
      if ((changes[row] & bit) != 0) numbers.emplace_back(row, reader.count());
    }
    Dictionary<Value> dictionary;
    for (const Finding& finding : old_findings) dictionary.add(finding.*field);
    for (const auto& [row, number] : numbers) {
      table.findings[row].*field = dictionary.take(number, [&] { return reader.get<Value>(); });
    }
  });
  reader.finish();
  table.findings = decoded(std::move(table.findings));
  return table;
}

Bytes bytes_with_hash(const Verdict& table, const Digest& signed_hash) {
  Bytes bytes = encode(table);
  require(verdict_hash(bytes) == signed_hash, "the verdict is not the one that the committee signed");
  return bytes;
}

// Each section gets a block, and so a code that suits it.
Bytes packed(const Sections& delta) {
  std::size_t size = 0;
  std::size_t bound = 0;
  for (const Bytes& section : delta) {
    size += section.size();
    bound += ZSTD_compressBound(section.size());
  }
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_compressionLevel,
                         size <= kMostThoroughBytes ? kThoroughLevel : kQuickLevel);
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_minMatch, kShortestMatch);
  ZSTD_CCtx_setPledgedSrcSize(zstd.get(), size);
  Bytes frame(bound);
  ZSTD_outBuffer output{frame.data(), frame.size(), 0};
  for (const Bytes& section : delta) {
    ZSTD_inBuffer input{section.data(), section.size(), 0};
    const std::size_t left =
        ZSTD_compressStream2(zstd.get(), &output, &input, &section == &delta.back() ? ZSTD_e_end : ZSTD_e_flush);
    if (left != 0) throw Error("cannot compress the table: {}", ZSTD_getErrorName(left));
  }
  frame.resize(output.pos);
  return frame;
}

Bytes unpacked(ByteView frame, std::size_t most_rows) {
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  require(size <= std::min(kLargestDeltaBytes, kRoomForFewRows + kLargestDeltaBytes / kMostRelays * most_rows),
          "the verdict is not a zstd frame of a plausible size");
  Bytes delta(size);
  require(ZSTD_decompress(delta.data(), size, frame.data(), frame.size()) == size, "the verdict does not decompress");
  return delta;
}

}  // namespace driftway::client
