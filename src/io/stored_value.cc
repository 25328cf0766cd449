#include "io/stored_value.h"

#include <zstd.h>

namespace driftway {
namespace {

constexpr int kCompressionLevel = 1;
constexpr std::size_t kSmallestCompressedBytes = 1024;
constexpr std::size_t kLargestValueBytes = 1 << 28;

enum Form : std::uint8_t { kPlain, kCompressed };

Digest checksum(const Key& key, Form form, ByteView payload) {
  return hash_of("stored", key, static_cast<std::uint8_t>(form), hash_bytes("stored payload", payload));
}

Bytes packed(const Key& key, Form form, ByteView payload) {
  Writer writer;
  writer.put(checksum(key, form, payload));
  writer.put(static_cast<std::uint8_t>(form));
  writer.raw(payload);
  return writer.take();
}

}  // namespace

Bytes pack_value(const Key& key, ByteView value) {
  // The journal is erased within the hour, and a vote waits for it.
  if (value.size() < kSmallestCompressedBytes || key.table == Table::kJournal) return packed(key, kPlain, value);
  Bytes compressed(value.size() - value.size() / 32);  // Compression that saves less than this fails.
  const std::size_t size =
      ZSTD_compress(compressed.data(), compressed.size(), value.data(), value.size(), kCompressionLevel);
  return ZSTD_isError(size) != 0 ? packed(key, kPlain, value) : packed(key, kCompressed, {compressed.data(), size});
}

Bytes unpack_value(const Key& key, ByteView stored) {
  Reader reader(stored);
  const auto expected = reader.get<Digest>();
  const Form form = reader.get<bool>() ? kCompressed : kPlain;
  const ByteView payload = stored.subspan(sizeof(Digest) + 1);
  require(checksum(key, form, payload) == expected, "its checksum is wrong");
  if (form == kPlain) return {payload.begin(), payload.end()};

  const auto size = ZSTD_getFrameContentSize(payload.data(), payload.size());
  require(size <= kLargestValueBytes, "its length is unknown or too large");
  Bytes value(size);
  require(ZSTD_decompress(value.data(), size, payload.data(), payload.size()) == size, "it does not decompress");
  return value;
}

}  // namespace driftway
