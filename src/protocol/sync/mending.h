// Fetches again the old seals and decisions that have rotted on this node's disk. Every node keeps those for ever, and
// no client or new node gets past a term whose last seal it cannot have.
#pragma once

#include "protocol/common/local_state.h"
#include "protocol/sync/backfill.h"

namespace driftway {

class Mending {
 public:
  Mending(const LocalState& local, Outbox& outbox, Peers& peers) : local_(local), outbox_(outbox), peers_(peers) {}

  // It passes over values of other kinds, and forgets one that no peer supplies until it is told of it again.
  void on_rot(const Key& key);
  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.
  void advance(const Keepers& keepers);

 private:
  bool can_read(const Key& key) const;
  void begin_next();

  const LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  std::set<Key> waiting_;
  Key at_hand_;  // Or the last that was, so that each gets its turn.
  std::optional<Backfill> fetch_;
  SteadyTime next_turn_at_;
};

}  // namespace driftway
