// Plays a wide game against a rule.
#pragma once

#include "lab/wide/game.h"
#include "lab/world/play.h"

namespace driftway::wide {

// Gets each epoch's truth and findings, both by relay of the cast.
using Watcher = std::function<void(std::span<const Truth> cast, std::span<const Finding> findings)>;

void play(Game& game, Rule& rule, const Watcher& watch);

// Each is of the worst epoch.
struct Outcome {
  double verified = 1;
  double accepted = 0;  // Under 200 false claims count as 200.
};

Outcome outcome_of(Game& game, Rule& rule);

}  // namespace driftway::wide
