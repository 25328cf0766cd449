#include "protocol/peers/room.h"

#include <ranges>

#include "base/provider.h"

namespace driftway {
namespace {

constexpr std::size_t kMostHandshakes = 256;
constexpr std::size_t kMostPlaces = 576;  // With the guests and the handshakes, fewer than the listener takes.

std::vector<LinkId> inbound_where(const PeerTable& peers, bool (*holds)(const Peer&)) {
  std::vector<LinkId> links;
  for (const auto& [link, peer] : peers) {
    if (!peer.dialled && holds(peer)) links.push_back(link);
  }
  return links;
}

// Takes out the half that have the best lots, and leaves the rest in order. Providers take turns, each with its sources
// in the order of their lots, and a source has one turn, for its oldest link. So dialling more often wins nothing.
std::vector<LinkId> without_the_lucky(const PeerTable& peers, std::span<const LinkId> links) {
  std::map<std::pair<std::uint64_t, std::uint64_t>, LinkId> by_source;
  for (const LinkId link : links)
    by_source.try_emplace({peers.at(link).providers_lot, peers.at(link).sources_lot}, link);
  std::map<std::uint64_t, std::size_t> turns_taken;
  std::vector<std::tuple<std::size_t, std::uint64_t, LinkId>> turns;
  turns.reserve(by_source.size());
  for (const auto& [lots, link] : by_source) turns.emplace_back(turns_taken[lots.first]++, lots.first, link);
  std::ranges::sort(turns);
  std::vector<LinkId> rest(links.begin(), links.end());
  for (const auto& [turn, lot, link] : turns | std::views::take(links.size() / 2)) std::erase(rest, link);
  return rest;
}

// Those of the unlucky whose providers have the most of the links, in the same order.
std::vector<LinkId> first_to_go(const PeerTable& peers, std::span<const LinkId> links) {
  std::map<std::uint64_t, std::size_t> counts;
  for (const LinkId link : links) ++counts[peers.at(link).providers_lot];
  const auto crowd_of = [&](LinkId link) { return counts.at(peers.at(link).providers_lot); };
  std::vector<LinkId> unlucky = without_the_lucky(peers, links);
  const std::size_t most = std::ranges::max(std::views::transform(unlucky, crowd_of));
  std::erase_if(unlucky, [&](LinkId link) { return crowd_of(link) < most; });
  return unlucky;
}

}  // namespace

void draw_lots(Peer& peer, const Digest& secret) {
  const auto lot_of = [&](const IpAddress& ip) {
    return Reader(hash_of("room", secret, ip).bytes).get<std::uint64_t>();
  };
  peer.providers_lot = lot_of(provider_of(peer.from));
  peer.sources_lot = lot_of(source_of(peer.from));
}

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
  if (links.size() <= kMostHandshakes) return std::nullopt;
  return first_to_go(peers, links).front();
}

// Of places, the latest draw goes. Of guests, neither relays nor the keyless can crowd out the other kind. The older
// half of a kind stays, so a flood breaks no link that was there before it. So do the lucky among the rest, so a flood
// takes only its addresses' share however fast it dials. Of the last quarter, one from the provider with the most goes,
// at random, so an unlucky node is still served while the flood is slow or comes from few providers.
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
    const std::vector<LinkId> crowded = first_to_go(peers, std::span(guests).subspan(guests.size() / 2));
    surplus.push_back(crowded[outbox.random.below(crowded.size())]);
    std::erase(guests, surplus.back());
  }
  return surplus;
}

}  // namespace driftway
