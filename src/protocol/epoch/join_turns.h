// Two ids that the directory lists can draw the same slot for their joins, and a pool keeps whichever comes first. If
// both asked at once, half of the members would lack the one that the block takes, and fetch it while all wait. So they
// take turns, by their ids. A later one asks only if the slot is still free when an earlier one's request has had time
// to spread.
#pragma once

#include "protocol/common/outbox.h"
#include "roster/directory.h"

namespace driftway {

class JoinTurns {
 public:
  JoinTurns(const Context& context, Outbox& outbox) : context_(context), outbox_(outbox) {}

  void begin_round();                                                // Of asking.
  bool has_come(const std::string& id, const Directory& directory);  // For an id that the roster lacks.
  bool needs_another_round() { return next_turn_ && outbox_.due(*next_turn_); }

 private:
  const Context& context_;
  Outbox& outbox_;
  std::multimap<std::uint32_t, std::string> rivals_;  // By slot, and then by id. Made when a round first needs it.
  std::map<std::string, SteadyTime> turns_;
  std::optional<SteadyTime> next_turn_;
};

}  // namespace driftway
