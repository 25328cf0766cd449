// The options by which a user keeps Tor from some routers, and by which a follower keeps its streams from all others.
#pragma once

#include <functional>
#include <set>

#include "files/tor_consensus.h"

namespace driftway::client {

// Tor's options.
inline constexpr const char* kExcludedExits = "ExcludeExitNodes";
inline constexpr const char* kExcludedRouters = "ExcludeNodes";

// For each router of the consensus, in lower case. Empty if Tor has no map of countries.
using CountriesOfRouters = std::function<std::vector<std::string>()>;

// The fingerprints of those that a value of ExcludeNodes or ExcludeExitNodes names: by fingerprint, nickname, address
// or {country}. This and the next throw Invalid at an item that they do not understand.
std::set<std::string> routers_named_in(std::string_view value, const TorConsensus& consensus,
                                       const CountriesOfRouters& countries);

// Those that a value of ReachableAddresses keeps Tor from dialling.
std::set<std::string> routers_out_of_reach(std::string_view value, const TorConsensus& consensus, bool dials_ipv6);

// Tor consults ExitNodes only when it has no exit in mind, and so not for a `.exit` name, a relay's own address or a
// circuit that exists. It holds every stream against ExcludeExitNodes. So a follower adds its own part to the user's
// value of that, between two fingerprints that no key has.
std::string users_exit_exclusions(std::string_view value);  // Without any such part.
std::string excluding_every_exit();                         // The part for a closed hop.

// The part for a list. It lets only these routers' addresses and ports pass, so it also holds for a router that Tor
// learns of later. Tor tries those one by one, so as many other routers as fit in `most_bytes` are named outright.
std::string excluding_all_exits_but(std::span<const TorRouter* const> listed, const TorConsensus& consensus,
                                    std::size_t most_bytes);
bool lets_an_exit_pass(std::string_view value);  // Then nothing that follows it can close the hop.
bool let_same_exits_pass(std::string_view part, std::string_view other);

}  // namespace driftway::client
