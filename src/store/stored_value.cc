#include "store/stored_value.h"

#include <zstd.h>

#include <bit>

#include "store/block_columns.h"

namespace driftway {
namespace {

constexpr int kCompressionLevel = 1;
constexpr std::size_t kSmallestCompressedBytes = 1024;
constexpr std::size_t kLargestValueBytes = 1 << 28;

enum class Form : std::uint8_t { kPlain, kCompressed, kCompressedColumns, kDifference, kLast = kDifference };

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

std::optional<Bytes> columns_of(const Key& key, ByteView value) try {
  return key.table == Table::kBlock ? std::optional(block_to_columns(value)) : std::nullopt;
} catch (const Invalid&) {  // The store takes any bytes.
  return std::nullopt;
}

}  // namespace

Bytes pack_value(const Key& key, ByteView value) {
  // The journal is erased within the hour, and a vote waits for it.
  if (value.size() < kSmallestCompressedBytes || key.table == Table::kJournal) return packed(key, Form::kPlain, value);
  const std::optional<Bytes> columns = columns_of(key, value);
  const ByteView source = columns ? ByteView(*columns) : value;
  Bytes compressed(value.size() - value.size() / 32);  // Compression that saves less than this fails.
  const std::size_t size =
      ZSTD_compress(compressed.data(), compressed.size(), source.data(), source.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) return packed(key, Form::kPlain, value);
  return packed(key, columns ? Form::kCompressedColumns : Form::kCompressed, {compressed.data(), size});
}

Bytes unpack_value(const Key& key, ByteView stored, std::uint8_t format) {
  Bytes value = unpack_difference(key, stored, {});
  if (form_of(stored) == Form::kCompressedColumns) return block_from_columns(value, format);
  return value;
}

Bytes pack_difference(const Key& key, ByteView value, ByteView base) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> packer(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const int window = std::max(static_cast<int>(std::bit_width(value.size() + base.size())), 20);
  for (const auto& [parameter, setting] : {std::pair(ZSTD_c_windowLog, window),
                                           {ZSTD_c_enableLongDistanceMatching, 1},
                                           {ZSTD_c_ldmMinMatch, 32},
                                           {ZSTD_c_ldmHashLog, window - 5},
                                           {ZSTD_c_ldmHashRateLog, 4},
                                           {ZSTD_c_checksumFlag, 1}}) {
    ZSTD_CCtx_setParameter(packer.get(), parameter, setting);
  }
  ZSTD_CCtx_refPrefix(packer.get(), base.data(), base.size());
  Bytes compressed(ZSTD_compressBound(value.size()));
  const std::size_t size =
      ZSTD_compress2(packer.get(), compressed.data(), compressed.size(), value.data(), value.size());
  return ZSTD_isError(size) != 0 ? pack_value(key, value) : packed(key, Form::kDifference, {compressed.data(), size});
}

bool is_difference(ByteView stored) { return form_of(stored) == Form::kDifference; }

Bytes unpack_difference(const Key& key, ByteView stored, ByteView base) {
  const Form form = form_of(stored);
  const ByteView payload = stored.subspan(sizeof(Digest) + 1);
  require(checksum(key, form, payload) == Reader(stored).get<Digest>(), "its checksum is wrong");
  if (form == Form::kPlain) return {payload.begin(), payload.end()};

  const auto size = ZSTD_getFrameContentSize(payload.data(), payload.size());
  require(size <= kLargestValueBytes, "its length is unknown or too large");
  Bytes value(size);
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> unpacker(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(unpacker.get(), base.data(), base.size());
  require(ZSTD_decompressDCtx(unpacker.get(), value.data(), size, payload.data(), payload.size()) == size,
          "it does not decompress");
  return value;
}

}  // namespace driftway
