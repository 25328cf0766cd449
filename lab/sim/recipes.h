// What operators do by docs/operating.md. Each goes only by what its node says, and may take several terms.
#pragma once

#include "lab/sim/faults.h"

namespace driftway::sim {

class Recipes {
 public:
  Recipes(Simulation& simulation, Faults& faults) : simulation_(simulation), faults_(faults) {}

  void join_and_leave(Machine& machine);
  void change_key(Machine& machine);

  // A relay joins on `old_node` while `spare` is down, and moves there once it has a seat.
  void move_to_a_spare(Machine& old_node, Machine& spare);

 private:
  PublicKey add(Machine& machine, HostedRelay relay);
  void leave(Machine& machine, const PublicKey& key);
  void restart(Machine& machine);
  void when(std::function<bool()> holds, std::function<void()> then);  // Unless everything heals first.

  Simulation& simulation_;
  Faults& faults_;
};

}  // namespace driftway::sim
