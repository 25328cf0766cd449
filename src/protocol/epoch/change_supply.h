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

  // From now on it looks for the changes that these lists make due. It alone reads the lists.
  void aim_at(const Inclusion& inclusion, const std::vector<Part>& lists);
  // The block's changes. Empty while one is lacking, which is then asked for.
  std::optional<std::vector<Part>> gather();
  void offer(const Part& change);  // Throws Invalid.

  // How many of its changes were asked for, and have not come.
  std::size_t lacking_of(const List& list) const;
  std::size_t lacking() const { return lacking_.size(); }

 private:
  const Part* find(const ChangeName& name) const;
  void take_what_has_come();
  void ask_for_the_rest();

  const Context& context_;
  Outbox& outbox_;
  const Peers& peers_;
  const Pool& pool_;
  const Gossip& gossip_;
  std::map<std::uint32_t, Part> found_;              // By slot, of those that are due.
  std::map<ChangeName, std::vector<Seat>> awaited_;  // The others, each with the seats that name it.
  std::set<ChangeName> lacking_;                     // Also of earlier aims.
  std::map<ChangeName, Part> fetched_;
  SteadyTime ask_at_;
};

}  // namespace driftway
