#include "protocol/peers/collectors.h"

namespace driftway {
namespace {

constexpr std::size_t kCollectorsOfAMember = 2;  // So a quorum is served even if a quarter of the seats are silent.

// Every member must see the votes to nullify, since it gives up on a view once f + 1 seats have. Endorsements follow
// the judging, so nothing would hide their extra trip.
bool is_collected(Kind kind) {
  return kind == Kind::kNotarizeVote || kind == Kind::kFinalizeVote || kind == Kind::kOpening;
}

}  // namespace

std::vector<std::uint32_t> collectors_of(const Context& context, Topic topic, std::size_t count) {
  std::vector<std::uint32_t> seats =
      Random(hash_of("collectors", context.state.beacon, topic), "seats").permutation(context.keys.size());
  seats.resize(std::min(seats.size(), count));
  return seats;
}

// With few members it would save little.
std::vector<LinkId> narrowed_to_collectors(const Peers& peers, std::vector<LinkId> members, Topic topic) {
  const std::size_t count = peers.settings().collectors;
  if (!is_collected(topic.kind) || members.size() <= 2 * count || peers.uses_go_betweens()) return members;
  Bitmap drawn;
  for (const std::uint32_t seat : collectors_of(peers.overlay().context(), topic, count)) drawn.add(seat);
  std::erase_if(members, [&](LinkId link) { return (peers.all().at(link).seats & drawn).empty(); });
  return members;
}

// Members differ in their links, so a collector serves even with somewhat fewer than others need to count on it.
std::vector<LinkId> served_as_collector(const Peers& peers, const std::vector<LinkId>& members, Topic topic) {
  const std::size_t count = peers.settings().collectors;
  if (!is_collected(topic.kind) || 2 * members.size() <= 3 * count) return {};
  const std::vector<std::uint32_t> drawn = collectors_of(peers.overlay().context(), topic, count);
  std::vector<LinkId> links;
  for (std::size_t turn = 0; turn < kCollectorsOfAMember; ++turn) {
    for (const LinkId link : members) {
      const Bitmap& seats = peers.all().at(link).seats;
      const Seat collector{drawn[(seats.bound() + turn) % drawn.size()]};
      if (!seats.empty() && peers.overlay().roles().seats.contains(collector) && std::ranges::count(links, link) == 0)
        links.push_back(link);
    }
  }
  return links;
}

}  // namespace driftway
