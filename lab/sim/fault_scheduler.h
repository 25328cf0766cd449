// Draws faults, and aims most of them at the few seconds after a close, when everything is decided.
#pragma once

#include "lab/sim/recipes.h"
#include "lab/sim/senders.h"

namespace driftway::sim {

class FaultScheduler {
 public:
  FaultScheduler(Simulation& simulation, Faults& faults, Senders& senders);

  void rage(Time duration);  // Runs the simulation. The faults are not healed.

 private:
  void strike();
  Time draw_duration();
  void partition();
  void turbulence();
  void crash_many();
  void step_many_clocks();
  bool is_recovering(const Machine& machine) const;
  bool can_afford_loss_of(const Machine& machine) const;
  void lose_many_disks();
  void remount_many();
  void lose_disk(Machine& machine);
  void move_first_node();
  void change_roster(Machine& machine);
  void take_in(Machine& taker, bool is_a_spare);

  Simulation& simulation_;
  Timeline& timeline_;
  Dice& dice_;
  Faults& faults_;
  Senders& senders_;
  Recipes recipes_{simulation_, faults_};
  std::vector<std::function<void(Machine&)>> kinds_;  // Each run has only some, so that rare mixtures come up.
  std::map<Host, Disk> backups_;
  std::set<Host> forgetful_;  // Their relays count against f, with the colluders', for the whole run.
  std::size_t spare_faults_;
};

}  // namespace driftway::sim
