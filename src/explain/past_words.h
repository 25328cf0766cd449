// What version 3 of the rule remembers of a relay, in plain English.
#pragma once

#include "explain/words.h"

namespace driftway {

// Whether it has moved, and whether its region has a fault or its town an outage.
void tell_of_changes(const Account& account, Words& words);

// What it still lacks to be a witness.
void tell_of_probation(const Account& account, Words& words);

}  // namespace driftway
