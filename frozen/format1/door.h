// All that today's node knows of format 1, which release 0.1.0 wrote. Its structures pass through here only as bytes.
// Everything here throws Invalid at what is malformed or not genuine.
#pragma once

#include "log/term.h"

namespace driftway::format1 {

inline constexpr std::uint8_t kFormat = 1;

inline bool is_genesis(ByteView file) { return !file.empty() && file.front() == kFormat; }

NetworkId network_ended_in(ByteView ending);  // See log/earlier_logs.h. It may be of any format.

// Reads a block that has no reports, and returns what encodes it with them.
std::function<Bytes(std::vector<Part>)> read_block_without_reports(Reader& reader);

KeptStanding read_standing(Reader& reader);

}  // namespace driftway::format1
