// A whole network in one thread. The same shape and seed give the same run, to the byte.
//
// The promises that hold at all times are checked as it runs: any method that advances time throws Violation.
#pragma once

#include "lab/sim/checker.h"
#include "lab/sim/latest_watch.h"
#include "lab/sim/promise_watch.h"
#include "lab/sim/signature_memo.h"

namespace driftway::sim {

inline constexpr Seconds kTimeToHeal{120};
inline constexpr Seconds kMoreThanSkew{5};

// So many seats or regulars lack their tickets that the log must wait, and every member says so.
struct Paused : std::exception {};

class Simulation final : private Surroundings {
 public:
  Simulation(const Shape& its_shape, std::uint64_t seed);  // Every node is started.

  Machine& add_machine(Installation installation);  // With a new store. It is not started.
  std::vector<Machine*> honest_machines();

  void run_for(Time duration);
  bool run_until(const std::function<bool()>& holds, Time at_most);  // Asks a few times a second.

  // Like `run_until`, for what is owed unless the log must pause. Throws Paused if it must.
  bool progresses_until(const std::function<bool()>& holds, Time at_most);

  // The open epoch's logged close, unless no quorum opened it on clocks that were not slow: it then runs its planned
  // length.
  Time close_is_due_at() const;
  // Whatever close wrong clocks have put into the log, the open epoch may not take more than two lengths from now.
  Time time_to_close() const;

  // Until every honest node that is running has sealed the open epoch, `count` times over.
  void run_epochs(std::uint32_t count);

  // Whether every honest node that is running has sealed the epoch.
  bool all_sealed(Epoch epoch);

  // A fault is at work for this long. The promises that need a working network are not owed until it has settled.
  void disturb(Time duration);
  bool was_calm_since(Time time) const { return calm_from_ <= time; }
  bool has_working_quorum();  // Of honest seats that are running and voting, and of honest regulars.

  const Shape shape;
  Timeline timeline;
  Population population;
  Fabric fabric;
  ReferenceLog reference;
  Checker checker;
  PromiseWatch promises{timeline, population, reference};
  std::deque<Machine> machines;

  // Hooks, for clients and colluders.
  std::function<std::unique_ptr<Protocol>(Machine&, std::unique_ptr<Protocol>)> corruption;
  std::function<void(Machine&, ProbeResults&)> on_results;  // May take some away from the node.
  std::function<void(Machine&, const Bytes&)> on_sent;      // Called within the node's step.
  std::function<void(Machine&, Epoch)> on_sealed;           // Called after the honest node's step.
  std::function<void()> on_new_epoch;                       // Called within the step that first seals the last.

 private:
  std::unique_ptr<Protocol> corrupt(Machine& machine, std::unique_ptr<Protocol> honest) override;
  ProbeResults probe(Machine& machine, const ProbePlan& plan) override;
  void on_outcome(Machine& machine, std::span<const Write> writes) override;
  void on_commit(Machine& machine, std::span<const Write> writes) override;
  void on_send(Machine& machine, const Bytes& message) override;
  void on_invalid_message(Machine& machine, LinkId link) override;

  Time calm_from_{};
  SignatureMemo memo_;
  LatestWatch latest_watch_{timeline, reference, machines};
};

}  // namespace driftway::sim
