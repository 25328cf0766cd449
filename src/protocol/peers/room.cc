#include "protocol/peers/room.h"

#include <ranges>

namespace driftway {
namespace {

constexpr std::size_t kMostGuests = 128;
constexpr std::size_t kMostHandshakes = 256;
constexpr std::size_t kMostPlaces = 576;  // With the guests and the handshakes, fewer than the listener takes.

std::vector<LinkId> inbound_where(const PeerTable& peers, bool (*holds)(const Peer&)) {
  std::vector<LinkId> links;
  for (const auto& [link, peer] : peers) {
    if (!peer.dialled && holds(peer)) links.push_back(link);
  }
  return links;
}

// Those of the links that come from the providers with the most of them, in the same order.
std::vector<LinkId> most_crowded(const PeerTable& peers, std::span<const LinkId> links) {
  std::map<IpAddress, std::size_t> counts;
  std::size_t most = 0;
  for (const LinkId link : links) most = std::max(most, ++counts[peers.at(link).provider]);
  std::vector<LinkId> crowded;
  std::ranges::copy_if(links, std::back_inserter(crowded),
                       [&](LinkId link) { return counts.at(peers.at(link).provider) == most; });
  return crowded;
}

}  // namespace

void assign_places(PeerTable& peers, bool is_member) {
  std::set<PublicKey> keys;
  Bitmap seats;
  for (auto& [link, peer] : std::views::reverse(peers)) {
    if (peer.dialled) continue;
    peer.place = peer.key && keys.insert(*peer.key).second ? peer.drawn_place : std::nullopt;
    if (is_member && !(peer.seats - seats).empty()) peer.place = 0;
    seats |= peer.seats;
  }
}

std::optional<LinkId> surplus_handshake(const PeerTable& peers) {
  const std::vector<LinkId> links = inbound_where(peers, [](const Peer& peer) { return !peer.progress; });
  return links.size() > kMostHandshakes ? std::optional(most_crowded(peers, links).front()) : std::nullopt;
}

// Of places, the latest draw goes. Of guests, neither relays nor the keyless can crowd out the other kind. The older
// half of a kind stays, so a flood breaks no link that was there before it. Of the rest, one from the provider with the
// most goes, at random, so a flood that came first keeps out only its own providers' nodes.
std::vector<LinkId> surplus_links(const PeerTable& peers, bool is_lingering, Outbox& outbox) {
  std::vector<LinkId> surplus;
  std::vector<LinkId> placed = inbound_where(peers, [](const Peer& peer) { return peer.progress && peer.place; });
  std::ranges::sort(placed, {}, [&](LinkId link) { return std::pair(*peers.at(link).place, link); });
  for (; placed.size() > kMostPlaces; placed.pop_back()) {
    outbox.count("places_turned_away");
    surplus.push_back(placed.back());
  }
  const std::size_t most_guests = kMostGuests + (is_lingering ? kMostPlaces - placed.size() : 0);
  std::vector<LinkId> relays =
      inbound_where(peers, [](const Peer& peer) { return peer.progress && !peer.place && peer.is_relay; });
  std::vector<LinkId> others =
      inbound_where(peers, [](const Peer& peer) { return peer.progress && !peer.place && !peer.is_relay; });
  while (relays.size() + others.size() > most_guests) {
    outbox.count("guests_turned_away");
    std::vector<LinkId>& guests = relays.size() > others.size() ? relays : others;
    const std::vector<LinkId> crowded = most_crowded(peers, std::span(guests).subspan(guests.size() / 2));
    surplus.push_back(crowded[outbox.random.below(crowded.size())]);
    std::erase(guests, surplus.back());
  }
  return surplus;
}

}  // namespace driftway
