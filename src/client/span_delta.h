// A delta that applies to any of several tables, so that one file serves clients that last came at different times.
#pragma once

#include "client/table_delta.h"

namespace driftway::client {

// `changes` has, by row, all that differs in any of the bases. `gone` has their ids that the table lacks, sorted.
Sections span_delta(Verdict table, std::vector<RowChanges> changes, std::span<const std::string_view> gone);

// Walks two tables in the order of their ids. For each row of the second it calls `kept` with the row that has its id
// in the first, and what differs, or else `added`. It calls `gone` with each other id of the first.
void compare_rows(const Verdict& before, const Verdict& after, auto kept, auto added, auto gone) {
  std::size_t old_row = 0;
  for (std::size_t row = 0; row < after.relays.size(); ++row) {
    const Audited& relay = after.relays[row];
    while (old_row < before.relays.size() && before.relays[old_row].id < relay.id) gone(before.relays[old_row++].id);
    if (old_row == before.relays.size() || before.relays[old_row].id != relay.id) {
      added();
      continue;
    }
    const RowChanges of_relay = before.relays[old_row] == relay ? 0 : kOtherRelay;
    kept(old_row, RowChanges(of_relay | changes_between(before.findings[old_row], after.findings[row])));
    ++old_row;
  }
  while (old_row < before.relays.size()) gone(before.relays[old_row++].id);
}

// As apply_delta. It adds, and removes, at most `most_rows`.
Verdict apply_span_delta(Verdict base, ByteView delta, std::size_t most_rows = kMostRelays);

}  // namespace driftway::client
