// A choice of relays in Tor's terms.
#pragma once

#include <set>

#include "client/filter.h"
#include "files/tor_consensus.h"

namespace driftway::client {

enum class Hop : std::uint8_t { kEntry, kMiddle, kExit };
std::optional<Hop> hop_named(std::string_view name);  // "entry", "middle" or "exit".

using UnusedRouters = std::map<std::string, std::set<std::string>>;  // Fingerprints, by the option that bars them.

struct TorFilter {
  std::optional<Hop> hop;          // A router must have the flags that Tor wants there.
  std::vector<std::string> flags;  // And all of these, in any letter case.
  std::uint32_t least_bandwidth = 0;
  bool is_dialled_over_ipv6 = false;  // Then a router's IPv6 address, if it has one, must have been timed too.
  UnusedRouters unused;
  std::size_t most_routers = SIZE_MAX;  // Of more, the fastest are kept.
};

WallTime usable_until(const TorConsensus& consensus);  // By Tor itself.

// Keeps the relays that are routers of the consensus and pass the filter, and returns those routers in step with the
// choice's rows. A router must be at the IPv4 address that was timed, or its place is not proven. It is the one whose
// fingerprint is the relay's id, or, if the id is no fingerprint, the fastest at that address.
// Throws a Failure if Tor itself would no longer use the consensus, or if that does not know one of the flags.
std::vector<const TorRouter*> join_consensus(Choice& choice, const Verdict& verdict, const TorConsensus& consensus,
                                             const TorFilter& filter, WallTime now);

// Tor shields its guard by taking the second hop of every onion circuit from a few lasting relays, its vanguards. It
// draws those from all routers, so a torrc for the middle hop has to name others. They follow from this.
struct VanguardDraw {
  Digest secret;
  WallTime time;
};

using TorSettings = std::vector<std::pair<std::string, std::string>>;  // Tor's options, each with its value.

// The settings that allow only these routers at the hop. The last is the hop's own list. No text of a relay's gets in,
// since Tor would take it for a nickname that anybody may have, or for a whole country.
TorSettings tor_settings(Hop hop, std::span<const TorRouter* const> routers = {}, const VanguardDraw& draw = {});

std::string torrc_of(const TorSettings& settings);  // Its lines void earlier ones, but keep the user's exclusions.

// A list that allows nothing, where an empty one would allow everything. Its relays are unverified, and have
// fingerprints that no key has. There are two, because Tor refuses a lone entry relay beside an onion service.
Verdict nobody();

}  // namespace driftway::client
