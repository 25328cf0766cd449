#include "client/bundle.h"

#include "client/table_delta.h"
#include "log/table.h"

namespace driftway::client {
namespace {

std::optional<Verdict> table_after(const Archive& archive, const std::optional<State>& state) {
  std::optional<Verdict> verdict = state ? archive.load<Verdict>(Table::kVerdict, state->epoch) : std::nullopt;
  return verdict ? std::optional(table_of(std::move(*verdict), state->roster, state->rules)) : std::nullopt;
}

}  // namespace

std::optional<Verdict> load_table(const Archive& archive, Epoch epoch) {
  return table_after(archive, archive.load<State>(Table::kState, epoch));
}

Bundle Bundle::pack(AggregateSeal seal, const Verdict& table, const std::optional<Verdict>& base_table) {
  if (!base_table) return {.seal = std::move(seal), .packed = client::packed(delta_between({}, table))};
  return {.seal = std::move(seal),
          .base = verdict_hash(encode(*base_table)),
          .packed = client::packed(delta_between(*base_table, table))};
}

std::optional<Bundle> Bundle::load(const Archive& archive, Epoch epoch, std::optional<Epoch> base_epoch) {
  const std::optional<Seal> sealed = archive.load<Seal>(Table::kSeal, epoch);
  if (!sealed) return std::nullopt;
  std::optional<State> state = archive.load<State>(Table::kState, epoch);
  const std::optional<Verdict> table = table_after(archive, state);
  if (!state || !table) return std::nullopt;
  AggregateSeal seal = AggregateSeal::of(*sealed, keys_of(state->committee));
  state.reset();
  return pack(std::move(seal), *table, base_epoch ? load_table(archive, *base_epoch) : std::nullopt);
}

Bytes Bundle::unpack(ByteView base_table) && {
  Bytes delta = unpacked(std::exchange(packed, {}));
  const Verdict table = apply_delta(base ? decode<Verdict>(base_table) : Verdict{}, std::exchange(delta, {}));
  return bytes_with_hash(table, seal.statement.table);
}

}  // namespace driftway::client
