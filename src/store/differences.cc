#include "store/differences.h"

#include "store/stored_value.h"

namespace driftway::store {
namespace {

Epoch run_of(Epoch epoch) { return epoch - epoch.value % kEpochsInARun; }

struct HeldValue {
  Key key;
  std::optional<Epoch> rests_on;
};

// The latest first, without the erased. It reads only their first bytes.
std::vector<HeldValue> values_in(sqlite::Connection& connection, Table table, Epoch run) {
  sqlite::Query row(
      connection,
      "SELECT epoch, rowid FROM entries AS held WHERE kind = ?1 AND epoch >= ?2 AND epoch < ?2 + ?3"
      " AND slot = 0 AND NOT EXISTS (SELECT 1 FROM entries WHERE (kind, epoch, slot) = (~?1, held.epoch, 0))"
      " ORDER BY epoch DESC");
  std::vector<HeldValue> values;
  for (row.bind(std::to_underlying(table)).bind(run.value).bind(kEpochsInARun); row.next_row();) {
    values.push_back({{table, {static_cast<std::uint32_t>(row.number(0))}},
                      base_of(connection.first_bytes(row.number(1), kStoredHeadBytes))});
  }
  return values;
}

bool is_new_state(ByteView value) try { return !State::has_old_form(value); } catch (const Invalid&) {
  return false;  // The store takes any bytes.
}

void rest_on(sqlite::Connection& connection, const HeldValue& held, std::optional<Epoch> base) {
  if (held.rests_on == base) return;
  const Key& key = held.key;
  const Bytes value = value_of(connection, key).value();
  repack(connection, key,
         base ? pack_difference(key, value, *base, value_of(connection, {key.table, *base}).value())
              : pack_value(key, value));
}

void shrink_run(sqlite::Connection& connection, Epoch run, bool has_ended) {
  std::optional<Epoch> next;
  for (const HeldValue& state : values_in(connection, Table::kState, run)) {
    if (next && !state.rests_on && !is_new_state(value_of(connection, state.key).value())) break;
    rest_on(connection, state, std::exchange(next, state.key.epoch));
  }
  std::optional<Epoch> last;
  for (const HeldValue& verdict : values_in(connection, Table::kVerdict, run)) {
    if (verdict.rests_on || (has_ended && next && verdict.key.epoch >= next)) rest_on(connection, verdict, last);
    if (!last) last = verdict.key.epoch;
  }
}

}  // namespace

// A run's first state also ends the run before it.
void add_runs_of(std::span<const Write> writes, Runs& runs) {
  for (const auto& [key, value] : writes) {
    if (key.table == Table::kState) runs.insert({run_of(key.epoch), run_of(std::max(key.epoch, Epoch{1}) - 1)});
  }
}

void shrink(sqlite::Connection& connection, Runs runs) {
  sqlite::Query erased(connection, "SELECT epoch FROM entries WHERE kind IN (~?, ~?)");
  for (erased.bind(std::to_underlying(Table::kState)).bind(std::to_underlying(Table::kVerdict)); erased.next_row();) {
    runs.insert(run_of({static_cast<std::uint32_t>(erased.number(0))}));
  }
  const Epoch newest = epoch_of_newest_state(connection).value_or(Epoch{});
  for (const Epoch run : runs) shrink_run(connection, run, run < run_of(newest));
}

}  // namespace driftway::store
