// The parts of a line in Tor's directory documents.
#pragma once

#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/numbers.h"

namespace driftway {

using TorWords = std::vector<std::string_view>;  // The first is the keyword.

TorWords tor_words_of(std::string_view line);
WallTime tor_time_in(const TorWords& words);     // The date and time after the keyword. Throws Invalid.
Bytes from_tor_base64(std::string_view base64);  // With or without padding. Empty if it is malformed.

}  // namespace driftway
