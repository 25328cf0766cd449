// The part of Peers that lets nodes without a seat carry the members' lists, votes and blocks, where no quorum of
// members can link in any other way. Such a go-between says that it is a member, proves no seat, and so counts for
// nothing: all that it carries is signed. Nobody is one, or is taken for one, before its own epoch is overdue.
#include "protocol/peers/peers.h"

namespace driftway {

void Peers::note_membership(Peer& peer) const {
  if (peer.progress) peer.progress->member = peer.says_member && (!peer.seats.empty() || uses_go_betweens_);
}

// Colluders may keep their links and say nothing, so in the end a member asks even if it has links to a quorum.
bool Peers::needs_go_betweens() const {
  const Context& context = overlay_.context();
  if (!closed_at_ || !outbox_.due(*closed_at_ + outbox_.timeouts.overdue)) return false;
  if (!overlay_.roles().is_member()) {
    return !where([&](const Progress& theirs) {
              return theirs.epoch == context.epoch() && theirs.needs_dealings;
            }).empty();
  }
  Bitmap linked;
  for (const auto& [seat, key] : overlay_.roles().seats) linked.add(seat.value);
  for (const auto& [link, peer] : peers_) {
    if (peer.progress) linked |= peer.seats;
  }
  return linked.count() < context.thresholds.quorum() ||
         (linked.count() < context.keys.size() && outbox_.due(*closed_at_ + outbox_.timeouts.long_overdue));
}

bool Peers::begin_to_use_go_betweens(Stage own) {
  if (uses_go_betweens_ || own == Stage::kOpen || own == Stage::kSealed) return false;
  if (!closed_at_) closed_at_ = outbox_.now.steady;
  if (!needs_go_betweens()) return false;
  uses_go_betweens_ = true;
  outbox_.count("epochs_with_go_betweens");
  for (auto& [link, peer] : peers_) note_membership(peer);
  maintain_at_ = {};
  return true;
}

}  // namespace driftway
