// The faults that a simulation can suffer. Each undoes itself after its duration.
#pragma once

#include "lab/sim/simulation.h"

namespace driftway::sim {

enum class Loss : std::uint8_t {
  kEmptied,     // A new disk, and --recover.
  kRestored,    // A backup, and --recover.
  kRolledBack,  // A backup, and nobody noticed.
  kDoubted,     // A backup, or a sound disk, whose stamp is wrong.
};

class Faults {
 public:
  explicit Faults(Simulation& simulation) : simulation_(simulation), timeline_(simulation.timeline) {}

  void kill(Machine& machine, Time duration);
  void crash_in_commit(Machine& machine, CrashPoint point, std::uint32_t commits_to_pass, Time duration);
  void pause(Machine& machine, Time duration);
  void fill_disk(Machine& machine, Time duration);
  void cut_all_power(Time duration);
  void lose_disk(Machine& machine, Loss loss, const Disk& backup);
  void vouch_for(Machine& machine);
  void vouch_for_the_loss(Machine& machine);  // As --lost-before-close, in the epoch that its disk has open.
  void take_in(Machine& old_node, std::size_t index, Machine& taker, Time old_node_is_down_for);  // By the manual.

  // Each colluding node gets a twin on every other side.
  void partition(Cut cut, Time duration);
  void flap(const Cut& cut, Time period, Time duration);
  void slow_line(Machine& machine, Time duration);
  void reset_links(Machine& machine);
  void step_clock(Machine& machine, Milliseconds step, Time duration);
  void slow_disk(Machine& machine, Time sync_time, Time duration);
  void slow_jobs(Machine& machine, Time slowest, Time duration);

  void lag(Time duration, std::function<void()> update) {
    undo_after("lagging directory", duration, std::move(update));
  }

  void later(Time delay, std::function<void()> fault);  // Unless everything has healed by then.

  // Undoes every fault now.
  void heal();

  // Honest nodes in two or three groups. `share` is that of the second.
  Cut draw_cut(double share, bool three_sides = false);

 private:
  void undo_after(std::string_view fault, Time duration, std::function<void()> undo);
  void down_for(std::string_view fault, Machine& machine, Time duration);
  void end_partition();

  Simulation& simulation_;
  Timeline& timeline_;
  std::uint64_t faults_ = 0;
  std::map<std::uint64_t, std::function<void()>> undo_;
  std::uint64_t cuts_ = 0;
  std::uint64_t healings_ = 0;
  std::map<std::pair<Host, int>, Machine*> twins_;
};

// After heal(): all honest nodes agree within two minutes on every epoch that was due, and the next whole epoch passes
// demand_completeness. Some epochs later no node abstains, lacks an epoch or waits for a roster change.
// Throws Violation.
void demand_recovery(Simulation& simulation);

}  // namespace driftway::sim
