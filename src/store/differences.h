// Little of a state or a verdict changes in an epoch, so most are stored as their differences from a later one.
//
// Epochs are cut into runs. The last state that the store holds of a run is whole, and each other rests on the next.
// Verdicts differ alike however far apart they are, so once a run has ended they all rest on its last.
// Readers see no change. Epochs of versions 1 and 2 stay whole, as their releases stored them.
#pragma once

#include <set>

#include "store/entries.h"

namespace driftway::store {

inline constexpr std::uint32_t kEpochsInARun = 24;

using Runs = std::set<Epoch>;  // By their first epochs.

void add_runs_of(std::span<const Write> writes, Runs& runs);  // Those that `shrink` should look at next.

// Inside a transaction. It also takes the runs that have erased values, on which nothing rests afterwards.
void shrink(sqlite::Connection& connection, Runs runs);

}  // namespace driftway::store
