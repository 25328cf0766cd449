#include "client/table_update.h"

#include "client/span_delta.h"

namespace driftway::client {
namespace {

Verdict rows_of(const TableUpdate* base) { return base == nullptr ? Verdict{} : decode<Verdict>(base->table); }

std::shared_ptr<const TableUpdate> update_between(const TableUpdate* base, const Verdict& before, Verdict after,
                                                  Bytes bytes) {
  TableUpdate update{after.epoch, std::move(bytes)};
  update.table.shrink_to_fit();
  if (base != nullptr) update.base = base->epoch;
  std::vector<RowChanges> changes;
  std::vector<std::string_view> gone;
  compare_rows(
      before, after, [&](std::size_t /*old_row*/, RowChanges changed) { changes.push_back(changed); },
      [&] { changes.push_back(kOtherRelay); }, [&](const std::string& id) { gone.emplace_back(id); });
  update.packed = packed(span_delta(std::move(after), std::move(changes), gone));
  return std::make_shared<const TableUpdate>(std::move(update));
}

}  // namespace

std::shared_ptr<const TableUpdate> update_to(const TableUpdate* base, Bytes table) {
  auto after = decode<Verdict>(table);
  return update_between(base, rows_of(base), std::move(after), std::move(table));
}

std::shared_ptr<const TableUpdate> update_by(const TableUpdate* base, const RefreshFile& file, std::size_t rows) {
  const Verdict before = rows_of(base);
  const std::size_t most_rows = std::max(rows, before.relays.size());
  Verdict after = apply_span_delta(file.oldest_base ? before : Verdict{}, unpacked(file.packed, most_rows), most_rows);
  Bytes bytes = bytes_with_hash(after, file.seal.statement.table);
  return update_between(base, before, std::move(after), std::move(bytes));
}

}  // namespace driftway::client
