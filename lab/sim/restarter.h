// The person who restarts a stalled log, and the nodes' polls by which the record reaches them.
#pragma once

#include <ranges>

#include "lab/sim/simulation.h"

namespace driftway::sim {

class Restarter {
 public:
  explicit Restarter(Simulation& simulation) : simulation_(simulation) {}

  // The honest nodes that run, on that side of any cut.
  std::vector<Machine*> nodes_on(int side) const;

  // By what those nodes and the colluders that run say of themselves. Empty if none has an epoch that can be restarted.
  std::optional<RestartRecord> propose(int side = 0) const;

  // Each is asked at its next poll, and at every later one until it is given another record.
  void publish(const RestartRecord& record, const std::vector<Machine*>& nodes);
  void withdraw() { std::ranges::fill(std::views::values(published_), std::nullopt); }

  // The one command. Runs until each honest node on side 0 has a complete verdict of the new committee, and throws
  // Violation if that takes over two epochs.
  RestartRecord restart();

 private:
  void poll(Machine& machine);

  Simulation& simulation_;
  std::map<Host, std::optional<RestartRecord>> published_;
};

}  // namespace driftway::sim
