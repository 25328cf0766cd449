// The nodes that sealed data names as mirrors, and the order in which a client asks them.
#pragma once

#include "base/random.h"
#include "log/verdict.h"
#include "roster/entry.h"

namespace driftway::client {

struct MirrorAddress {
  Addresses addresses;
  std::uint16_t port = 0;

  auto operator<=>(const MirrorAddress&) const = default;
};

// Of verified relays only, so the directory lists each address, and the relay's key has answered probes there.
std::vector<MirrorAddress> mirrors_of(const Verdict& verdict);
std::vector<MirrorAddress> mirrors_of(const Roster& founders);

// A verdict lists only the addresses whose location is proven, but a mirror serves at its other one too. So one that
// is named with a single address keeps the second with which it was known. `known` has the latest first.
std::vector<MirrorAddress> with_second_addresses(std::vector<MirrorAddress> named,
                                                 std::span<const MirrorAddress> known);

// The verdict's mirrors, and those of the `known` that have two addresses and are still enrolled, verified or not.
std::vector<MirrorAddress> mirrors_to_hand_on(const Verdict& verdict, std::span<const MirrorAddress> known);

// As many ADDRESS:PORT as one refresh may need. No address block (IPv4 /24, IPv6 /48) is likelier to come first than
// a lone mirror, and none comes twice before all have come once, so more keys, ports or neighbouring addresses win no
// more clients. A mirror's second address, if it has one, follows all the first ones. A few of the `former` come last.
std::vector<std::string> draw_mirrors(std::span<const MirrorAddress> mirrors, Random& random,
                                      std::span<const MirrorAddress> former = {});

}  // namespace driftway::client
