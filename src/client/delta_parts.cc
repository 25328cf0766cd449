#include "client/delta_parts.h"

namespace driftway::client {

std::vector<Finding> encoded(std::vector<Finding> findings) {
  for (Finding& finding : findings) finding = as_encoded(std::move(finding));
  return findings;
}

std::vector<Finding> decoded(std::vector<Finding> findings) {
  for (Finding& finding : findings) finding = as_decoded(std::move(finding));
  return findings;
}

Bytes head_of(const Verdict& table) {
  return encode(Verdict{table.format, table.network, table.epoch, table.complete, table.closed_at, table.enrolled,
                        table.directory_size, table.has_diagnostics});
}

Verdict read_head(Reader& reader) {
  const auto head = reader.get<Bytes>();
  require(head.size() <= kLargestValueBytes, "the delta's head is too large");
  auto table = decode<Verdict>(head);
  require(table.relays.empty(), "the delta names a row that does not exist");
  return table;
}

RowChanges changes_between_encoded(const Finding& before, const Finding& after) {
  RowChanges changes = 0;
  for_each_column([&](auto field, unsigned bit) { changes |= before.*field == after.*field ? 0 : bit; });
  return changes;
}

}  // namespace driftway::client
