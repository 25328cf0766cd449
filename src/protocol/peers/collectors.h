// Spares a member that is judging the rounds in which every member sends to every other. For each round the beacon
// draws a few seats as its *collectors*, and such a member sends its vote or opening only to those. A collector that
// has enough of them passes the result on to its share of the members. That takes a trip more, which the judging hides.
//
// Collectors are trusted with nothing, since all that they pass on is signed. Gossip still spreads every item and
// certificate, so a member whose collectors fail it only waits longer.
#pragma once

#include "protocol/peers/peers.h"

namespace driftway {

std::vector<std::uint32_t> collectors_of(const Context& context, Topic topic, std::size_t count);  // Their seats.

// Those of `members` that need this node's own items on the topic, if it has time for the extra trip.
std::vector<LinkId> narrowed_to_collectors(const Peers& peers, std::vector<LinkId> members, Topic topic);

// Those of `members` that count on this node for the result of the topic's round.
std::vector<LinkId> served_as_collector(const Peers& peers, const std::vector<LinkId>& members, Topic topic);

}  // namespace driftway
