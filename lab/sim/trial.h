// One seed's run: a drawn network and drawn colluders suffer drawn faults, then heal and must recover.
#pragma once

#include <optional>

#include "lab/sim/simulation.h"
#include "lab/tricks/conspiracy.h"

namespace driftway::sim {

struct TrialOptions {
  std::uint32_t seats = 0;  // 0: a small committee, drawn by the seed.
  std::uint32_t faulty_epochs = 12;
  std::size_t trace_lines = 60;
  bool is_hourly = false;
  bool has_defaults = false;    // Hourly epochs, terms of a day, and two days of recent epochs.
  bool has_collectors = false;  // So few that a small committee uses them, and a judging that is slow enough.
  bool has_newcomers = false;   // Of a restart: they are most of the roster.
};

struct TrialResult {
  std::optional<std::string> violation;
  bool is_paused = false;
  std::string setting;
  std::string trace;
  Counts counts;
};

TrialResult run_trial(std::uint64_t seed, const TrialOptions& options = {});
TrialResult run_restart_trial(std::uint64_t seed, const TrialOptions& options = {});  // See restart_trial.cc.

// For both.
Shape at_the_defaults(Shape shape);
TrialResult result_of(Simulation& simulation, const TrickMix& mix, const TrialOptions& options,
                      const std::function<void()>& play);

template <typename Value>
Value one_of(Dice& dice, std::initializer_list<Value> values) {
  return values.begin()[dice.below(values.size())];
}

}  // namespace driftway::sim
