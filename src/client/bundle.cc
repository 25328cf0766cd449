#include "client/bundle.h"

#include <zstd.h>

#include <memory>

#include "log/verdict.h"

namespace driftway::client {
namespace {

constexpr int kLevel = 9;
constexpr std::size_t kLargestVerdictBytes = 32 << 20;  // Above what kMostRelays allows.

}  // namespace

Bundle Bundle::pack(Seal seal, ByteView verdict, ByteView base_verdict) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_compressionLevel, kLevel);
  ZSTD_CCtx_refPrefix(zstd.get(), base_verdict.data(), base_verdict.size());
  Bundle bundle{.seal = std::move(seal), .packed = Bytes(ZSTD_compressBound(verdict.size()))};
  const std::size_t size =
      ZSTD_compress2(zstd.get(), bundle.packed.data(), bundle.packed.size(), verdict.data(), verdict.size());
  if (ZSTD_isError(size) != 0) throw Error("cannot compress the verdict: {}", ZSTD_getErrorName(size));
  bundle.packed.resize(size);
  if (!base_verdict.empty()) bundle.base = verdict_hash(base_verdict);
  return bundle;
}

Bytes Bundle::unpack(ByteView base_verdict) const {
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  require(size <= kLargestVerdictBytes, "the verdict is not a zstd frame of a plausible size");
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> zstd(ZSTD_createDCtx(), ZSTD_freeDCtx);
  if (base) ZSTD_DCtx_refPrefix(zstd.get(), base_verdict.data(), base_verdict.size());
  Bytes verdict(size);
  require(ZSTD_decompressDCtx(zstd.get(), verdict.data(), verdict.size(), packed.data(), packed.size()) == size &&
              verdict_hash(verdict) == seal.statement.verdict,
          "the verdict is not the one that the committee signed");
  return verdict;
}

}  // namespace driftway::client
