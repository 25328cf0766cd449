// The door to the frozen versions of the rules.
#pragma once

#include "log/rules.h"

namespace driftway {

std::vector<Rules> old_rules();  // From version 1 up.

// What today's rule makes of the standing that one of those left. Empty if today's rule left it.
std::optional<rule3::Standing> carried_over(const KeptStanding& kept);

}  // namespace driftway
