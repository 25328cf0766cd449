// What the log knows of a dead machine, which `init --restore` makes its settings from.
#pragma once

#include "cli/operators/commands.h"
#include "config/config.h"
#include "roster/directory.h"

namespace driftway {

struct Restored {
  std::vector<RelayConfig> relays;             // Each has its description, and its key file relative to the folder.
  std::string genesis;                         // The file's bytes.
  std::optional<TrustedCommittee> checkpoint;  // None if the one that was given is too old to vouch for another.
  std::vector<Endpoint> seeds;                 // A few other nodes, since the founders may all have moved.
};

void set_directory(NodeConfig& config, const InitOptions& options);
// What most of the sources list. A file that the operator has yet to put in place lists nothing.
Directory directory_at(const std::filesystem::path& folder, std::span<const DirectorySource> sources,
                       const std::optional<NetworkId>& network);

// Finds the keys of `options.folder` in the newest roster. It trusts only `options.checkpoint`, and no source. Throws
// Error.
Restored restored_from_keys(const InitOptions& options);

}  // namespace driftway
