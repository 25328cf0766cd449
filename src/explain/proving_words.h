// How a claim fared under version 5 of the rule, in plain English. Each takes an account that has `proving`.
#pragma once

#include "explain/words.h"

namespace driftway::narration {

void answer_by_proving(const Account& account, Words& words);  // The finding, its cause, and what to do about it.
void tell_location(const Account& account, Words& words);      // What a refusal does and does not show.
void tell_of_proving(const Account& account, Words& words);    // The witnesses, their times, and its town.

}  // namespace driftway::narration
