// Lets nodes without a seat carry the members' lists, votes and blocks, where no quorum of members can link in any
// other way. Such a go-between says that it is a member, proves no seat, and so counts for nothing: all that it carries
// is signed. Nobody is one, or is taken for one, before its own epoch is overdue.
#pragma once

#include "protocol/peers/overlay.h"
#include "protocol/peers/peer.h"

namespace driftway {

class GoBetweens {
 public:
  GoBetweens(Outbox& outbox, const Overlay& overlay, PeerTable& peers)
      : outbox_(outbox), overlay_(overlay), peers_(peers) {}

  void enter();  // A new epoch, once the peers' seats are known.

  bool begin(Stage own);  // For every step. Says whether their use has begun in this one.
  bool are_in_use() const { return are_in_use_; }

  void note_membership(Peer& peer) const;  // Whenever its seats or its progress have changed.

 private:
  bool are_needed() const;

  Outbox& outbox_;
  const Overlay& overlay_;
  PeerTable& peers_;
  std::optional<SteadyTime> closed_at_;
  bool are_in_use_ = false;
};

}  // namespace driftway
