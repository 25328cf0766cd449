// The table: what clients choose relays by, without the verdict's diagnostics, so that little of it changes in an hour.
//
// It never states more than its epoch's verdict. A verified relay's margin is the least, and its possible countries are
// all, that it has had since its last fresh start. Other relays have no country ruled out. Status, reason, `since`,
// `within_km` and `basis` are the verdict's own: clients rank a country's relays by the last two, so lowering an honest
// relay's could put a liar first.
#pragma once

#include "log/verdict.h"
#include "roster/entry.h"
#include "roster/upgrade.h"

namespace driftway {

// Each relay starts afresh once in so many epochs, and its key says in which.
inline constexpr std::uint32_t kEpochsBetweenFreshStarts = 12;

// `roster` and `rules` are those of the verdict's epoch. Throws Invalid if the rows are not in step.
Verdict table_of(Verdict verdict, const Roster& roster, RuleVersion rules);

// Keeps in the roster what the next epoch's table is steadied against.
void remember_table(Roster& roster, Verdict table);

// Forgets what must not steady the table of `epoch`, whose roster this is: all of a relay that starts afresh in it,
// whatever then becomes of that epoch, and all that was stated of another key or claim. `before` is the last roster.
void expire_stated(Roster& roster, const Roster& before, Epoch epoch);

}  // namespace driftway
