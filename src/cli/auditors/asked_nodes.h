// Whom a command asks, when any node's word will do: `explain`, `history` and `preview`.
#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "cli/common/local_node.h"
#include "http/client/client.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}
#include "http/json.h"

namespace driftway {

struct AskedNodes {
  std::filesystem::path config = kDefaultConfig;  // Counts only without the other two.
  std::vector<Url> nodes;
  std::filesystem::path checkpoint;
  EgressOptions egress_options;

  void add_options(CLI::App& command);

  std::vector<Url> urls() const;  // In the order in which to ask them. Throws Error, also if `egress` would.
  Egress egress() const { return {egress_options, nodes}; }
  bool has_caught_up(const Url& node, WhenBusy when_busy) const;  // By its own word. Throws Error.

  // Calls `ask` with one node after another, until it throws no Error. The first that was busy is then waited for.
  // For the epoch "latest", nodes that are behind come last. Throws Error if none answers.
  void ask_in_turn(std::string_view epoch, const std::function<void(const Url&, WhenBusy)>& ask) const;

  // The JSON of an epoch, which is as in --epoch.
  std::string file_of_epoch(HttpClient& node, std::string_view epoch, std::string_view file) const;
  // If the answer's epoch is an orphan, it tells the user, adds the field `skipped_by`, and returns true.
  static bool mark_if_orphan(HttpClient& node, Json& answer);
  void check_network_of(
      const Json& answer) const;  // Throws Error unless it is that of the checkpoint, if one is given.
};

}  // namespace driftway
