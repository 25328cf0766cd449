// What `init` is to make of one node's folder, before anything of it is written.
#pragma once

#include <map>

#include "cli/operators/restore.h"

namespace driftway {

struct NodePlan {
  std::filesystem::path folder;
  std::vector<RelayConfig> relays;  // That it is to host.
  std::optional<Endpoint> monitor;
  bool is_for_this_machine = true;  // Only then can a NAT be noticed.
  std::optional<Restored> restored;
  std::optional<NodeConfig> present;  // What its settings are, if it has any,
  NodeConfig config;                  // and what they are to be.
  std::filesystem::path new_name;     // For the folder, once all else is written. Mostly empty.

  std::filesystem::path settings_file() const { return folder / "node.toml"; }
};

// The machine of each of the inventory's relays, by id. It is empty for `--relays`.
using MachineOfRelay = std::map<std::string, std::string>;

std::filesystem::path usual_key_file(const std::string& id);  // Within a node's folder.
std::vector<Description> descriptions_in(std::span<const RelayConfig> relays);
// The wildcard of each of the relays' families, which also works behind a NAT. Relays on loopback stay there.
std::vector<Endpoint> listeners(std::span<const Description> relays, std::uint16_t port);

// Gives a plan to each machine of `fleet_folder` that the inventory no longer has. One that has only been renamed
// keeps its folder instead.
void add_former_machines(std::vector<NodePlan>& plans, const std::filesystem::path& fleet_folder);

// The present settings, with the plan's relays. One that has gone to another machine is dropped. One that the inventory
// lacks stays as `leaving`, so that its row can come back. `changes` gets some words on each kind of change.
NodeConfig changed_config(const NodePlan& plan, const MachineOfRelay& machines, std::vector<std::string>& changes);

}  // namespace driftway
