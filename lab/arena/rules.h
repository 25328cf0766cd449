// The rules that the arena can play.
#pragma once

#include "lab/world/play.h"

namespace driftway::arena {

// With no threshold or program, it is a rule of this build.
struct RuleChoice {
  RuleVersion version = kNewestRules;
  std::uint32_t switch_at = 0;  // The epoch from which the newest version takes over, if any.
  std::optional<double> verloc_threshold;
  std::string program;  // A path, and any arguments that come before `schedule` or `judge`, between spaces.

  std::unique_ptr<Rule> make() const;
};

}  // namespace driftway::arena
