#pragma once

#include "log/inclusion.h"
#include "protocol/peers/gossip.h"

namespace driftway {

// Finds a leader the roster changes that are due. Gossip alone would not: the pool may have another request in the
// slot, or the leader's own directory may not back the change. So it asks members whose lists name it.
class ChangeSupply {
 public:
  ChangeSupply(const Context& context, Outbox& outbox, const Peers& peers, const Pool& pool, const Gossip& gossip)
      : context_(context), outbox_(outbox), peers_(peers), pool_(pool), gossip_(gossip) {}

  // The block's changes. Empty while one is lacking, which is then asked for.
  std::optional<std::vector<Part>> gather(const Inclusion& inclusion, const std::vector<Part>& lists);
  void offer(const Part& change);  // Throws Invalid.

  // How many of its changes were asked for, and have not come.
  std::size_t lacking_of(const List& list) const;

 private:
  const Part* find(const ChangeName& name) const;
  void ask_for(const std::set<ChangeName>& names, const std::vector<Part>& lists);

  const Context& context_;
  Outbox& outbox_;
  const Peers& peers_;
  const Pool& pool_;
  const Gossip& gossip_;
  std::set<ChangeName> lacking_;
  std::map<ChangeName, Part> fetched_;
  SteadyTime ask_at_;
};

}  // namespace driftway
