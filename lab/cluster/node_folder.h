// A lab node's files. They are those of an operator's node, but the keys follow from the plan and so are no secret.
#pragma once

#include "lab/cluster/layout.h"
#include "log/context.h"

namespace driftway::lab {

struct NodePaths {
  // Nodes may share both folders.
  NodePaths(const std::filesystem::path& data_folder, const std::filesystem::path& records_folder, NodeIndex node);

  std::filesystem::path home;  // Under the data folder, and holds the next seven.
  std::filesystem::path plan;
  std::filesystem::path config;
  std::filesystem::path genesis;
  std::filesystem::path directory;
  std::filesystem::path store;
  std::filesystem::path recomputed;
  std::filesystem::path real_paths;

  std::filesystem::path record;  // Under the records folder, as are the next three.
  std::filesystem::path log;
  std::filesystem::path probe_errors;
  std::filesystem::path time_sheet;
};

std::vector<std::string> node_command(const NodePaths& paths, NodeIndex node);  // Starts it on the store that it has.

struct RunningNode {
  NodeIndex node;
  pid_t process;
  std::filesystem::path store;
};
std::string nodes_csv(const Layout& layout, std::span<const RunningNode> nodes);

SecretKey lab_key(const Plan& plan, std::uint32_t relay);

// Every relay is a founder.
std::shared_ptr<const Network> found_network(const Layout& layout);

// Replaces the node's directory with one that also has those who join by `epoch`.
void list_joiners(const Layout& layout, const Network& network, Epoch epoch, const NodePaths& paths);

// Leaves alone a folder that is already set up for this network. Throws Error if it is set up for another.
void set_up_node(const Layout& layout, const Network& network, NodeIndex node, const NodePaths& paths);

}  // namespace driftway::lab
