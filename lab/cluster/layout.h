// What follows from a plan: the truth, which node hosts which relay, and where each listens.
#pragma once

#include <map>

#include "lab/cluster/plan.h"
#include "lab/world/scenario.h"
#include "roster/entry.h"

namespace driftway::lab {

struct Machine {
  IpAddress ip;
  std::vector<IpAddress> more_ips;
  std::vector<std::uint32_t> relays;   // Never empty. For its links, the machine stands where the first one does.
  std::vector<std::uint32_t> joiners;  // Numbered after the founders. Each stands beside one of those: see relay_at.
  bool colludes = false;               // Colluders have machines of their own, unless there is only one.
  bool is_lost = false;                // By the plan's loss, at its time.
  double line_mbit = 0;
};

// A relay's index is the same in the scenario and in the roster.
class Layout {
 public:
  explicit Layout(Plan plan);  // Throws Error if the plan cannot be laid out.

  const Plan& plan() const { return plan_; }
  // Who colludes, and every claim, are the same in all epochs.
  const Scenario& scenario(Epoch epoch = {}) const { return std::prev(scenarios_.upper_bound(epoch))->second; }
  const Machine& machine(NodeIndex node) const;  // Throws Error if there is none.

  Endpoint peer_endpoint(NodeIndex node) const { return endpoint(node, 0); }
  Endpoint public_http(NodeIndex node) const { return endpoint(node, 1); }
  Endpoint local_http(NodeIndex node) const;
  Endpoint calibration_endpoint(NodeIndex node) const { return endpoint(node, 3); }
  // If the plan has a restart, the first machine that is not lost is also the maintainer's, and serves the directory.
  NodeIndex maintainer() const;
  std::string directory_url() const;
  Description description(NodeIndex node, std::size_t place) const;  // Of its relays, and then its joiners.

  std::optional<NodeIndex> node_at(const IpAddress& ip) const;
  // Ports after those of a machine's founders start over, so a relay that joins there stands beside a founder.
  std::optional<std::uint32_t> relay_at(const Endpoint& probe_endpoint) const;

  // The nodes that are killed, besides the leader, at one of the plan's moments of an epoch.
  std::vector<NodeIndex> victims(Epoch epoch, std::size_t moment) const;
  std::vector<std::uint32_t> relays_on(bool Machine::* kind) const;
  Scenario truth_in(Epoch epoch) const;  // The scenario, in which the lost are dark while they are down.

 private:
  Endpoint endpoint(NodeIndex node, std::size_t port_offset) const;
  void place_relays();
  void place_joiners();
  void choose_the_lost();
  void fit_lines();

  Plan plan_;
  std::map<Epoch, Scenario> scenarios_;
  std::vector<Machine> machines_;
  std::map<IpAddress, NodeIndex> by_ip_;
};

}  // namespace driftway::lab
