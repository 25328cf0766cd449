// The fitted part distrusts the newer relays of a small town, since a few lying founders could carry in any number. But
// founders leave. So a small town keeps a place for each, and its oldest other witnesses fill those that are vacant.
// The fitted part takes such an *heir* for a founder. So liars only replace keys that they already had.
#pragma once

#include "rule/dissent.h"

namespace driftway::rule6 {

// By relay: what it remembers of its town's founders.
std::vector<Legacy> next_legacies(const Evidence& evidence);

// By relay: it is a founder or an heir. `records` are those for the next epoch.
std::vector<std::uint8_t> founders_and_heirs(const Evidence& evidence, std::span<const Record> records);

}  // namespace driftway::rule6
