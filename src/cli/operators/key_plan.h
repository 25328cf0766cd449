// The keys that `init` needs in a node's folder. A relay's standing goes with its key, so a new one is the last resort.
//
// A run may be killed anywhere. So a key is synced under its usual name in its new folder before any settings change,
// and its old file is removed only after all have changed. If that has a name of the operator's own, a link to it tells
// the next run meanwhile. No other key file is ever replaced or removed.
#pragma once

#include <set>

#include "cli/common/doubts.h"
#include "cli/operators/node_plan.h"
#include "config/node_files.h"

namespace driftway {

class KeyPlan {
 public:
  // Writes nothing. Throws Error if it is not sure which file is a relay's key.
  KeyPlan(const InitOptions& options, std::span<const NodePlan> plans, const MachineOfRelay& machines, Doubts& doubts);

  void supply() const;
  void remove_old_copies() const;
  SecretKey key_of(const NodePlan& plan, const RelayConfig& relay) const;
  bool is_made(const NodePlan& plan, const RelayConfig& relay) const;

 private:
  struct Table {  // A [[relay]] in present settings.
    const NodePlan* plan;
    const RelayConfig* relay;
  };

  std::optional<SecretKey> key_in_settings(const std::string& id) const;
  std::optional<SecretKey> key_in_a_former_folder(const std::string& id, const std::filesystem::path& wanted) const;
  void copy_to(const std::filesystem::path& file, const SecretKey& key);
  void find_key(const NodePlan& plan, const RelayConfig& relay);
  void note_old_copies(const NodePlan& plan, const RelayConfig& relay);
  void compare_with_directory(const InitOptions& options, const NodePlan& plan, Doubts& doubts);

  std::map<std::string, std::vector<Table>> tables_;  // By id.
  std::set<std::filesystem::path> named_;             // By present settings.
  std::set<std::filesystem::path> needed_;            // By the settings to be.
  std::set<std::filesystem::path> usual_;             // The inventory's, within any folder.
  std::map<std::filesystem::path, std::vector<std::filesystem::path>> folders_with_;  // The fleet's, by key file.
  std::map<std::string, Directory> directories_;                                      // By where they are from.

  std::map<std::filesystem::path, SecretKey> made_;
  std::map<std::filesystem::path, SecretKey> copied_;
  std::map<std::filesystem::path, std::filesystem::path> set_aside_;
  std::set<std::filesystem::path> old_copies_;
  std::map<std::filesystem::path, std::filesystem::path> links_;  // Each to its old copy, or empty if that has gone.
};

// In a node's folder and its keys/, and relative to the first. `keygen` takes any name.
std::vector<std::filesystem::path> files_that_may_be_keys(const std::filesystem::path& folder);

SecretKey fresh_key();

}  // namespace driftway
