// The table: what clients choose relays by, without the verdict's diagnostics, so that little of it changes in an hour.
//
// It never states more than its epoch's verdict, and it may state less. A low margin or a possible country is a doubt.
// A doubt that two of the last kEpochsOfDoubt epochs raised stays in a verified relay's row, so one lucky hour does not
// clear a liar. One that was raised once is gone in the next epoch, so one bad hour costs an honest relay only that
// hour. Other relays have no country ruled out. Status, reason, `since`, `within_km` and `basis` are the verdict's own:
// clients rank a country's relays by the last two, so lowering an honest relay's could put a liar first.
#pragma once

#include "log/verdict.h"
#include "roster/entry.h"
#include "roster/upgrade.h"

namespace driftway {

// `roster` and `rules` are those of the verdict's epoch. Throws Invalid if the rows are not in step.
Verdict table_of(Verdict verdict, const Roster& roster, RuleVersion rules);

// Keeps in the roster what later tables are steadied against. It is for every epoch, complete or not.
void remember_findings(Roster& roster, const Verdict& verdict, RuleVersion rules);

// Forgets all that was found of another key or claim. `roster` is that of `epoch`, and `before` the last one.
void expire_stated(Roster& roster, const Roster& before, Epoch epoch);

}  // namespace driftway
