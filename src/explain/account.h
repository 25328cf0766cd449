// Why one relay got its finding, as the rule saw it.
#pragma once

#include "audit/explanation.h"
#include "audit/schedule.h"
#include "base/bitmap.h"
#include "explain/offers.h"
#include "geo/latency_model.h"
#include "geo/places.h"
#include "history/spell.h"
#include "log/verdict.h"
#include "roster/upgrade.h"

namespace driftway {

// One partner of the relay.
struct Testimony {
  Audited partner;
  Kilometres distance;  // Between the two claims.
  LatencyModel::Knot expected;
  RoundTrip heard;        // What the partner reports about the relay.
  RoundTrip told;         // What the relay reports about the partner.
  bool reported = false;  // The block has the partner's report.
  bool believed = false;
  double weight = 0;  // Its share of the vote on the first rival.
  bool supports = false;
  Explanation::Ballot ballot;  // As the rule gave it.
};

// A far place that the claim must be told from.
struct Rival : Explanation::Rival {
  std::optional<Country> country;  // Empty at sea.
};

struct Account {
  Audited relay;
  Finding finding;
  Explanation::Obstacle obstacle{};
  Addresses withheld;    // Those that it lists, and that the verdict does not vouch for.
  bool witness = false;  // After the epoch.
  bool reported = false;
  bool shares_family = false;          // With some witness, so that the two could be partners.
  std::vector<Testimony> testimonies;  // The nearest first.
  std::vector<Rival> rivals;           // The least ruled out first. Empty if the claim was not put to the vote.
  std::optional<Explanation::Group> group;
  std::vector<std::string> dissenters;  // The ids of the group's, or from version 5 on of the town's.
  std::vector<std::string> absent;      // Of the group's.
  std::vector<std::string> objectors;
  std::optional<Explanation::Past> past;
  std::optional<Explanation::Proving> proving;
  std::vector<PastFinding> history;  // Oldest first. It is from the node's history, and the route adds it.
  std::optional<Spell> spell;        // Unless it is verified. Likewise.
  std::optional<Offer> offer;        // A study has no clients.
};

// What can be said of where a relay is. A claim that is not verified is seldom shown to be false.
enum class Location : std::uint8_t {
  kNear,       // Its claim is verified.
  kFar,        // It beats light from its claim.
  kLikelyFar,  // In the opinion of the fitted part, which proves nothing.
  kUnknown
};
Location location_of(const Account& account);
std::string_view to_string(Location location);

// What was measured in an epoch, of a network or of a study.
struct Proceedings {
  RuleVersion rules;
  const LatencyModel& model;
  std::span<const Audited> relays;
  const Schedule& schedule;
  const Measurements& measurements;
  const Bitmap& reported;
};

// With nothing that only a log knows: addresses, history and the offer.
Account account_in(const Proceedings& epoch, RelayIndex relay, const Explanation& seen);

inline const Place& nearest_town(const Point& point) {
  static const PlaceIndex towns(Spacing::k60Km);
  return places(Spacing::k60Km)[towns.nearest(point)];
}

}  // namespace driftway
