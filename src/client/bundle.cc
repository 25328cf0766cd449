#include "client/bundle.h"

#include <zstd.h>

#include <memory>

#include "client/table_delta.h"
#include "log/table.h"

namespace driftway::client {
namespace {

constexpr int kLevel = 9;
constexpr int kUpdateLevel = 19;  // A small input, that every client downloads.

// One frame, with a block for each section, and so a code that suits it.
Bytes compressed(const std::vector<Bytes>& sections, int level) {
  std::size_t size = 0;
  std::size_t bound = 0;
  for (const Bytes& section : sections) {
    size += section.size();
    bound += ZSTD_compressBound(section.size());
  }
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setPledgedSrcSize(zstd.get(), size);
  Bytes frame(bound);
  ZSTD_outBuffer output{frame.data(), frame.size(), 0};
  for (const Bytes& section : sections) {
    ZSTD_inBuffer input{section.data(), section.size(), 0};
    const std::size_t left =
        ZSTD_compressStream2(zstd.get(), &output, &input, &section == &sections.back() ? ZSTD_e_end : ZSTD_e_flush);
    if (left != 0) throw Error("cannot compress the table: {}", ZSTD_getErrorName(left));
  }
  frame.resize(output.pos);
  return frame;
}

std::optional<Verdict> load_table(const Archive& archive, const std::optional<State>& state) {
  std::optional<Verdict> verdict = state ? archive.load<Verdict>(Table::kVerdict, state->epoch) : std::nullopt;
  return verdict ? std::optional(table_of(std::move(*verdict), state->roster, state->rules)) : std::nullopt;
}

}  // namespace

Bundle Bundle::pack(AggregateSeal seal, const Verdict& table, const std::optional<Verdict>& base_table) {
  if (!base_table) return {.seal = std::move(seal), .packed = compressed(delta_between({}, table), kLevel)};
  return {.seal = std::move(seal),
          .base = verdict_hash(encode(*base_table)),
          .packed = compressed(delta_between(*base_table, table), kUpdateLevel)};
}

std::optional<Bundle> Bundle::load(const Archive& archive, Epoch epoch, std::optional<Epoch> base_epoch) {
  const std::optional<Seal> sealed = archive.load<Seal>(Table::kSeal, epoch);
  if (!sealed) return std::nullopt;
  const std::optional<State> state = archive.load<State>(Table::kState, epoch);
  const std::optional<Verdict> table = load_table(archive, state);
  if (!state || !table) return std::nullopt;
  return pack(AggregateSeal::of(*sealed, keys_of(state->committee)), *table,
              base_epoch ? load_table(archive, archive.load<State>(Table::kState, *base_epoch)) : std::nullopt);
}

Bytes Bundle::unpack(ByteView base_table) const {
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  require(size <= kLargestDeltaBytes, "the verdict is not a zstd frame of a plausible size");
  Bytes delta(size);
  require(ZSTD_decompress(delta.data(), size, packed.data(), packed.size()) == size, "the verdict does not decompress");
  Bytes table = encode(apply_delta(base ? decode<Verdict>(base_table) : Verdict{}, delta));
  require(verdict_hash(table) == seal.statement.table, "the verdict is not the one that the committee signed");
  return table;
}

}  // namespace driftway::client
