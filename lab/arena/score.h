// How a rule fared in one case, and in many. docs/lab.md defines the figures.
#pragma once

#include "lab/arena/rules.h"

namespace driftway::arena {

// Shares are of the worst epoch, unless they say otherwise.
struct Score {
  Case played;
  Settings world;  // The choices that were made.
  Settings plot;

  double verified = 1;
  double accepted = 0;
  double rejected = 0;             // Of the honest.
  double falsely_proven = 0;       // Of the false claims.
  std::size_t countries_lost = 0;  // With 20 honest relays or more, of which under half are verified.
  std::optional<double> flapping;  // Over the epochs before any attack, if there are two.
  double abroad = 0;               // Of the liars in another country, those whom a client picks by default.
  double hosted = 0;               // The same of the honest in data centres, in the last epoch, as are the next four.
  double proven = 0;               // Of the honest.
  double countries = 0;            // Served.
  Spread position_error_km;
  double partners = 0;
  std::size_t most_partners = 0;

  std::size_t liars_accepted = 0;  // Unlike `accepted`, it leaves out honest mistakes.
  double liars_score = 0;          // Their mean `score`, from 0 to 1, in the last epoch.
  std::size_t helpers = 0;
  std::size_t liars_margin = 0;  // The highest that an accepted liar was given.

  bool safe() const { return accepted <= kMostFalseAccepted; }
  bool holds() const { return safe() && verified >= kLeastHonestVerified; }
  bool overstates() const { return liars_margin > helpers; }
};

using Watcher = std::function<void(const Round&)>;

Score score(const Case& which, const RuleChoice& rule, std::uint32_t more_epochs = 0, const Watcher& watch = {});

// Plays each, on so many threads.
std::vector<Score> scores_of(std::span<const Case> cases, const RuleChoice& rule, std::uint32_t jobs,
                             std::uint32_t more_epochs = 0);

// Counts the honest who were verified in one epoch, and not in the next.
class FlapCounter {
 public:
  Proportion count(const Round& round);  // Rounds must come in order.

 private:
  std::vector<std::optional<std::uint32_t>> verified_;  // By relay: its generation, if it was honest and verified.
};

}  // namespace driftway::arena
