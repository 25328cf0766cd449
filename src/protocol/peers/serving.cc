#include "protocol/peers/serving.h"

#include <ranges>

namespace driftway {
namespace {

constexpr std::size_t kCongestionCharge = 16;

// Honest nodes dial their first few draws, with one key. Colluders may use all the draws of all their keys.
bool has_late_place(const Peer& peer) { return peer.place > kNeighbours; }

}  // namespace

void Serving::admit(Peer& dialler, SteadyTime now) const {
  if (!everyone_.available(now)) dialler.allowance.exhaust(now);  // Or reconnecting would renew it.
}

void Serving::charge(LinkId link, std::size_t bytes, SteadyTime now) {
  const bool congested = !everyone_.available(now);
  Peer& peer = peers_.at(link);
  // Guests cost nothing, and late places little, so under load all of either kind together get what one link would.
  const auto shares = [&](const Peer& other) {
    return other.is_guest() == peer.is_guest() && has_late_place(other) == has_late_place(peer) &&
           (&other == &peer || (other.progress && other.allowance.is_in_use(now)));
  };
  const bool is_shared = congested && (peer.is_guest() || has_late_place(peer));
  const std::size_t sharers = is_shared ? std::ranges::count_if(std::views::values(peers_), shares) : 0;
  peer.allowance.spend(now, congested ? bytes * std::max(kCongestionCharge, sharers) : bytes);
  if (!congested) everyone_.spend(now, bytes);
}

}  // namespace driftway
