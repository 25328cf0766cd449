#include "files/patch.h"

#include <zstd.h>

#include <bit>
#include <memory>

namespace driftway {

Bytes make_patch(ByteView value, ByteView base, PatchSearch search) {
  const bool is_quick = search == PatchSearch::kQuick;
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> packer(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const int window = std::max(static_cast<int>(std::bit_width(value.size() + base.size())), 20);
  for (const auto& [parameter, setting] : {std::pair(ZSTD_c_windowLog, window),
                                           {ZSTD_c_compressionLevel, is_quick ? 1 : ZSTD_CLEVEL_DEFAULT},
                                           {ZSTD_c_enableLongDistanceMatching, 1},
                                           {ZSTD_c_ldmMinMatch, 32},
                                           {ZSTD_c_ldmHashLog, window - 5},
                                           {ZSTD_c_ldmHashRateLog, is_quick ? 5 : 4},
                                           {ZSTD_c_checksumFlag, 1}}) {
    ZSTD_CCtx_setParameter(packer.get(), parameter, setting);
  }
  ZSTD_CCtx_refPrefix(packer.get(), base.data(), base.size());
  const std::size_t room = ZSTD_compressBound(value.size());
  const auto patch =
      std::make_unique_for_overwrite<std::uint8_t[]>(room);  // NOLINT(*-avoid-c-arrays): mostly untouched.
  const std::size_t size = ZSTD_compress2(packer.get(), patch.get(), room, value.data(), value.size());
  if (ZSTD_isError(size) != 0) throw Error("cannot compress: {}", ZSTD_getErrorName(size));
  return {patch.get(), patch.get() + size};
}

Bytes apply_patch(ByteView patch, ByteView base, std::size_t most_bytes) {
  const auto size = ZSTD_getFrameContentSize(patch.data(), patch.size());
  require(size <= most_bytes, "its length is unknown or too large");
  Bytes value(size);
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> unpacker(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(unpacker.get(), base.data(), base.size());
  require(ZSTD_decompressDCtx(unpacker.get(), value.data(), size, patch.data(), patch.size()) == size,
          "it does not decompress");
  return value;
}

}  // namespace driftway
