// Which of the links that others have dialled may stay, when there are more than a node has room for.
#pragma once

#include "protocol/common/outbox.h"
#include "protocol/peers/peer.h"

namespace driftway {

inline constexpr std::size_t kMostGuests = 128;

void draw_lots(Peer& peer, const Digest& secret);  // The same addresses get the same lots, until the secret changes.

// A key or a seat gives a place to one link, the newest, however many it is proven on.
void assign_places(PeerTable& peers, bool is_member);

std::optional<LinkId> surplus_handshake(const PeerTable& peers);

// A new epoch turns most places into guests. While `is_lingering` they may keep their room, since they may still need
// the last seal.
std::vector<LinkId> surplus_links(const PeerTable& peers, bool is_lingering, Outbox& outbox);

}  // namespace driftway
