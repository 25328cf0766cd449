// How versions 1 and 2 of the rules steady the clients' table: a verified relay's margin is the least, and its
// countries are all, that it has had since its last fresh start.
#pragma once

#include "audit/finding.h"
#include "roster/entry.h"

namespace driftway::rule2 {

// Each relay starts afresh once in so many epochs, and its key says in which.
inline constexpr std::uint32_t kEpochsBetweenFreshStarts = 12;

void steady(Finding& verified, const Relay& relay, Epoch epoch, RuleVersion rules);

void remember_finding(Relay& relay, Finding verified, Epoch epoch, RuleVersion rules);

// Forgets all of the relays that start afresh in `epoch`, whatever then becomes of that epoch.
void start_afresh(Roster& roster, Epoch epoch);

}  // namespace driftway::rule2
