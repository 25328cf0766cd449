#include "protocol/peers/go_betweens.h"

#include <ranges>

namespace driftway {

void GoBetweens::enter() {
  closed_at_.reset();
  are_in_use_ = false;
  for (auto& [link, peer] : peers_) note_membership(peer);
}

void GoBetweens::note_membership(Peer& peer) const {
  if (peer.progress) peer.progress->member = peer.says_member && (!peer.seats.empty() || are_in_use_);
}

// Colluders may keep their links and say nothing, so in the end a member asks even if it has links to a quorum.
bool GoBetweens::are_needed() const {
  const Context& context = overlay_.context();
  if (!closed_at_ || !outbox_.due(*closed_at_ + outbox_.timeouts.overdue)) return false;
  if (!overlay_.roles().is_member()) {
    return std::ranges::any_of(std::views::values(peers_), [&](const Peer& peer) {
      return peer.progress && peer.progress->epoch == context.epoch() && peer.progress->needs_dealings;
    });
  }
  Bitmap linked;
  for (const auto& [seat, key] : overlay_.roles().seats) linked.add(seat.value);
  for (const auto& [link, peer] : peers_) {
    if (peer.progress) linked |= peer.seats;
  }
  return linked.count() < context.thresholds.quorum() ||
         (linked.count() < context.keys.size() && outbox_.due(*closed_at_ + outbox_.timeouts.long_overdue));
}

bool GoBetweens::begin(Stage own) {
  if (are_in_use_ || own == Stage::kOpen || own == Stage::kSealed) return false;
  if (!closed_at_) closed_at_ = outbox_.now.steady;
  if (!are_needed()) return false;
  are_in_use_ = true;
  outbox_.count("epochs_with_go_betweens");
  for (auto& [link, peer] : peers_) note_membership(peer);
  return true;
}

}  // namespace driftway
