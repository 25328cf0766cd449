// The rules that the arena can play.
#pragma once

#include "lab/arena/rule5.h"

namespace driftway::arena {

inline constexpr RuleVersion kRule5{5};

// With no threshold or program, it is a rule of this build.
struct RuleChoice {
  RuleVersion version = kNewestRules;
  std::uint32_t switch_at = 0;  // The epoch from which version 4 takes over, if any, or 5 if `version` is 4.
  std::shared_ptr<const rule5::Weights> weights;  // For version 5, in place of the shipped ones.
  std::optional<double> verloc_threshold;
  std::string program;  // A path, and any arguments that come before `schedule` or `judge`, between spaces.

  std::unique_ptr<Rule> make() const;
};

}  // namespace driftway::arena
