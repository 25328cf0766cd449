// Version 5 of the rule, which no node runs yet.
#pragma once

#include "lab/world/play.h"
#include "rule/rule5.h"

namespace driftway::arena {

class Rule5 final : public Rule {
 public:
  // What one epoch hands to the next.
  struct State {
    Epoch epoch{1};
    std::vector<std::string> ids;  // Sorted.
    std::vector<rule5::Subject> subjects;
  };

  // The weights must outlive it.
  explicit Rule5(const rule5::Weights& weights = rule5::Weights::shipped(),
                 LatencyModel model = LatencyModel::built_in())
      : weights_(weights), model_(std::move(model)) {}

  void launch(const std::vector<bool>& has_history) override { has_history_ = has_history; }
  Schedule schedule(const StudyRoster& roster, const Digest& beacon) override;
  std::vector<Finding> judge(const StudyRoster& roster, const Schedule& schedule,
                             const Measurements& measurements) override;

  State state;

 private:
  rule5::Standing standing_of(const StudyRoster& roster, std::size_t row) const;

  const rule5::Weights& weights_;
  LatencyModel model_;
  std::vector<bool> has_history_;
  rule5::Draw draw_;
};

// Plays version 4 until an epoch, and from it on version 5, with the standing that it inherits.
class SwitchTo5 final : public Rule {
 public:
  SwitchTo5(Epoch at, const rule5::Weights& weights) : at_(at), new_(weights) {}

  void launch(const std::vector<bool>& has_history) override { old_.launch(has_history); }
  Schedule schedule(const StudyRoster& roster, const Digest& beacon) override;
  std::vector<Finding> judge(const StudyRoster& roster, const Schedule& schedule,
                             const Measurements& measurements) override;

 private:
  Epoch at_;
  Epoch epoch_;
  BuiltInRule old_{RuleVersion{4}};
  Rule5 new_;
};

// The shipped ones for an empty path.
std::shared_ptr<const rule5::Weights> read_weights(const std::filesystem::path& path);

}  // namespace driftway::arena
