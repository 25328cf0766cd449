// Versions 1 to 3 of the rules, in the form in which the log calls them. No node links this.
#pragma once

#include "log/rules.h"

namespace driftway {

std::vector<Rules> retired_rules();  // From version 1 up.
RuleBook every_version();            // Those, and all that this release runs.

}  // namespace driftway
