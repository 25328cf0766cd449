#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/numbers.h"

namespace driftway {

// When a node first took each step from an epoch's close to its seal, for the operator's log. At each, the node:
//   closed, listed, lists         takes no more reports; has signed its list; has a quorum of lists
//   proposal, block, voted        has a proposal; has its block; has voted
//   nullified, notarized, final   has a quorum's votes to end a view; for a block; to finalize it
//   decided, judged               has the final block; has its verdict
//   opened, beacon                has opened its shares; has the beacon
//   table, sealed                 serves the sealed table; has found that its own result is the sealed one
class StepTimes {
 public:
  static constexpr std::string_view kHeading = "ms from the close to each step:";

  void note(std::string_view literal_name, WallTime time) {
    if (std::ranges::count(steps_, literal_name, &Step::name) == 0) steps_.push_back({literal_name, time});
  }

  std::string text(WallTime close) const {
    std::string line(kHeading);
    for (const auto& [name, time] : steps_) line += fmt::format(" {} {}", name, (time - close).count());
    return line;
  }

 private:
  struct Step {
    std::string_view name;
    WallTime time;
  };

  std::vector<Step> steps_;
};

}  // namespace driftway
