// Merges the nodes' records, and checks them against the promises.
#pragma once

#include "lab/cluster/layout.h"
#include "lab/cluster/record.h"

namespace driftway::lab {

inline constexpr double kMostEpochsToRestart = 2;  // The promise: from the command to a complete verdict.

struct EpochSummary {
  std::uint32_t epoch = 0;
  std::uint32_t nodes = 0;  // That served it.
  bool identical = true;    // Their verdicts and their blocks. The next nine are the first node's.
  std::string verdict;
  std::string block;
  bool complete = false;
  std::uint32_t reports_saved = 0;
  std::uint32_t view = 0;
  std::uint32_t lost_seats = 0;
  std::uint32_t colluding_seats = 0;
  Accuracy accuracy;
  std::uint32_t dead_addresses = 0;
  Accuracy in_process;  // What the same plot gives without packets, and with other beacons.
  Spread probe_error_ms;
  double least_probe_error_ms = 0;    // Below zero, an answer came sooner than the world allows.
  Spread wait_seconds;                // Of the nodes that were up from the close on.
  double longest_wait_seconds = 0;    // Of any node.
  double since_loss_seconds = 0;      // Until the last node served it.
  std::vector<StepsMs> seated_steps;  // Of the nodes that were up, as is the next.
  std::vector<StepsMs> unseated_steps;
  std::uint64_t downloads = 0;
  std::uint64_t failed_downloads = 0;
  Spread download_ms;
};

struct NodeSummary {
  NodeIndex node = 0;
  std::size_t relays = 0;
  bool colludes = false;
  double line_mbit = 0;
  std::uint32_t restarts = 0;
  std::uint32_t seated_epochs = 0;
  double cpu_seconds = 0;  // In a measured epoch, on average, as is the next.
  double traffic_mb = 0;
  double peak_memory_mb = 0;
  Spread probe_error_ms;
};

struct Summary {
  std::vector<EpochSummary> epochs;  // The measured ones that any node served.
  std::vector<NodeSummary> nodes;
  std::uint32_t restarts = 0;
  std::uint32_t kills = 0;
  std::uint32_t leader_kills = 0;
  double recovery_seconds = 0;      // From the return of the lost until every node served the epoch that they left.
  double restart_seconds = 0;       // From the planned command until every node served the next complete verdict.
  std::vector<std::string> broken;  // Empty if every promise held.
};

// Faults that came from outside the plan. They never excuse a disagreement or a false claim accepted.
struct Excuses {
  std::vector<std::uint32_t> partitioned_epochs;  // May be late, incomplete, or short of honest relays.
  std::vector<NodeIndex> lost_nodes;              // May have no record, or an unfinished one.
};

EpochSummary summarize_epoch(const Plan& plan, std::size_t place, std::span<const NodeRecord> records);
std::vector<std::string> broken_in(const Plan& plan, const EpochSummary& epoch, bool partitioned = false);
Summary summarize(const Layout& layout, std::span<const NodeRecord> records, Excuses excuses = {});

}  // namespace driftway::lab
