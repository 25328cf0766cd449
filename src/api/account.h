// Why one relay got its finding, as the rule saw it.
#pragma once

#include "audit/round_trip.h"
#include "audit/standing.h"
#include "geo/latency_model.h"
#include "geo/places.h"
#include "log/verdict.h"

namespace driftway {

// One partner of the relay.
struct Testimony {
  Audited partner;
  Kilometres distance;  // Between the two claims.
  LatencyModel::Knot expected;
  RoundTrip heard;     // What the partner reports about the relay.
  RoundTrip told;      // What the relay reports about the partner. It is not counted for the relay.
  double voice = 0;    // From 0 to 1. At 0 the partner is not believed.
  double weight = 0;   // Its share of the vote on the first rival.
  double support = 0;  // The part of that share that is for the claim.
};

// A far place that the claim must be told from.
struct Rival {
  Kilometres distance;
  double bearing_degrees = 0;
  std::optional<Country> country;  // Empty at sea.
  std::uint8_t score_percent = 0;  // The share of the vote that says "too fast to be there".
  bool ruled_out = false;
};

struct PastFinding {
  Epoch epoch;
  Status status{};
  Reason reason{};
  std::uint8_t score_percent = 0;
};

struct Account {
  Audited relay;
  Finding finding;
  Standing standing;  // After the epoch.
  bool reported = false;
  std::vector<Testimony> testimonies;  // The nearest first.
  std::vector<Rival> rivals;           // The least ruled out first. Empty if the claim was not put to the vote.
  std::vector<PastFinding> history;    // Oldest first, ending with this epoch.
};

inline const Place& nearest_town(const Point& point) {
  static const PlaceIndex towns(Spacing::k60Km);
  return places(Spacing::k60Km)[towns.nearest(point)];
}

}  // namespace driftway
