// Reads a "details" document of Onionoo, the Tor Project's service that describes relays in JSON.
#pragma once

#include "files/tor_consensus.h"

namespace driftway {

inline constexpr std::size_t kLargestOnionooBytes = 128 << 20;

// The consensus that the document describes: its running relays, with only their fingerprints and addresses, and when
// it became valid. Throws an Error that names the file if it is no such document, is cut short, or is one page of
// several.
TorConsensus parse_onionoo_details(std::string_view text, std::string_view name);

}  // namespace driftway
