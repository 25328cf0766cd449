#pragma once

#include "protocol/epoch/roster_changes.h"

namespace driftway {

// Under versions 1 and 2 of the rules the leader picks a block's roster changes, and members judge whether it was fair.
class PickedChanges final : public RosterChanges {
 public:
  using RosterChanges::RosterChanges;

  Bitmap name_in(List& list) const override;
  std::optional<std::vector<Part>> leaders_pick(const Inclusion& inclusion) const override;
  // The changes that the pool has by then are timely: gossip brings them to every leader.
  void note_timely_by(SteadyTime time) override;
  // Whether it lacks a timely change that its lists permit, though it has room or holds a younger one.
  bool is_unfair(const Block& block, View view) const override;

 private:
  std::optional<Bitmap> timely_;
};

}  // namespace driftway
