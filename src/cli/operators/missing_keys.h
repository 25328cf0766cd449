// The keys that `init` does not find where a node needs them. A relay's standing goes with its key, so a new one is the
// last resort.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <span>

#include "config/node_files.h"

namespace driftway {

struct MissingKey {
  std::string id;
  std::filesystem::path folder;    // The node's.
  std::filesystem::path file;      // Within that.
  std::filesystem::path found_at;  // Empty if it has to be made.
};

// In a node's folder and its keys/, and relative to the first. `keygen` takes any name.
std::vector<std::filesystem::path> files_that_may_be_keys(const std::filesystem::path& folder);

// Looks in the folders of the fleet's other machines, as after a relay has moved. Throws Error if one of those still
// hosts the relay, or if it is not sure which file is its key. `key_files` are those of all the fleet's relays.
void find_on_other_machines(std::span<MissingKey> missing, const std::filesystem::path& fleet_folder,
                            const std::set<std::filesystem::path>& key_files);

// The ids that would get a new key, although their node's copy of the directory lists them. It may have no copy yet.
std::vector<std::string> listed_already(std::span<const MissingKey> missing, std::span<const std::string> directories);

// Moves those that were found, and makes the others, which it returns by file. A key is never replaced.
std::map<std::filesystem::path, SecretKey> supply_keys(std::span<const MissingKey> missing);

SecretKey fresh_key();

}  // namespace driftway
