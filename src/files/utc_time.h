#pragma once

#include <string>
#include <string_view>

#include "base/numbers.h"

namespace driftway {

// "2027-03-01" or "2027-03-01T12:00:00Z". Throws Invalid at any other form, since 01/03/2027 has two readings.
WallTime parse_utc(std::string_view text);
std::string utc_text(WallTime time);  // The second form.

}  // namespace driftway
