#include "store/stored_value.h"

#include <zstd.h>

#include "files/patch.h"
#include "store/block_columns.h"

namespace driftway {
namespace {

constexpr int kCompressionLevel = 1;
constexpr std::size_t kSmallestCompressedBytes = 1024;
constexpr std::size_t kLargestValueBytes = 1 << 28;

enum class Form : std::uint8_t {
  kPlain,
  kCompressed,
  kCompressedColumns,
  kDifference,
  kShortColumns,
  kLast = kShortColumns
};

Digest checksum(const Key& key, Form form, ByteView payload) {
  return hash_of("stored", key, form, hash_bytes("stored payload", payload));
}

Bytes packed(const Key& key, Form form, ByteView payload) {
  Writer writer;
  writer.put(checksum(key, form, payload));
  writer.put(form);
  writer.raw(payload);
  return writer.take();
}

Form form_of(ByteView stored) {
  Reader reader(stored);
  reader.raw(sizeof(Digest));
  return reader.get<Form>();
}

// The bytes are empty if it is best compressed as it is.
std::pair<Form, Bytes> rearranged(const Key& key, ByteView value) try {
  if (key.table != Table::kBlock) return {Form::kCompressed, {}};
  if (Reader(value).get<Header>().has_parts_tree) return {Form::kShortColumns, block_to_short_columns(value)};
  return {Form::kCompressedColumns, block_to_columns(value)};
} catch (const Invalid&) {  // The store takes any bytes.
  return {Form::kCompressed, {}};
}

}  // namespace

Bytes pack_value(const Key& key, ByteView value) {
  // The journal is erased within the hour, and a vote waits for it.
  if (value.size() < kSmallestCompressedBytes || key.table == Table::kJournal) return packed(key, Form::kPlain, value);
  const auto [form, columns] = rearranged(key, value);
  const ByteView source = columns.empty() ? value : ByteView(columns);
  constexpr std::size_t kHead = sizeof(Digest) + 1;        // It is filled in last, since a copy would take megabytes.
  Bytes stored(kHead + value.size() - value.size() / 32);  // Compression that saves less than this fails.
  const std::size_t size =
      ZSTD_compress(&stored[kHead], stored.size() - kHead, source.data(), source.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) return packed(key, Form::kPlain, value);
  stored.resize(kHead + size);
  std::ranges::copy(encode(checksum(key, form, ByteView(stored).subspan(kHead)), form), stored.begin());
  return stored;
}

Bytes unpack_value(const Key& key, ByteView stored, std::uint8_t format) {
  Bytes value = unpack_difference(key, stored, {});
  if (form_of(stored) == Form::kShortColumns) return block_from_short_columns(value);
  if (form_of(stored) == Form::kCompressedColumns) return block_from_columns(value, format);
  return value;
}

Bytes pack_difference(const Key& key, ByteView value, Epoch base_epoch, ByteView base) {
  Writer payload;
  payload.put(base_epoch);
  payload.raw(make_patch(value, base, key.table == Table::kState ? PatchSearch::kQuick : PatchSearch::kThorough));
  return packed(key, Form::kDifference, payload.take());
}

std::optional<Epoch> base_of(ByteView stored) {
  if (stored.size() < kStoredHeadBytes || stored[sizeof(Digest)] != std::to_underlying(Form::kDifference)) return {};
  return Reader(stored.subspan(sizeof(Digest) + 1)).get<Epoch>();
}

Bytes unpack_difference(const Key& key, ByteView stored, ByteView base) {
  const Form form = form_of(stored);
  ByteView payload = stored.subspan(sizeof(Digest) + 1);
  require(checksum(key, form, payload) == Reader(stored).get<Digest>(), "its checksum is wrong");
  if (form == Form::kPlain) return {payload.begin(), payload.end()};
  if (form == Form::kDifference) payload = payload.subspan(std::min(payload.size(), sizeof(Epoch)));
  return apply_patch(payload, base, kLargestValueBytes);
}

}  // namespace driftway
