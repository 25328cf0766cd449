// The round trips that a host would have, taken from those that relays near it have.
//
// A round trip is a route and the access line at each end. Routes differ far more than distance explains, since an
// island or a badly connected country is slow for everyone there. So a route is borrowed from the measured pair that
// is most like it. Only verified relays lend theirs, as the others may be anywhere.
// A host that has pinged some relays is taken to be as much slower or quicker toward their neighbours.
#pragma once

#include "base/random.h"
#include "geo/sphere.h"
#include "preview/survey.h"

namespace driftway {

using Pings = std::map<std::uint32_t, Microseconds>;  // The host's real round trips, by relay of the survey.

// The survey must outlive it.
class LikelyTimes {
 public:
  LikelyTimes(const Survey& survey, Position place, Microseconds line, const Pings& pings);

  // Each trial has the provider of another relay nearby.
  Microseconds to(std::uint32_t partner, std::size_t trial, Random& random) const;

 private:
  Microseconds guessed(std::uint32_t partner, std::size_t trial, Random& random) const;
  std::optional<Microseconds> measured(std::uint32_t relay, std::uint32_t entry) const;

  const Survey& survey_;
  Point place_;
  Microseconds line_;
  std::vector<std::uint32_t> lenders_;
  Pings pings_;
  Pings surprises_;  // By how much each of those is slower than guessed.
};

}  // namespace driftway
