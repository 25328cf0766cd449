// Scores findings against the truth.
#pragma once

#include "lab/world/scenario.h"

namespace driftway {

inline constexpr double kLeastHonestVerified = 0.95;
inline constexpr double kMostFalseAccepted = 0.01;

struct Proportion {
  std::size_t some = 0;
  std::size_t of = 0;

  void count(bool among_some) {
    ++of;
    if (among_some) ++some;
  }
  void add(const Proportion& other) {
    some += other.some;
    of += other.of;
  }
  double share() const { return of == 0 ? 0 : static_cast<double>(some) / static_cast<double>(of); }
};

// Of a sample. All zero if it is empty.
struct Spread {
  double median = 0;
  double percentile_99 = 0;
  double worst = 0;

  static Spread of(std::vector<double> sample);
};

inline bool is_served(const Proportion& verified) { return verified.share() >= 0.5; }  // Of a place's honest relays.

struct Accuracy {
  Proportion honest_verified;
  Proportion false_accepted;       // Of the claims that are more than kFalseClaimKm off.
  Proportion countries_served;     // Those in which at least half of the honest relays are verified.
  Proportion true_country_listed;  // Of the honest relays. An empty list rules out no country.
  Spread position_error_km;        // Of the honest relays that have an estimate.

  bool holds() const {
    return honest_verified.share() >= kLeastHonestVerified && false_accepted.share() <= kMostFalseAccepted;
  }
};

// Those who are up, and neither collude nor are mistaken.
bool counts_as_honest(const Scenario& scenario, std::uint32_t relay, Epoch epoch);

Accuracy accuracy_of(const Scenario& scenario, Epoch epoch, std::span<const Finding> findings);  // By relay.

}  // namespace driftway
