// The three ways to run a plan or a part of it. Each prints as it goes, and throws Error if a promise was broken.
// Those that run nodes stop them on SIGINT or SIGTERM, and must be called before the process starts any thread.
#pragma once

#include "lab/cluster/summary.h"

namespace driftway::lab {

// All nodes on this machine. It fills in the plan's addresses and first close.
void run_cluster(Plan plan, std::uint32_t nodes, std::uint32_t addresses_a_node, const std::filesystem::path& out);

struct MachineOptions {
  NodeIndex node = 0;
  std::filesystem::path data;
  std::filesystem::path records;
  Seconds linger{30};   // How long the node runs on after its last epoch, for those who are behind.
  Seconds patience{0};  // How much longer than the plan allows it may take over an epoch.
  bool recovered = false;
};

// One node of a plan. It checks only what one node can break alone.
void run_machine(const Plan& plan, const MachineOptions& options);

// Reads every record under `records`, at any depth, and writes summary.json there.
void merge_records(const Plan& plan, const std::filesystem::path& records, const Excuses& excuses);

}  // namespace driftway::lab
