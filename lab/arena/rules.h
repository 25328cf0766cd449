// The rules that the arena can play.
#pragma once

#include "lab/world/play.h"
#include "rule/weights.h"

namespace driftway::arena {

// With no threshold or program, it is a rule of this build.
struct RuleChoice {
  RuleVersion version = kNewestRules;
  std::uint32_t switch_at = 0;  // The epoch from which the next version takes over, if any, and at least version 4.
  std::shared_ptr<const rule6::Weights> weights;  // For the newest version, in place of the shipped ones.
  std::optional<double> verloc_threshold;
  std::string program;  // A path, and any arguments that come before `schedule` or `judge`, between spaces.

  RuleBook book() const;  // Its weights must outlive it.
  std::unique_ptr<Rule> make() const;
};

std::shared_ptr<const rule6::Weights> read_weights(const std::filesystem::path& path);  // Null for an empty path.

}  // namespace driftway::arena
