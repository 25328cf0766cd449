// What `doctor` checks of each relay.
#pragma once

#include "cli/common/local_node.h"
#include "roster/directory.h"
#include "roster/upgrade.h"

namespace driftway {

enum class Mark : std::uint8_t { kFail, kWarn, kOk };  // A warning is worth knowing, but the node may well work.

void print_check(Mark mark, std::string_view subject, std::string_view text);

struct RelayFacts {
  const NodeConfig& config;
  const std::optional<Directory>& directory;
  const Roster& roster;  // The newest that is known here.
  const std::optional<LocalNode>& running;
};

// Prints one result for all the relays that share it. Returns how many are failures.
int check_relays(const RelayFacts& facts);

}  // namespace driftway
